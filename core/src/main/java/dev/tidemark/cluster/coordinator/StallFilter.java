package dev.tidemark.cluster.coordinator;

import dev.tidemark.source.Protection.Writing;

/**
 * Tells the samples in which writers have piled up. Short {@link Stalls} are judged by their
 * number, and are kept out of the mean, where a few of them would pass for lasting strain.
 */
final class StallFilter {
  private static final int AVERAGED_SAMPLES = 40;

  /** Half a second. A stall that lasts for longer goes into the mean from then on. */
  private static final int SHORT_STALL_SAMPLES = 10;

  private int averagedSamples;
  private double meanWriters;
  private int stalledSamples;

  /** Returns the sample as it counts for the mean. */
  Writing add(Writing sample) {
    if (sample.seconds() == 0) {
      stalledSamples = 0;
      return sample;
    }
    double writers = sample.writerSeconds() / sample.seconds();
    // Chance moves their number by about its square root.
    double most = averagedSamples == 0 ? writers : 2 * meanWriters + 3 * Math.sqrt(meanWriters) + 1;
    stalledSamples = writers > most ? stalledSamples + 1 : 0;
    averagedSamples = Math.min(averagedSamples + 1, AVERAGED_SAMPLES);
    meanWriters += (Math.min(writers, most) - meanWriters) / averagedSamples;
    return stalled() && stalledSamples <= SHORT_STALL_SAMPLES
        ? new Writing(
            sample.seconds(),
            sample.seconds() * meanWriters,
            sample.transactions(),
            sample.syncing())
        : sample;
  }

  /** Whether the latest sample has met far more writers than those just before it. */
  boolean stalled() {
    return stalledSamples > 0;
  }
}
