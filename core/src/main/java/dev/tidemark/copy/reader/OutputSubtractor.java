package dev.tidemark.copy.reader;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.debezium.DebeziumCodec;
import dev.tidemark.output.encoding.CompactedReplay;
import dev.tidemark.output.encoding.LatestByKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Takes records that were emitted earlier away from a multiset. */
final class OutputSubtractor {
  /** A commit shows in the progress topic a moment before it shows in every other. */
  private static final long PATIENCE_MILLIS = 1_000;

  /** Stands for a row that has other columns than the table has now. No image is like it. */
  private static final Slice UNREADABLE = Slice.utf8("\u007fa row of former columns");

  private final JobContext context;
  private final RowMultiset multiset;
  private final Deque<Repair.Records> left;
  private final Repair.@Nullable Abandoned abandoned;
  private Digest digest = Digest.EMPTY;
  private long records;
  private OptionalLong retryMillis = OptionalLong.empty();
  private boolean missing;

  /** See {@link Repair#abandoned}. */
  OutputSubtractor(
      JobContext context,
      RowMultiset multiset,
      List<Repair.Records> records,
      Repair.@Nullable Abandoned abandoned) {
    this.abandoned = abandoned;
    this.context = context;
    this.multiset = multiset;
    left = new ArrayDeque<>(records);
  }

  /** Returns {@code IDLE} once there is no more to find. */
  TaskRunner.Step step(long nowMillis) {
    if (left.isEmpty() || missing) {
      return TaskRunner.Step.IDLE;
    }
    if (nowMillis < retryMillis.orElse(nowMillis)) {
      return TaskRunner.Step.WAITING;
    }
    Repair.Records next = left.removeFirst();
    Lane lane = new Lane(context.capture(), next.lane());
    if (abandoned != null || lane.capture().isCompacted()) {
      subtractLatest(lane, next);
      return TaskRunner.Step.BUSY;
    }
    long reached =
        context
            .ports()
            .emitted()
            .read(lane, next.firstSeq(), next.lastSeq(), Long.MAX_VALUE, this::subtract);
    if (reached < next.lastSeq()) {
      missing = retryMillis.isPresent() && reached < next.firstSeq();
      retryMillis = OptionalLong.of(nowMillis + PATIENCE_MILLIS);
      left.addFirst(new Repair.Records(next.lane(), reached + 1, next.lastSeq(), next.last()));
    } else if (next.last() && context.capture().settings().format().hasTruncate()) {
      // Consumers have applied whatever else was put there, and only a truncate undoes that.
      missing = !context.ports().emitted().endsAt(lane, next.lastSeq(), context.generation());
    }
    return TaskRunner.Step.BUSY;
  }

  /** What the records add up to; null if some are gone. */
  @Nullable Digest digest() {
    return missing ? null : digest;
  }

  private void subtract(OutputRow outputRow) {
    subtract(outputRow.before(), -outputRow.count());
    subtract(outputRow.after(), outputRow.count());
    beat();
  }

  /** Holes are usual here, so only the digest can show that a row is missing. */
  private void subtractLatest(Lane lane, Repair.Records wanted) {
    Limits limits = context.limits();
    Slice table = Slice.utf8(lane.capture().name().toString());
    long[] oldestSeq = {Long.MAX_VALUE};
    try (LatestByKey rows = new LatestByKey(limits.budgetBytes() / 4, limits.spillDirectory())) {
      CompactedReplay replay =
          new CompactedReplay(
              lane.capture(),
              wanted.firstSeq(),
              (record, key, row) ->
                  rows.put(
                      abandoned != null ? DebeziumCodec.bareKey(key) : key,
                      record.offset(),
                      row == null ? unreadable(record.value()) : row.after()));
      context
          .ports()
          .emitted()
          .scan(
              lane,
              record -> {
                if (record.lastSeq() <= wanted.lastSeq()) {
                  replay.accept(record);
                }
                if (record.lastSeq() > 0 && table.equals(record.table())) {
                  oldestSeq[0] = Math.min(oldestSeq[0], record.lastSeq());
                }
                beat();
              });
      rows.forEach(key -> {
        if (UNREADABLE.equals(key.row())) {
          missing = true;
        } else {
          subtract(key.row(), 1);
        }
        beat();
      });
    }
    missing |=
        abandoned != null
            && !lane.capture().isCompacted()
            && lacksKeys(lane, abandoned, oldestSeq[0]);
  }

  /** A lane that starts blank cannot tell whether the columns have changed, except in this way. */
  private @Nullable Slice unreadable(@Nullable Slice value) {
    boolean blank = abandoned != null && abandoned.neededSeq() == null;
    return blank && value != null && DebeziumCodec.leavesRow(value) ? UNREADABLE : null;
  }

  /** Whether consumers may hold keys whose records have expired. */
  private boolean lacksKeys(Lane lane, Repair.Abandoned records, long oldestSeq) {
    Long neededSeq = records.neededSeq();
    return neededSeq == null
        ? oldestSeq > records.fromSeq() && context.ports().emitted().hasExpired(lane)
        : neededSeq != 0 && oldestSeq > neededSeq;
  }

  private void beat() {
    if (++records % 1024 == 0) {
      context.localTask().checkCancelled();
      context.localTask().beat();
    }
  }

  private void subtract(@Nullable Slice image, long count) {
    if (image != null) {
      multiset.add(image, -count);
      digest = digest.plus(image, count);
    }
  }
}
