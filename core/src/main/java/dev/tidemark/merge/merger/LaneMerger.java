package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.BlobValueException;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Page;
import dev.tidemark.model.chunk.Pages;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.UnorderedValueException;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.source.TableException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Merges a table's row changes and chunks into one lane. */
final class LaneMerger {
  private LaneMerger() {}

  /** A change on its way through the shard's lanes. */
  record Row(Entry.Row entry, HashedImage before, HashedImage after) {
    Row(Entry.Row entry) {
      this(entry, new HashedImage(entry.before()), new HashedImage(entry.after()));
    }

    /** A relay need not pass on a change that does not, so that must have no effect. */
    boolean concerns(LaneState lane) {
      RowHasher hasher = lane.table().hasher();
      return lane.placement.lanes() == 1
          || entry.layout() != lane.table().capture().shape().layout()
          || !lane.isKnownToBeAttached()
          || before.belongsTo(lane, hasher)
          || after.belongsTo(lane, hasher);
    }
  }

  static void row(LaneState lane, Row change) {
    Entry.Row row = change.entry();
    lane.holdIfUnconfirmed(row.relation());
    Capture capture = lane.table().capture();
    if (row.layout() != capture.shape().layout()) {
      // The table changed shape and no mark said so.
      // The change has no event of its own, so consumers are told of a gap.
      lane.unfollow();
      if (lane.work().active()) {
        lane.freeze(Recopy.SCHEMA);
      }
    } else if (change.before().hasRawCharacters() || change.after().hasRawCharacters()) {
      lane.unfollow();
      throw RawCharacters.found();
    } else {
      merge(lane, capture, change);
    }
  }

  private static void merge(LaneState lane, Capture capture, Row change) {
    Entry.Row row = change.entry();
    if (lane.writesEvents()) {
      lane.eventsWriter.change(row.before(), row.after());
    }
    if (!RecordLimit.admits(capture, row.before(), row.after())) {
      halves(lane, new Row(row, change.before(), new HashedImage(null)));
      halves(lane, new Row(row, new HashedImage(null), change.after()));
    } else if (lane.isLive() && lane.placement.lanes() == 1) {
      lane.output.emitter.change(lane.output.lane(), row.before(), row.after(), null, null);
    } else {
      halves(lane, change);
    }
  }

  /**
   * Puts back into the windows a change that was merged before the lane's state was saved. Every
   * chunk has seen the transaction that began the generation. Any later change fits the copy, even
   * in an earlier layout, or it would have ended the generation.
   */
  static void restore(LaneState lane, Row change) {
    Entry.Row row = change.entry();
    LaneCopy copy = lane.copy();
    if (copy != null
        && copy.capture().shape().relation() == row.relation()
        && lane.shard.pos() > copy.generation()) {
      Half before = half(lane, copy, change.before(), row.pages().before());
      Half after = half(lane, copy, change.after(), row.pages().after());
      if (before != null && !before.covered()) {
        copy.windows.restore(before.hash(), -1, before.located());
      }
      if (after != null && !after.covered()) {
        copy.windows.restore(after.hash(), 1, after.located());
      }
    }
  }

  static void high(LaneState lane, Mark.High high) {
    if (!high.chunk().range().equals(Range.ALL)) {
      LaneLifecycle.copyOf(lane, high.generation())
          .filter(copy -> copy.capture().byPage())
          .ifPresent(_ -> freezeAtAnotherFile(lane, Page.fileOf(high.chunk().range())));
    }
    LaneCopy copy = LaneLifecycle.copyOf(lane, high.generation()).orElse(null);
    if (copy != null && copy.counts(high) && (high.repair() || !copy.retracting())) {
      emit(lane, copy, high);
    }
    if (high.closes()) {
      lane.copies().forEach(each -> each.windows.close(high.read()));
    }
  }

  static void stored(LaneState lane, StoredScan scan) {
    LaneCopy copy = lane.copy();
    if (scan.byPage() && copy != null && copy.windows.isOpen(scan.read())) {
      freezeAtAnotherFile(lane, scan.file());
    }
    lane.copies().forEach(each -> each.windows.stored(scan));
  }

