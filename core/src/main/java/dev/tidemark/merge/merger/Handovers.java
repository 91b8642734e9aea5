package dev.tidemark.merge.merger;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.output.RecordFlags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows the keys that pass from one sibling to another within a transaction.
 *
 * <p>A lane holds its latest record back, so the row's return in one lane can overtake its delete
 * in the other, and a consumer that goes by key would lose it. At a commit, held deletes therefore
 * go first. If the return has been sent by then, the row is restated after the delete.
 *
 * <p>To keep the order instead, all that follows a held delete would have to wait for the commit,
 * however large the transaction. This way a lane needs one row at most.
 */
final class Handovers {
  private record Key(String topic, Slice cells) {}

  /** A lane's row, as of its record with this seq. */
  private record Row(LaneState lane, Slice image, long seq) {
    boolean isSent() {
      return lane.emitter.save().seq() != seq;
    }
  }

  /** A held record that removes a key. */
  private static final class Removal {
    final LaneState lane;
    final Key key;

    /** The row that has taken the key since. */
    @Nullable Row successor;

    Removal(LaneState lane, Key key) {
      this.lane = lane;
      this.key = key;
    }

    @Nullable Row overtaker() {
      return successor != null && successor.isSent() ? successor : null;
    }
  }

  /** In the order of their changes. */
  private final Map<LaneState, Removal> byLane = new LinkedHashMap<>();

  private final Map<Key, List<Removal>> byKey = new HashMap<>();

  /** The lane has emitted this change, and so has sent the record that it held before. */
  void emitted(LaneState lane, @Nullable Slice before, @Nullable Slice after) {
    Row overtaker = forgetRemovalOf(lane);
    Key left = before == null ? null : keyOf(lane, before);
    Key taken = after == null || (left == null && byKey.isEmpty()) ? null : keyOf(lane, after);
    if (after != null && taken != null) {
      for (Removal held : byKey.getOrDefault(taken, List.of())) {
        if (held.lane.capture().mayPassKeysTo(lane.capture())) {
          held.successor = new Row(lane, Slice.of(after.toArray()), lane.emitter.save().seq());
        }
      }
    }
    if (left != null && !left.equals(taken)) {
      List<Removal> removals = byKey.computeIfAbsent(left, _ -> new ArrayList<>(1));
      for (Removal held : removals) {
        if (held.successor != null && held.successor.lane() == lane) {
          held.successor = null;
        }
      }
      removals.add(new Removal(lane, left));
      byLane.put(lane, removals.getLast());
    }
    // A restatement sends what its lane held, which can be a delete that was overtaken in turn.
    while (overtaker != null && restate(overtaker)) {
      overtaker = forgetRemovalOf(overtaker.lane());
    }
  }

  /** Comes before the lanes release their last records, each with its {@code ending}. */
  void commit(Function<LaneState, RecordFlags> ending) {
    List<Row> overtakers = new ArrayList<>();
    for (Removal removal : byLane.values()) {
      Row overtaker = removal.overtaker();
      if (overtaker != null) {
        overtakers.add(overtaker);
      }
    }
    for (LaneState lane : byLane.keySet()) {
      boolean goesOn = mayEmit(lane) && overtakers.stream().anyMatch(row -> row.lane() == lane);
      lane.emitter.release(goesOn ? RecordFlags.MORE : ending.apply(lane));
    }
    overtakers.forEach(Handovers::restate);
    clear();
  }

  /** The rest of the transaction is lost. */
  void interrupt() {
    for (Removal removal : byLane.values()) {
      if (removal.successor != null) {
        SharedKeys.owesRestatement(removal.successor.lane());
      }
    }
    clear();
  }

  private void clear() {
    byLane.clear();
    byKey.clear();
  }

  /** Returns the row that has overtaken the lane's removal, if any. */
  private @Nullable Row forgetRemovalOf(LaneState lane) {
    Removal sent = byLane.remove(lane);
    if (sent == null) {
      return null;
    }
    byKey.computeIfPresent(
        sent.key, (_, held) -> held.remove(sent) && held.isEmpty() ? null : held);
    return sent.overtaker();
  }

  /** Returns whether it has emitted the row. */
  private static boolean restate(Row row) {
    LaneState lane = row.lane();
    if (!mayEmit(lane)) {
      SharedKeys.owesRestatement(lane);
      return false;
    }
    lane.emitter.correct(lane.lane(), row.image(), row.image());
    return true;
  }

  private static boolean mayEmit(LaneState lane) {
    return lane.state() != TableState.FAILED && lane.damage() == LaneState.Damage.NONE;
  }

  private static Key keyOf(LaneState lane, Slice image) {
    ByteWriter cells = new ByteWriter(32);
    lane.capture()
        .shape()
        .key()
        .forEach(column -> {
          Slice cell = Image.cell(image, column);
          boolean verbatim = cell == null || lane.capture().unrecordedVerbatim().contains(column);
          cells.writeSized(verbatim ? cell : RowHasher.withoutTrailingZeros(cell));
        });
    return new Key(lane.placement.topic(), cells.slice());
  }
}
