package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Tells the lanes of an earlier release's leaves that those are still attached. A lane that misses
 * this is repaired at its next change.
 */
final class UpgradedLeaves {
  private UpgradedLeaves() {}

  /** Call before their records learn their attachments. */
  static void confirm(Collection<Listing> tables, Placements placements, Session session) {
    List<byte[]> marks = new ArrayList<>();
    for (Listing table : tables) {
      TableRecord record = placements.record(table.name());
      if (record != null
          && isUnconfirmed(record, table.relation())
          && record.isSettled(table.relation(), table.parents(), table.attachment())) {
        marks.add(new Mark.Attached(record.placement(), table.relation()).encode());
      }
    }
    if (!marks.isEmpty()) {
      session.mark(marks);
    }
  }

  private static boolean isUnconfirmed(TableRecord record, long relation) {
    TableRecord.Admission admission = record.admission();
    return admission != null
        && admission.attachment() == null
        && admission.relation() == relation
        && record.placement().tie() != null
        && !record.parents().isEmpty();
  }
}
