package dev.tidemark.upgrade;

import dev.tidemark.cluster.coordinator.tables.Families;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.LaneKey;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records how each table's rows are dealt out, so that none moves. Up to 0.5.0 a key was hashed in
 * its own order and mostly with its trailing zeros, and nothing said which tables are the leaves of
 * a family. A lane's capture keeps its unrecorded hashes until its next start.
 */
final class RecordedLanes implements Step {
  @Override
  public void apply(OldData old) {
    Map<TableName, Capture> captures = new HashMap<>();
    for (ObjectNode lane : old.lanes()) {
      if (lane.path("capture") instanceof ObjectNode stored
          && !lane.path("unstarted").asBoolean(false)) {
        captures.putIfAbsent(Trees.table(lane), Trees.as(stored, Capture.class));
      }
    }
    Map<String, LaneKey> familyKeys = new HashMap<>();
    for (Capture capture : captures.values()) {
      if (isLeaf(old, capture.placement(), captures)) {
        keyOf(capture).ifPresent(key -> familyKeys.putIfAbsent(capture.placement().topic(), key));
      }
    }
    for (ObjectNode stored : old.every("placement")) {
      Placement placement = Trees.as(stored, Placement.class);
      Optional<LaneKey> key =
          Optional.ofNullable(captures.get(placement.table())).flatMap(RecordedLanes::keyOf);
      Optional.ofNullable(
              old.config()
                  .topics()
                  .place(placement.table(), placement.parents(), placement.shards())
                  .tie())
          .ifPresent(tie -> stored.put("tie", tie.name()));
      if (isLeaf(old, placement, captures)) {
        stored.put("family", true).put("tie", Placement.Tie.ROOT.name());
        key = key.or(() -> Optional.ofNullable(familyKeys.get(placement.topic())));
      }
      key.ifPresent(found -> stored.set("laneKey", Trees.of(found)));
    }
    List<ObjectNode> records = Trees.objects(old.catalog().path("tables"));
    for (ObjectNode record : records) {
      Capture capture = captures.get(Trees.table(record));
      if (capture != null && !record.path("relations").isEmpty()) {
        boolean bareKeys =
            isLeaf(old, capture.placement(), captures) && !capture.shape().key().isEmpty();
        record.set(
            "admission",
            Trees.of(
                new TableRecord.Admission(
                    capture.shape().relation(), null, List.of(), bareKeys, null)));
      }
    }
    warnOfMisfits(
        old, records.stream().map(one -> Trees.as(one, TableRecord.class)).toList(), captures);
  }

  private static boolean isLeaf(OldData old, Placement table, Map<TableName, Capture> captures) {
    Capture capture = captures.get(table.table());
    return table.shared()
        && Families.isLeaf(old.config(), table.table(), table.parents())
        && (capture == null || capture.settings().format().hasKeyedSinks());
  }

  /** Empty if the usual way gives each row the same lane. */
  private static Optional<LaneKey> keyOf(Capture capture) {
    List<Column> columns = capture.shape().columns();
    List<String> key = capture.shape().key().stream().map(capture.shape().names()::get).toList();
    List<Column> verbatim = capture.unrecordedVerbatim().stream().map(columns::get).toList();
    boolean usual =
        key.equals(key.stream().sorted().toList())
            && verbatim.stream().allMatch(one -> one.kind() != Column.Kind.TEXT);
    return capture.placement().lanes() == 1 || key.isEmpty() || usual
        ? Optional.empty()
        : Optional.of(
            new LaneKey(
                key,
                verbatim.stream().map(Column::name).toList(),
                verbatim.stream().anyMatch(one -> one.type().equals("numeric"))));
  }

  private static void warnOfMisfits(
      OldData old, List<TableRecord> records, Map<TableName, Capture> captures) {
    Families families = new Families(old.config(), old.shards().size(), records);
    records.stream()
        .filter(record ->
            old.config().topics().conflict(record.placement(), record.parents()).isEmpty())
        .filter(record -> {
          Capture known = captures.get(record.name());
          return known != null && !known.shape().key().isEmpty();
        })
        .flatMap(record -> families.misfit(record.placement()).stream())
        .distinct()
        .forEach(why -> old.needsConsent("Some tables will stop, as " + why + "."));
  }
}
