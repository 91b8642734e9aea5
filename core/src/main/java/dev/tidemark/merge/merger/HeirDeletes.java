package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Lane;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a key from the sinks when a leaf deletes a row that it has yet to copy. They may hold
 * another leaf's kept row under that key, which no chunk would ever replace.
 *
 * <p>The leaf emits its row and deletes it again, so its own records still add up. That is safe
 * only while it has no record of the key, as a repair would take that one's row to be in the sinks.
 */
final class HeirDeletes {
  private HeirDeletes() {}

  /** Call before the lane merges the change, whose new row may have an equal Kafka key. */
  static void passOn(Lanes lanes, LaneState lane, LaneMerger.Row change) {
    Slice row = change.entry().before();
    Capture table = lane.table().capture();
    if (row == null
        || change.entry().layout() != table.shape().layout()
        || !ownsItsKeys(lane)
        || keepsItsKey(table.shape(), row, change.entry().after())
        || change.before().hasRawCharacters()
        || !change.before().belongsTo(lane, lane.table().hasher())
        || !hasYetToCopy(lane, row, change.before())
        || !mayMeetKeptRows(lanes, lane)
        || (lane.copy() == null && !needsNoStart(lanes, lane))
        || !canWrite(lanes, lane)) {
      return;
    }
    LaneOutput output = lane.output;
    if (!output.isStarted()) {
      output.openAhead(table, lane.shard.epoch > 1);
      lane.shard.mustSave = true;
    }
    output.emitter.pass(new Lane(table, lane.index, output.lane().freshSeq()), row);
    if (output.rows() == Rows.NONE) {
      // With no rows to delete, a start goes on in any shape, and no repair could read these.
      output.emitter.countAfresh();
    }
  }

  /** Whether it is still attached as it was, and no other leaf's row can have one of its keys. */
  private static boolean ownsItsKeys(LaneState lane) {
    Capture table = lane.table().capture();
    return table.settings().keepOnDrop()
        && table.shape().attachment() != null
        && !table.shape().key().isEmpty()
        && table.sinkKey().filter(key -> !key.qualified()).isPresent()
        && lane.isKnownToBeAttached()
        && lane.passedParents().isEmpty()
        && lane.verdict().question().isEmpty();
  }

  private static boolean keepsItsKey(Shape shape, Slice before, @Nullable Slice after) {
    return after != null
        && shape.key().stream()
            .allMatch(place -> Objects.equals(Image.cell(before, place), Image.cell(after, place)));
  }

  private static boolean hasYetToCopy(LaneState lane, Slice row, HashedImage hashed) {
    LaneOutput output = lane.output;
    LaneCopy copy = lane.copy();
    if (!(output.count() instanceof Count.Exact)
        || output.isInherited()
        || lane.retraction() != null) {
      return false;
    }
    if (copy == null) {
      return lane.work() instanceof Work.Pending
          && (output.emitter.save().digest().equals(Digest.EMPTY) || holdsANamesakes(lane));
    }
    boolean beganEmpty =
        copy.mode() == LaneCopy.Mode.FRESH
            || (copy.mode() == LaneCopy.Mode.REPAIR && copy.frozen().digest().equals(Digest.EMPTY));
    return beganEmpty && !copy.isCutOff() && !copy.covers(row, hashed.hash());
  }

  /** Whether the lane still counts the kept rows of an earlier table of its name. */
  private static boolean holdsANamesakes(LaneState lane) {
    return hasKeptRows(lane) && !lane.output.isOf(lane.table().capture().shape().relation());
  }

  private static boolean hasKeptRows(LaneState lane) {
    return lane.output.keepsOnDrop() && lane.output.rows().dropped();
  }

  /** A table that has left rows of its own deletes those before it is copied. */
  private static boolean mayMeetKeptRows(Lanes lanes, LaneState lane) {
    long relation = lane.table().capture().shape().relation();
    List<Long> left = lane.shard.returns.relationsIn(lane.placement, lane.index);
    return (holdsANamesakes(lane)
            || !left.isEmpty()
            || lanes.siblingsOf(lane).anyMatch(HeirDeletes::hasKeptRows))
        && !left.contains(relation)
        && lanes
            .siblingsOf(lane)
            .noneMatch(other -> other.output.isOf(relation) && other.output.rows() != Rows.NONE);
  }

  /**
   * Only a start shows that a table belongs in the topic, as a new one first gets the lanes of its
   * name whatever its root is. Another root's keys would hit rows that are live.
   */
  private static boolean needsNoStart(Lanes lanes, LaneState lane) {
    Attachment own = requireNonNull(lane.table().capture().shape().attachment());
    boolean belongs = own.parents().equals(lane.placement.parents());
    for (LaneState other : Stream.concat(Stream.of(lane), lanes.siblingsOf(lane)).toList()) {
      if (other.output.isStarted()) {
        Attachment its = other.output.capture().shape().attachment();
        if (its != null && its.root() == own.root()) {
          belongs = true;
        } else if (!(other.work() instanceof Work.Retired)) {
          return false;
        }
      }
    }
    return belongs && lanes.siblingsOf(lane).noneMatch(other -> races(other, lane));
  }

  /**
   * One lane's records can overtake another's, and only a start waits for that. So a pending lane
   * is silent beside a catch-all that could get its keys at once, and beside earlier lanes of its
   * table or its name, which may be deleting their rows.
   */
  private static boolean races(LaneState other, LaneState pending) {
    boolean isSettled = other.work() instanceof Work.Retired && other.placement.lanes() == 1;
    return (other.work().active() && other.table().capture().inheritsKeys())
        || awaitsARepairInAnyRange(other.output)
        || other.output.isOf(pending.table().capture().shape().relation())
        || (other.placement.table().equals(pending.placement.table()) && !isSettled);
  }

  /** Such a catch-all may count a row of the key, and would not emit it again if it came back. */
  private static boolean awaitsARepairInAnyRange(LaneOutput output) {
    return output.isStarted()
        && output.capture().inheritsKeys()
        && output.rows().mayHaveTable()
        && !output.emitter.save().digest().equals(Digest.EMPTY);
  }

  /**
   * The records must fit the lane's schema, and lie in the key's partition. Before its start a
   * table is dealt out as any new one is, which an earlier key of its family may rule out.
   */
  private static boolean canWrite(Lanes lanes, LaneState lane) {
    Capture table = lane.table().capture();
    if (!lane.output.isStarted()) {
      return lane.placement.lanes() == 1
          || lanes
              .siblingsOf(lane)
              .filter(other -> other.output.isStarted())
              .anyMatch(other -> dealing(other.output.capture()).equals(dealing(table)));
    }
    Capture own = lane.output.capture();
    return own.shape().columns().equals(table.shape().columns())
        && own.shape().key().equals(table.shape().key())
        && own.settings().equals(table.settings())
        && dealing(own).equals(dealing(table));
  }

  /** Without the columns' ids, which differ between leaves. */
  private static List<Dealing.Part> dealing(Capture table) {
    return table.dealing().stream()
        .flatMap(dealing -> dealing.parts().stream())
        .map(part -> new Dealing.Part(part.name(), 0, part.type(), part.first(), part.verbatim()))
        .toList();
  }
}
