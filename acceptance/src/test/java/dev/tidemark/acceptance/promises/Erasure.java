package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Bag;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Purge;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.List;

/** After a purge, a new consumer gets the whole table, and no value of the excluded column. */
final class Erasure {
  private Erasure() {}

  static void check(History history, Assessment assessment) {
    for (Purge purge : history.purges) {
      if (purge.holdersBefore().isEmpty()) {
        assessment.broken(Promise.SOUND_TRIAL, "no note could be seen before the purge");
      }
      purge
          .holdersAfter()
          .forEach(topic -> assessment.broken(Promise.PURGED, "a note is left in %s", topic));
      checkRows(history, purge.records(), assessment);
      for (int lane = 0; lane < Purge.TABLE.lanes; lane++) {
        checkEnds(lane, purge, history.setup.isCompacted(Purge.TABLE), assessment);
      }
      assessment.count("records after a purge", purge.records().size());
    }
  }

  private static void checkRows(History history, List<Purge.Found> records, Assessment assessment) {
    Bag<Long> surplus = new Bag<>();
    for (Purge.Found found : records) {
      if (found.hasNote()) {
        assessment.broken(Promise.PURGED, "left behind: %s", found);
      }
      if (!history.setup.isCompacted(Purge.TABLE)) {
        surplus.add(found.record().before(), -found.record().count());
      }
      surplus.add(found.record().after(), found.record().count());
    }
    history
        .finalRows
        .get(Purge.TABLE)
        .forEach(row -> surplus.add(Row.identity(row.with("note", null)), -1));
    surplus.counts().remove(RowIdentity.NONE);
    if (!surplus.isEmpty()) {
      assessment.broken(Promise.PURGED, "%s is unlike the source: %s", Purge.TABLE, surplus);
    }
  }

  /** The two tests by which a late consumer is told to know that it has a whole lane. */
  private static void checkEnds(int lane, Purge purge, boolean compacted, Assessment assessment) {
    Report report = purge.progress().get(lane);
    List<Received> own =
        purge.records().stream()
            .filter(found -> found.lane() == lane)
            .map(Purge.Found::record)
            .toList();
    if (own.isEmpty()
        || (!compacted && own.getFirst().seq() > report.firstSeq() && !own.getFirst().truncates())
        || own.getLast().seq() != report.seq()) {
      assessment.broken(
          Promise.PURGED, "a new consumer would refuse lane %d with %s", lane, report);
    }
  }
}
