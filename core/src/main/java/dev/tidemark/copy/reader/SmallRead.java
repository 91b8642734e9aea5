package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.row.Segment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table's part in a {@link BatchJob}. It becomes a single chunk, or nothing. */
final class SmallRead {
  final JobContext context;
  private final @Nullable Repair repair;

  /** For each lane: the rows read, and then the chunk. */
  private List<List<Segment>> lanes = List.of();

  private long read;
  private long bytes;
  private long readBytes;
  private boolean owesSubtraction;
  private @Nullable RowMultiset multiset;
  private @Nullable RowCollector rowCollector;
  private @Nullable Token token;

  SmallRead(JobContext context) {
    this.context = context;
    repair = ((Work.Read) context.localTask().task().work()).repair();
  }

  /** Whether it has a chunk to offer. */
  boolean isRead() {
    return token != null && !owesSubtraction;
  }

  /** Whether it has been read, and its earlier output has yet to be taken from its rows. */
  boolean owesSubtraction() {
    return owesSubtraction;
  }

  /** The size of the rows that have been packed. */
  long bytes() {
    return bytes;
  }

  /** The size of the rows that the source has given. */
  long readBytes() {
    return readBytes;
  }

  /** False if the earlier output is large, late or wrong. A read of its own sorts that out. */
  boolean subtract() {
    context.localTask().checkCancelled();
    Repair earlier = requireNonNull(repair);
    if (!earlier.fitsBatch()) {
      return false;
    }
    try (RowMultiset emitted = newTally()) {
      OutputSubtractor subtractor =
          new OutputSubtractor(context, emitted, earlier.lanes(), false, null);
      TaskRunner.Step step = TaskRunner.Step.BUSY;
      while (step == TaskRunner.Step.BUSY) {
        step = subtractor.step(0);
      }
      Digest found = subtractor.digest();
      if (step != TaskRunner.Step.IDLE
          || emitted.spilled()
          || found == null
          || !earlier.digest().hasSumOf(found)) {
        return false;
      }
      lanes.forEach(lane -> lane.forEach(segment -> segment.forEach(emitted::add)));
      pack(emitted);
      owesSubtraction = false;
      return true;
    }
  }

  Mark open() {
    read = context.newRead();
    return new Mark.Low(context.placement(), context.generation(), read, Range.ALL);
  }

  void accept(Slice image) {
    readBytes += image.length() + ReadJob.ROW_OVERHEAD_BYTES;
    rowCollector().accept(image);
  }

  void readAhead(int more) {
    readBytes += more;
    rowCollector().readAhead(more);
  }

  void finish(Token seen) {
    rowCollector().close();
    try (RowMultiset rows = requireNonNull(multiset)) {
      if (repair != null && repair.matches(Digest.of(rows.sorted()))) {
        rows.clear();
      } else {
        owesSubtraction = repair != null;
      }
      pack(rows);
    }
    multiset = null;
    rowCollector = null;
    token = seen;
  }

  StagingWriter.Rows rows() {
    return new StagingWriter.Rows(context.placement(), lanes);
  }

  Mark offer(List<Staged> staged) {
    return new Mark.High(
        context.placement(),
        context.generation(),
        read,
        requireNonNull(token),
        Chunk.of(Range.ALL),
        staged,
        repair != null,
        true);
  }

  /** Closes the window, if one was opened. */
  Stream<Mark> giveUp() {
    return read == 0 ? Stream.of() : Stream.of(new Mark.GiveUp(context.placement(), read));
  }

  void dropRows() {
    if (multiset != null) {
      multiset.close();
    }
    multiset = null;
    rowCollector = null;
    lanes = List.of();
  }

  private RowCollector rowCollector() {
    if (rowCollector == null) {
      multiset = context.limits().newTally(context.capture());
      rowCollector = new RowCollector(context, multiset);
    }
    return rowCollector;
  }

  private RowMultiset newTally() {
    RowHasher hasher = context.capture().hasher();
    return new RowMultiset(
        hasher, context.limits().chunkBytes() / 2, context.limits().spillDirectory());
  }

  private void pack(RowMultiset rows) {
    LaneSegments packed = new LaneSegments(context.capture(), context.placement().lanes());
    for (RowCursor cursor = rows.sorted(); cursor.next(); ) {
      packed.add(cursor);
    }
    lanes = packed.finish();
    bytes = packed.bytes();
  }
}
