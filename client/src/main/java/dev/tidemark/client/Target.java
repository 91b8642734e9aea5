package dev.tidemark.client;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A place that these shards have all reached, and their latest reports, which may lie beyond it.
 *
 * @param unnamedEpoch that of the records which name none
 * @param unsure selected tables for which the reports may not speak at that place
 */
record Target(
    SourcePosition place,
    int unnamedEpoch,
    long commitMicros,
    Set<Integer> shards,
    List<LaneReport> laneReports,
    Set<String> unsure,
    OptionalLong gapPos) {}
