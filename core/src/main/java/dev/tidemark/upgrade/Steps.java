package dev.tidemark.upgrade;

import java.util.ArrayList;
import java.util.List;

/** The steps, in their order. Each finds the trees as those before it have left them. */
final class Steps {
  private Steps() {}

  /** From state of this version to the present one. */
  static List<Step> from(int version, long journaledPos) {
    if (version > CatalogRecords.VERSION) {
      return List.of();
    }
    List<Step> steps = new ArrayList<>();
    if (version <= OldCatalog.LAST_VERSION) {
      steps.addAll(
          List.of(
              new GatesFromExclusions(PresentSource::ask),
              new CountedKeptRows(),
              new DistinctKeys(),
              new OneRecordEach(),
              new RecordedLanes(),
              new LaneMachines(),
              new OverwrittenKeys(),
              new UnannouncedTables(),
              old ->
                  old.shards()
                      .forEach(shard -> shard.merger().put("numberedAbove", journaledPos))));
    }
    steps.add(new UnfinishedLanes());
    steps.add(new DropSettings());
    steps.add(new GoneTables(PresentSource::ask));
    steps.add(new LeftRows());
    steps.add(new ClosedNames());
    steps.add(new LargeRows());
    return steps;
  }
}