  /**
   * With no change since the generation began, all of the scan's snapshots had the same rows. So it
   * is a chunk with nothing to correct. Otherwise the table starts again, as its other lanes may go
   * live here.
   */
  static void unchanged(LaneState lane, Mark.Unchanged mark) {
    Mark.High nothing =
        new Mark.High(
            mark.placement(),
            mark.generation(),
            mark.read(),
            mark.token(),
            Chunk.of(Range.ALL),
            Collections.nCopies(mark.placement().lanes(), Staged.NOTHING),
            true,
            true);
    if (LaneLifecycle.copyOf(lane, mark.generation())
        .filter(copy -> copy.counts(nothing) && copy.hasHadChanges())
        .isPresent()) {
      lane.freeze();
    } else {
      high(lane, nothing);
    }
  }

  /** For the lane's last record at the present position. */
  static RecordFlags ending(LaneState lane) {
    // A late consumer of a compacted topic lacks the rows that later records have replaced.
    boolean exact =
        lane.isLive() && !lane.output.hasEarlierRows() && !lane.output.capture().isCompacted();
    return exact ? RecordFlags.EXACT : RecordFlags.LAST;
  }

  /** {@code located} is as {@link LaneCopy#locate} gives it. */
  private record Half(Slice image, Slice located, long hash, boolean covered) {}

  private static void halves(LaneState lane, Row change) {
    Half before;
    Half after;
    Pages pages = change.entry().pages();
    if (change.before().image != null) {
      freezeAtAnotherFile(lane, pages.before().file());
    }
    if (change.after().image != null) {
      freezeAtAnotherFile(lane, pages.after().file());
    }
    try {
      before = half(lane, lane.copy(), change.before(), pages.before());
      after = half(lane, lane.copy(), change.after(), pages.after());
    } catch (UnorderedValueException | BlobValueException e) {
      // The value has no place in its column's order, so we cannot tell whether it is covered. A
      // lane that is frozen or stopped covers nothing, so the change then goes to early.
      if (e instanceof BlobValueException) {
        lane.stop(String.valueOf(e.getMessage()));
      } else {
        lane.freeze();
      }
      before = half(lane, null, change.before(), Page.UNKNOWN);
      after = half(lane, null, change.after(), Page.UNKNOWN);
    }
    LaneEmitter emitter = lane.output.emitter;
    boolean early = keepIfUncovered(lane, before, -1);
    LaneCopy copy = lane.copy();
    if (early && before != null && copy != null && copy.deletesAnEmittedCopy(before.image())) {
      before = new Half(before.image(), before.located(), before.hash(), true);
      early = false;
    }
    early |= keepIfUncovered(lane, after, 1);
    if (early) {
      lane.emitEarly(image(before, true), image(after, true));
    }
    if (image(before, false) != null || image(after, false) != null) {
      Change.Origin origin = early ? Change.Origin.BOUNDARY : null;
      Slice elsewhere =
          before == null ? change.before().image : after == null ? change.after().image : null;
      Slice otherHalf = namesOtherKeys(lane.output.capture()) ? elsewhere : null;
      emitter.change(
          lane.output.lane(), image(before, false), image(after, false), origin, otherHalf);
    }
  }

  /**
   * A copy by page cannot tell what is covered once the table is rewritten, or a page is unknown.
   */
  private static void freezeAtAnotherFile(LaneState lane, long file) {
    LaneCopy copy = lane.copy();
    if (copy != null && copy.capture().byPage() && !copy.acceptFile(file)) {
      lane.freeze(file == 0 ? Recopy.PAGES : Recopy.DOUBT);
    }
  }

  private static boolean namesOtherKeys(Capture capture) {
    return capture.settings().format().hasKeyedSinks() && !capture.shape().key().isEmpty();
  }

