package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.UnorderedValueException;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.source.TableException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Merges a table's row changes and chunks into one lane. */
final class LaneMerger {
  private LaneMerger() {}

  static void row(LaneState lane, Entry.Row logged) {
    Entry.Row row = EditedExclusions.fit(lane, logged);
    LaneState.Next next = lane.next();
    Capture capture = eventCapture(lane);
    if (row.layout() != capture.shape().layout()) {
      // The table changed shape and no mark said so, or its lanes may disagree on its columns.
      // The change has no event of its own, so consumers are told of a gap.
      lane.unfollow();
      if (lane.state() != TableState.PENDING) {
        lane.freeze();
      }
    } else if (!RecordLimit.admits(capture, row.before(), row.after())) {
      // The change has no event of its own, so consumers are told of a gap.
      lane.unfollow();
      throw RecordLimit.exceeded();
    } else if (RawCharacters.occurIn(row.before()) || RawCharacters.occurIn(row.after())) {
      lane.unfollow();
      throw RawCharacters.found();
    } else if (next != null) {
      early(lane, next, row);
    } else if (lane.state() == TableState.LIVE && lane.placement.lanes() == 1) {
      change(lane, row.before(), row.after(), null, null);
    } else {
      halves(lane, row);
    }
  }

  /** The one in whose shape changes are emitted now. */
  static Capture eventCapture(LaneState lane) {
    LaneState.Next next = lane.next();
    return next == null ? lane.capture() : next.lane().capture();
  }

  /** Puts back into the windows a change that was merged before the lane's state was saved. */
  static void restore(LaneState lane, Entry.Row row) {
    LaneCopy copy = lane.copy();
    if (copy != null && !copy.empties() && lane.shard.pos() >= copy.generation()) {
      Half before = half(lane, row.before());
      Half after = half(lane, row.after());
      if (before != null && !before.covered()) {
        copy.windows.restore(before.hash(), -sign(copy), before.image());
      }
      if (after != null && !after.covered()) {
        copy.windows.restore(after.hash(), sign(copy), after.image());
      }
    }
  }

  static void high(LaneState lane, Mark.High high) {
    LaneCopy copy = lane.copy();
    if (copy == null) {
      return;
    }
    if (copy.counts(high) && (high.repair() || !copy.retracting())) {
      emit(lane, copy, copy.restating() ? SharedKeys.sinceTheBeginning(high) : high);
    }
    if (high.closes()) {
      copy.windows.close(high.read());
    }
  }

  /** For the lane's last record at the present position. */
  static RecordFlags ending(LaneState lane) {
    // A late consumer of a compacted topic lacks the rows that later records have replaced.
    boolean exact =
        lane.state() == TableState.LIVE
            && lane.lane().freshSeq() == 0
            && !lane.capture().isCompacted();
    return exact ? RecordFlags.EXACT : RecordFlags.LAST;
  }

  private record Half(Slice image, long hash, boolean covered) {}

  private static void early(LaneState lane, LaneState.Next next, Entry.Row row) {
    Predicate<Slice> own = image -> next.hasher().lane(image, lane.placement.lanes()) == lane.index;
    Slice before = Optional.ofNullable(row.before()).filter(own).orElse(null);
    Slice after = Optional.ofNullable(row.after()).filter(own).orElse(null);
    if (before != null || after != null) {
      lane.emitter.early(next.lane(), before, after);
    }
  }

  private static void halves(LaneState lane, Entry.Row row) {
    Half before;
    Half after;
    try {
      before = half(lane, row.before());
      after = half(lane, row.after());
    } catch (UnorderedValueException e) {
      // The value has no place in its column's order, so we cannot tell whether it is covered. A
      // frozen lane covers nothing, so after freezing the change goes to early.
      lane.freeze();
      before = half(lane, row.before());
      after = half(lane, row.after());
    }
    boolean early = keepIfUncovered(lane, before, -1);
    early |= keepIfUncovered(lane, after, 1);
    LaneCopy copy = lane.copy();
    boolean restating = copy != null && copy.restating();
    early &= !restating;
    if (early) {
      lane.emitter.early(lane.lane(), image(before, true), image(after, true));
    }
    if (image(before, restating) != null || image(after, restating) != null) {
      Change.Origin origin = early ? Change.Origin.BOUNDARY : null;
      Slice elsewhere = before == null ? row.before() : after == null ? row.after() : null;
      Slice otherHalf = namesOtherKeys(lane) ? elsewhere : null;
      change(lane, image(before, restating), image(after, restating), origin, otherHalf);
    }
  }

