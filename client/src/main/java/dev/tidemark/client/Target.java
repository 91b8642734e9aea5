package dev.tidemark.client;

import java.util.List;
import java.util.Set;

/**
 * A place that these shards have all reached, and their latest reports, which may lie beyond it.
 */
record Target(
    SourcePosition place, long commitMicros, Set<Integer> shards, List<LaneReport> laneReports) {}
