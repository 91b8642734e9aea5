package dev.tidemark.merge.merger;

import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a shard's {@link LeftRows}, so that a table which comes back is not taken for a
 * namesake. It may have been attached again, under any name, or a failover may have undone its end.
 * A topic's partition stays with its shard, so the lane that it gets is one of this shard's.
 */
final class Returns {
  /** Only a failover to a standby that is further behind brings an older drop back. */
  private static final long DROP_LASTS_MICROS = TimeUnit.DAYS.toMicros(1);

  /** Each checkpoint has them all. */
  private static final int MOST = 2_000;

  private final List<LeftRows> left = new ArrayList<>();

  Returns(List<LeftRows> saved) {
    Map<String, List<Column>> last = new HashMap<>();
    for (LeftRows rows : saved) {
      Optional.ofNullable(rows.columns()).ifPresent(own -> last.put(rows.topic(), own));
      left.add(rows.with(last.get(rows.topic())));
    }
  }

  List<LeftRows> save() {
    Map<String, List<Column>> last = new HashMap<>();
    List<LeftRows> saved = new ArrayList<>();
    for (LeftRows rows : left) {
      List<Column> own = rows.columns();
      saved.add(own != null && own.equals(last.put(rows.topic(), own)) ? rows.with(null) : rows);
    }
    return saved;
  }

  /** The lane with this capture ceases to count these records. */
  void note(Capture capture, int lane, List<Stretch> records) {
    Shape shape = capture.shape();
    for (Stretch stretch : records) {
      left.add(
          new LeftRows(capture.placement(), lane, shape.relation(), stretch, Verdict.OPEN)
              .with(shape.key().isEmpty() ? shape.columns() : List.of()));
    }
    while (left.size() > MOST) {
      left.remove(
          left.stream()
              .filter(rows -> rows.droppedMicros() != 0)
              .findFirst()
              .orElse(left.getFirst()));
    }
  }

  /** The relations that have left rows in this lane's partition. */
  List<Long> relationsIn(Placement table, int lane) {
    return left.stream()
        .filter(rows -> rows.areOf(rows.relation(), table, lane))
        .map(LeftRows::relation)
        .toList();
  }

  /** The lane will never delete the rows that it has owed, up to this seq. */
  void forgive(Placement table, int lane, long seq) {
    left.replaceAll(rows ->
        rows.areOf(rows.relation(), table, lane)
                && rows.records().table().equals(table.table())
                && table.baseSeq() < rows.records().firstSeq()
                && rows.records().firstSeq() <= seq
            ? rows.owed(false)
            : rows);
  }

  /** For a retired lane whose table is starting under another name. */
  static void takeOver(LaneState former) {
    former.output.remember(former.generation());
    former.output.leaveForGood();
    former.output.describe(former.output.capture());
  }

  /** The relation was dropped at this time, or exists after all if that is zero. */
  void setDropped(long relation, long micros) {
    left.replaceAll(rows -> rows.relation() == relation ? rows.droppedAt(micros) : rows);
    left.removeIf(
        rows -> rows.droppedMicros() != 0 && rows.droppedMicros() < micros - DROP_LASTS_MICROS);
  }

  /** Takes the mark's word where it has no note, unless the lane may have dealt with the rows. */
  void recall(LaneState lane, Mark.Start start) {
    Tombstone former = start.left();
    Predicate<LeftRows> areOwn = rows -> rows.areOf(start.relation(), lane.placement, lane.index);
    if (former == null
        || (lane.output.isStarted() && !lane.output.isAhead())
        || lane.output.isInherited()
        || left.stream().anyMatch(areOwn)) {
      return;
    }
    for (Tombstone.Kept kept : former.kept()) {
      Stretch records = new Stretch(former.placement().table(), kept.firstSeq(), kept.seq(), 0);
      LeftRows rows =
          new LeftRows(former.placement(), kept.lane(), start.relation(), records, Verdict.OPEN);
      if (areOwn.test(rows)) {
        left.add(rows);
      }
    }
  }

  /** Makes a debt of any rows that the table which starts has left in the lane's topic. */
  void welcome(LaneState lane, Capture next) {
    LaneOutput output = lane.output;
    List<LeftRows> own = new ArrayList<>(left);
    own.removeIf(rows -> !rows.areOf(next.shape().relation(), lane.placement, lane.index));
    boolean truncates =
        output.isStarted() ? output.hasTruncate() : next.settings().format().hasTruncate();
    if (!truncates && (output.isStarted() || output.isInherited())) {
      // As a debt, they would share their answer with the rows that it has itself.
      own.removeAll(doubted(lane));
    }
    left.removeAll(own);
    own.removeIf(LeftRows::owed);
    if (!own.isEmpty() && !truncates) {
      output.inherit(
          asLeft(next, own.getFirst().columns()), own.stream().map(LeftRows::records).toList());
      lane.setVerdict(own.getFirst().verdict());
    }
  }

  /** What to ask about the rows that {@link #welcome} has left open. */
  Optional<String> question(LaneState lane) {
    return doubted(lane).stream().findFirst().flatMap(rows -> rows.verdict().question());
  }

  /** Returns whether the lane has stopped for that {@link #question}, which this then answers. */
  boolean heed(LaneState lane, boolean keepsRows) {
    if (lane.verdict() == Verdict.VANISHED
        || !question(lane).equals(Optional.ofNullable(LaneReporter.error(lane)))) {
      return false;
    }
    List<LeftRows> asked = doubted(lane);
    left.removeAll(asked);
    if (!keepsRows) {
      asked.forEach(rows -> left.add(rows.confirmed()));
    }
    return true;
  }

  /** An operator has said that the lane's debt is not of the table that has its name now. */
  void dismiss(LaneState lane) {
    left.removeIf(rows ->
        rows.owed()
            && rows.verdict() != Verdict.OPEN
            && rows.areOf(rows.relation(), lane.placement, lane.index)
            && rows.records().table().equals(lane.placement.table()));
  }

  private List<LeftRows> doubted(LaneState lane) {
    return left.stream()
        .filter(rows -> !rows.owed() && rows.verdict() != Verdict.OPEN)
        .filter(rows -> rows.areOf(rows.relation(), lane.placement, lane.index))
        .filter(rows -> lane.isOf(rows.relation()))
        .toList();
  }

  private static Capture asLeft(Capture table, @Nullable List<Column> columns) {
    Shape now = table.shape();
    if (columns == null || (now.key().isEmpty() && columns.equals(now.columns()))) {
      return table;
    }
    if (columns.isEmpty()) {
      // Deletes with the header of a former key would be read back as those of keyless rows.
      return table.hasFormerKey() ? table.with(table.keyedShape(), List.of()) : table;
    }
    if (!now.omitted().isEmpty() && columns.stream().anyMatch(old -> now.placeOf(old.id()) < 0)) {
      // That column may be excluded now, so its values must not be emitted again.
      return table;
    }
    Shape then = new Shape(now.name(), now.relation(), now.layout(), columns, List.of(), List.of());
    return table.with(then.withAttachment(now.attachment()), List.of());
  }
}
