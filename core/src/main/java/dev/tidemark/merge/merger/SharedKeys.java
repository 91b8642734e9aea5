package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a consumer that goes by key right where siblings share a topic.
 *
 * <p>A repair deletes a row long after the source did, as when its partition was dropped. A sibling
 * may hold that key by then. So a repair ends only with a reader's <b>key check</b> of the topic,
 * and each sibling that has lost a row <b>restates</b> its rows, as updates that change nothing.
 *
 * <p>A restating lane passes every change on, as a live one does. So it needs no repair afterwards,
 * whose own deletes could start all this again. Its rows are read back as they stood when it began,
 * and one window holds all changes since.
 */
final class SharedKeys {
  /** The id of that window. Readers draw positive ones. */
  static final long WINDOW = -1;

  private SharedKeys() {}

  /** After a change has been emitted. */
  static void changed(LaneState lane, @Nullable Slice before, @Nullable Slice after) {
    if (applies(lane)) {
      lane.shard.handovers.emitted(lane, before, after);
    }
  }

  /** After a repair has emitted these rows. */
  static void repaired(LaneState lane, Segment rows) {
    if (applies(lane) && rows.hasNegativeCounts()) {
      lane.debts = lane.debts.withUncheckedSeq(lane.emitter.save().seq());
    }
  }

  static void owesRestatement(LaneState lane) {
    lane.debts = lane.debts.withRestatement(true);
  }

  static void checked(LaneState lane, Mark.KeysChecked mark) {
    LaneCopy copy = lane.copy();
    if (copy != null && copy.isComplete() && copy.generation() == mark.generation()) {
      lane.debts = lane.debts.withUncheckedSeq(0);
      conclude(lane, copy);
    }
  }

  /** All lanes of a table begin at one mark, this or their last chunk's, and so stay aligned. */
  static void restate(LaneState lane) {
    if (!lane.isWritten() || !lane.capture().mayShareKeys()) {
      return;
    }
    owesRestatement(lane);
    LaneCopy copy = lane.copy();
    if (copy == null
        ? lane.state() == TableState.LIVE
        : copy.restating() || (copy.isComplete() && !copy.empties())) {
      beginRestating(lane);
    }
  }

  /** The generation's last chunk has been emitted. */
  static void covered(LaneState lane, LaneCopy copy) {
    if (!lane.capture().mayShareKeys()) {
      lane.debts = lane.debts.withUncheckedSeq(0).withRestatement(false);
    }
    if (copy.repair() && !copy.restating() && applies(lane)) {
      // Even if it deleted nothing: its rows may have been copied to a sibling and deleted before
      // it
      // was dropped, or have gone to a sibling and back while it was frozen.
      lane.debts = lane.debts.withUncheckedSeq(lane.emitter.save().seq());
    }
    if (copy.retracting()) {
      lane.debts = lane.debts.withRestatement(false);
      copy.windows.close(WINDOW);
    }
    conclude(lane, copy);
  }

  /** The mark as it applies to a restating lane, whose window counts whole. */
  static Mark.High sinceTheBeginning(Mark.High high) {
    Token blind = new Token(0, List.of());
    return new Mark.High(
        high.placement(),
        high.generation(),
        WINDOW,
        blind,
        high.chunk(),
        high.staged(),
        true,
        false);
  }

  private static void conclude(LaneState lane, LaneCopy copy) {
    boolean checked = lane.debts.uncheckedSeq() == 0;
    if (lane.debts.restatement() && !copy.empties()) {
      beginRestating(lane);
    } else if (checked && copy.empties()) {
      LaneRestarter.retracted(lane);
    } else if (checked) {
      lane.move(Transition.COMPLETE);
    }
  }

  private static void beginRestating(LaneState lane) {
    Capture capture = lane.capture();
    lane.dropCopy();
    lane.setCapture(capture.with(capture.shape(), List.of()));
    lane.beginCopy(LaneCopy.Mode.RESTATE, 0, lane.emitter.save().digest().rows());
    Objects.requireNonNull(lane.copy()).windows.open(WINDOW, Range.ALL);
  }

  private static boolean applies(LaneState lane) {
    return lane.capture().mayShareKeys();
  }
}