  private static boolean namesOtherKeys(LaneState lane) {
    return lane.capture().settings().format() == Format.DEBEZIUM
        && !lane.capture().shape().key().isEmpty();
  }

  private static void change(
      LaneState lane,
      @Nullable Slice before,
      @Nullable Slice after,
      Change.@Nullable Origin origin,
      @Nullable Slice otherHalf) {
    lane.emitter.change(lane.lane(), before, after, origin, otherHalf);
    SharedKeys.changed(lane, before, after);
  }

  /**
   * Rows that are to be restated are staged with negative counts, and so are their changes kept.
   */
  private static long sign(LaneCopy copy) {
    return copy.restating() ? -1 : 1;
  }

  /** Null if there is no such half, or it belongs to another lane. */
  private static @Nullable Half half(LaneState lane, @Nullable Slice image) {
    if (image == null) {
      return null;
    }
    long hash = lane.hasher.hash(image);
    if (lane.hasher.lane(image, hash, lane.placement.lanes()) != lane.index) {
      return null;
    }
    LaneCopy copy = lane.copy();
    return new Half(
        image, hash, copy == null ? lane.state() == TableState.LIVE : copy.covers(image, hash));
  }

  private static boolean keepIfUncovered(LaneState lane, @Nullable Half half, long count) {
    if (half == null || half.covered()) {
      return false;
    }
    LaneCopy copy = lane.copy();
    if (copy != null) {
      copy.windows.add(half.hash(), sign(copy) * count, half.image());
      copy.weigh(count, half.image());
    }
    return true;
  }

  private static @Nullable Slice image(@Nullable Half half, boolean evenUncovered) {
    return half != null && (evenUncovered || half.covered()) ? half.image() : null;
  }

  private static void emit(LaneState lane, LaneCopy copy, Mark.High high) {
    if (copy.repair() && !high.repair()) {
      // This lane is repairing, but the chunk was read as for a first copy, with no output
      // subtracted. A gap can leave the planning lane with no rows while this one has some. So the
      // table must start again.
      lane.freeze();
      if (lane.emitter.save().digest().equals(Digest.EMPTY)) {
        lane.noteEmpty();
      }
      return;
    }
    Staged staged = high.stagedFor(lane.shard.index);
    Optional<List<Segment>> rows =
        staged.equals(Staged.NOTHING) ? Optional.of(List.of()) : lane.shard.staging.fetch(staged);
    lane.shard.hasUnsavedChunk |= !staged.equals(Staged.NOTHING);
    if (rows.isEmpty() && lane.shard.novelty.includes(lane)) {
      passOver(lane);
      return;
    }
    boolean hasWindow = copy.windows.fetch(high);
    if (rows.isEmpty() && hasWindow) {
      rows = AbortedChunks.rebuild(lane, copy, high);
    }
    if (rows.isEmpty() || !hasWindow) {
      LaneRestarter.refuse(lane, "Kafka has lost rows of its copy that may have been sent in part");
      return;
    }
    lane.noteWritten();
    lane.passBarrier();
    KeyedRepairEmitter corrections =
        high.repair() && KeyedRepairEmitter.appliesTo(lane) ? new KeyedRepairEmitter(lane) : null;
    copy.reconcile(
        high,
        rows.get(),
        lane.hasher,
        segment -> {
          if (segment.hasNegativeCounts() && !high.repair()) {
            throw new TableException(
                "the log deletes a row that the copy did not find, so some write was not logged in full; run tidemark resnapshot, and report this if it happens again");
          }
          RecordLimit.check(lane.capture(), segment);
          if (lane.debts.abandonedSeq() == 0) {
            // Abandoned rows are in the topic already, and the table could never start afresh.
            RawCharacters.check(segment);
          }
          if (copy.restating()) {
            segment.forEach((row, _) -> lane.emitter.correct(lane.lane(), row, row));
          } else if (corrections == null) {
            lane.emitter.rows(lane.lane(), segment, high.repair());
          } else {
            corrections.add(segment);
          }
        });
    if (corrections != null) {
      corrections.finish();
    }
    if (copy.isComplete()) {
      SharedKeys.covered(lane, copy);
    }
  }

  /** A lost chunk stays uncovered, so it is read again. */
  private static void passOver(LaneState lane) {
    lane.shard.output.withhold();
    lane.shard.events.lostChunk(lane);
    if (lane.placement.lanes() > 1) {
      // Other lanes may have their parts of it, and one lane plans for all. So a repair must
      // follow.
      lane.noteWritten();
      lane.freeze();
    }
  }
}
