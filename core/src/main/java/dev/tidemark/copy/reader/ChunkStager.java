package dev.tidemark.copy.reader;

import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.Placement;
import dev.tidemark.source.SourceException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stages a read's rows and offers them in high marks. Rows that exceed a chunk's size are cut into
 * buckets at hash boundaries, and the buckets tile the chunks that were asked for.
 */
final class ChunkStager {
  /** The read that the marks belong to. */
  record Terms(long read, Token token, boolean repair) {}

  /**
   * How many marks may wait for the mergers. A planner counts a task as one chunk, however many it
   * turns out to have, and live changes wait behind all of these.
   */
  private static final int MARKS_AHEAD = 2;

  /**
   * A merger saves the image of a row that comes in parts, so it must be small. docs/guarantees.md
   * has this number.
   */
  private static final int LEAST_PART_COPIES = 100;

  private final JobContext context;
  private final Terms terms;
  private final long roomBytes;
  private final boolean sorted;
  private final RowCursor rows;
  private final Deque<Chunk> left;
  private final Deque<Long> unmerged = new ArrayDeque<>();
  private long markedMillis;
  private boolean hasRow;
  private long partHash;
  private long partCopies;
  private long partsLeft;
  private Mark.@Nullable High staged;

  /** Stages the first bucket. Only {@link #step} uses the session. */
  ChunkStager(JobContext context, Terms terms, RowMultiset read, List<Chunk> chunks) {
    this.context = context;
    this.terms = terms;
    // The slack keeps a read that is a little above its aim in one piece.
    roomBytes = context.chunkLimits().chunkBytes() * 3 / 2;
    sorted = needsSorting(read, chunks.getFirst());
    rows = sorted ? read.sorted() : read.unsorted();
    left = new ArrayDeque<>(chunks);
    hasRow = rows.next();
    staged = stageNext();
  }

  TaskRunner.Step step(long nowMillis) {
    if (unmerged.size() >= MARKS_AHEAD) {
      if (context.ports().progress().pos(context.placement()) < unmerged.getFirst()) {
        requireUnmergedMarks(nowMillis);
        return TaskRunner.Step.WAITING;
      }
      unmerged.removeFirst();
    } else if (staged == null) {
      staged = stageNext();
    } else if (partsLeft > 0) {
      partsLeft--;
      mark(staged.part(partHash, partHash + 1, partCopies), nowMillis);
    } else if (left.isEmpty()) {
      return context.finish(staged);
    } else {
      mark(staged, nowMillis);
      staged = null;
    }
    return TaskRunner.Step.BUSY;
  }

  private void mark(Mark.High high, long nowMillis) {
    unmerged.add(context.mark(high));
    markedMillis = nowMillis;
  }

  /** No merger need ever reach a mark that a failover has undone. */
  private void requireUnmergedMarks(long nowMillis) {
    if (nowMillis - markedMillis > Work.GiveUp.PROBE_MILLIS) {
      markedMillis = nowMillis;
      Mark probe = new Mark.GiveUp(context.placement(), Work.GiveUp.PROBE.read());
      if (context.mark(probe) < unmerged.getLast()) {
        throw new SourceException("the source has lost this read's marks");
      }
    }
  }

  private Mark.High stageNext() {
    Placement placement = context.placement();
    LaneSegments lanes = new LaneSegments(context.capture(), placement.lanes());
    Chunk wanted = left.removeFirst();
    long toHash = fill(lanes, wanted);
    if (toHash < wanted.toHash()) {
      left.addFirst(new Chunk(wanted.range(), toHash, wanted.toHash()));
    }
    partHash = lanes.heaviest().hash();
    partCopies = context.limits().partBytes() / lanes.heaviest().recordBytes();
    partsLeft = partCopies < LEAST_PART_COPIES ? 0 : (lanes.heaviest().records() - 1) / partCopies;
    return new Mark.High(
        placement,
        context.generation(),
        terms.read(),
        terms.token(),
        new Chunk(wanted.range(), wanted.fromHash(), toHash),
        context.ports().staging().stage(placement, lanes.finish()),
        terms.repair(),
        left.isEmpty());
  }

  /**
   * A range of keyed rows has no equal ones to sum, and compresses best in its index's order. So it
   * is sorted only if it has to be cut by hash.
   */
  private boolean needsSorting(RowMultiset read, Chunk first) {
    return context.capture().shape().key().isEmpty()
        || first.range().equals(Range.ALL)
        || !first.equals(Chunk.of(first.range()))
        || read.spilled()
        || read.memoryBytes() > roomBytes;
  }

  /** Returns the hash at which the bucket ends. */
  private long fill(LaneSegments lanes, Chunk wanted) {
    for (; hasRow && !sorted; hasRow = rows.next()) {
      lanes.addUnordered(rows);
    }
    long lastHash = -1;
    for (; hasRow && rows.hash() < wanted.toHash(); hasRow = rows.next()) {
      long hash = rows.hash();
      if (hash >= wanted.fromHash()) {
        if (lanes.bytes() >= roomBytes && hash != lastHash) {
          return hash;
        }
        lanes.add(rows);
        lastHash = hash;
      }
    }
    return wanted.toHash();
  }
}
