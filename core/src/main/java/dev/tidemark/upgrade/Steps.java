package dev.tidemark.upgrade;

import java.util.List;

/** The steps, in their order. Each finds the trees as those before it have left them. */
final class Steps {
  private Steps() {}

  static List<Step> all(long journaledPos) {
    return List.of(
        new GatesFromExclusions(GatesFromExclusions::askSource),
        new CountedKeptRows(),
        new DistinctKeys(),
        new OneRecordEach(),
        new RecordedLanes(),
        new LaneMachines(),
        new LatestDebuts(journaledPos),
        new OverwrittenKeys(),
        new UnannouncedTables());
  }
}
