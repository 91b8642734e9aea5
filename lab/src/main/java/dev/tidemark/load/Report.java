package dev.tidemark.load;

import org.jspecify.annotations.Nullable;

/**
 * What the traffic has done so far.
 *
 * @param writes rows changed by acknowledged transactions
 * @param transactions the acknowledged ones
 * @param latency from when a transaction was due until it was acknowledged
 * @param lastProblem why a transaction or a connection last failed
 */
public record Report(
    double seconds,
    long writes,
    long writesPerSecond,
    long transactions,
    long failed,
    long unknown,
    Percentiles latency,
    @Nullable String lastProblem) {}