  /** Null if there is no such half, or it belongs to another lane. */
  private static @Nullable Half half(
      LaneState lane, @Nullable LaneCopy copy, HashedImage half, Page page) {
    Slice image = half.image;
    if (image == null
        || !half.belongsTo(lane, copy == null ? lane.table().hasher() : copy.hasher)) {
      return null;
    }
    long hash = half.hash();
    Slice located = copy == null ? image : copy.locate(image, page);
    return new Half(
        image, located, hash, copy == null ? lane.isLive() : copy.covers(located, hash));
  }

  private static boolean keepIfUncovered(LaneState lane, @Nullable Half half, long count) {
    if (half == null || half.covered()) {
      return false;
    }
    LaneCopy copy = lane.copy();
    if (copy != null) {
      copy.windows.add(half.hash(), count, half.located());
      copy.weigh(count, half.image());
      copy.noteChange();
    }
    return true;
  }

  private static @Nullable Slice image(@Nullable Half half, boolean evenUncovered) {
    return half != null && (evenUncovered || half.covered()) ? half.image() : null;
  }

  private static void emit(LaneState lane, LaneCopy copy, Mark.High high) {
    LaneOutput output = lane.output;
    if (copy.repair() && !high.repair()) {
      // This lane is repairing, but the chunk was read as for a first copy, with no output
      // subtracted. A gap can leave the planning lane with no rows while this one has some. So the
      // table must start again.
      lane.freeze();
      output.foundEmpty();
      return;
    }
    Optional<List<Segment>> rows = fetch(lane, copy, high);
    if (rows.isEmpty()) {
      return;
    }
    output.note(Rows.Fact.WRITTEN);
    if (!copy.retracting()) {
      lane.note(Events.Simple.BARRIER);
    }
    Change.Origin origin = copy.retracting() ? output.removal() : Change.Origin.REPAIR;
    KeyedRepairEmitter corrections =
        high.repair() && KeyedRepairEmitter.appliesTo(copy.capture())
            ? new KeyedRepairEmitter(output, copy.hasher, origin)
            : null;
    copy.reconcile(
        high,
        rows.get(),
        segment -> {
          if (segment.hasNegativeCounts() && !high.repair()) {
            throw new TableException(
                "the log deletes a row that the copy did not find, so some write was not logged in full; run tidemark resnapshot, and report this if it happens again");
          }
          if (copy.abandoned().isEmpty()) {
            // Abandoned rows are in the topic already, and the table could never start afresh.
            RawCharacters.check(segment);
          }
          if (corrections == null) {
            output.emitter.rows(output.lane(), segment, high.repair() ? origin : null);
          } else {
            corrections.add(segment);
          }
        });
    if (corrections != null) {
      corrections.finish();
    }
    if (copy.abandoned().isPresent()) {
      output.emitter.countNoRows();
    }
    if (copy.isComplete()) {
      covered(lane, copy);
    }
  }

  /**
   * Empty if Kafka has lost the chunk or its window, which fails the lane. To read it again could
   * give a seq two contents, as Kafka may also have lost every sign that it was emitted.
   */
  private static Optional<List<Segment>> fetch(LaneState lane, LaneCopy copy, Mark.High high) {
    ShardContext shard = lane.shard;
    Staged staged =
        high.stagedFor(shard.index).get(lane.slot.rank() - high.placement().firstRank());
    Optional<List<Segment>> rows =
        staged.equals(Staged.NOTHING) ? Optional.of(List.of()) : shard.staging.fetch(staged);
    if (!staged.equals(Staged.NOTHING) || copy.windows.storeOffsets().findAny().isPresent()) {
      shard.unsavedChunkPos = shard.pos();
    }
    if (rows.isEmpty() || !copy.windows.fetch(high)) {
      Damage.loseOutput(lane, "Kafka has lost a part of its copy", shard.pos() - 1);
      return Optional.empty();
    }
    return rows;
  }

  private static void covered(LaneState lane, LaneCopy copy) {
    if (copy.retracting()) {
      lane.endRetraction();
      lane.freeze();
    } else {
      lane.complete();
    }
  }
}
