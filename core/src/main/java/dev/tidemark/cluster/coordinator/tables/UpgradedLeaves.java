package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells the lanes of an earlier release's leaves that those are still attached. A lane that misses
 * this is repaired at its next change.
 */
final class UpgradedLeaves {
  private UpgradedLeaves() {}

  /** Call before their records learn their attachments. */
  static void confirm(Collection<Listing> tables, Placements placements, Session session) {
    List<byte[]> marks = new ArrayList<>();
    Map<String, Boolean> tidy = new HashMap<>();
    for (Listing table : tables) {
      TableRecord record = placements.record(table.name());
      if (record != null
          && isUnconfirmed(record, table.relation())
          && record.isSettled(table.relation(), table.parents(), table.attachment())) {
        Placement leaf = record.placement();
        boolean ownsItsRange =
            tidy.computeIfAbsent(leaf.topic(), topic -> hasOnlyMembers(topic, tables, placements));
        marks.add(
            new Mark.Attached(leaf, table.relation(), ownsItsRange ? table.attachment() : null)
                .encode());
      }
    }
    if (!marks.isEmpty()) {
      session.mark(marks);
    }
  }

  /** An earlier release let a leaf take over a range before the last had deleted its keys. */
  private static boolean hasOnlyMembers(
      String topic, Collection<Listing> tables, Placements placements) {
    Map<TableName, TableRecord> others = new HashMap<>();
    placements.records().stream()
        .filter(record -> !record.isBuried())
        .filter(record -> record.placements().stream().anyMatch(one -> one.topic().equals(topic)))
        .forEach(record -> others.put(record.name(), record));
    for (Listing table : tables) {
      TableRecord record = others.get(table.name());
      if (record != null
          && record.placement().parents().equals(table.parents())
          && record.placement().family()
          && record.isSettled(table.relation(), table.parents(), table.attachment())) {
        others.remove(table.name());
      }
    }
    return others.isEmpty();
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
