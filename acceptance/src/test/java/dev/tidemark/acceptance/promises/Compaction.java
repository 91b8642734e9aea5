package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Bag;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Trait;

/** A new consumer of a compacted topic that keeps each key's last record has the source's table. */
final class Compaction {
  private Compaction() {}

  static void check(History history, Assessment assessment) {
    history.lastByKey.forEach((table, records) -> {
      Bag<Long> surplus = new Bag<>();
      records.forEach(found -> surplus.add(found.record().after(), 1));
      history
          .finalRows
          .get(table)
          .forEach(row -> surplus.add(Row.identity(table.published(row)), -1));

      if (!surplus.isEmpty()) {
        assessment.broken(Promise.COMPACTED, "%s is unlike the source: %s", table, surplus);
      }
    });
    if (history.setup.has(Trait.COMPACTED)
        && assessment.count("topics that were compacted", history.thinned.size()) == 0) {
      assessment.broken(Promise.SOUND_TRIAL, "Kafka compacted nothing");
    }
  }
}
