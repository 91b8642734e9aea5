package dev.tidemark.copy.reader;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.OutputRow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Takes records that were emitted earlier away from a multiset. */
final class OutputSubtractor {
  /** A commit shows in the progress topic a moment before it shows in every other. */
  private static final long PATIENCE_MILLIS = 1_000;

  /** It beats for each 1,024 records, or sooner if they are large. */
  private static final int BEAT_BYTES = 1 << 20;

  private static final int RECORD_BYTES = 1 << 10;

  private final JobContext context;
  private final RowMultiset multiset;
  private final Deque<Repair.Records> left;
  private final Repair.@Nullable Abandoned abandoned;
  private final boolean byKey;
  private Digest digest = Digest.EMPTY;
  private long bytesSinceBeat;
  private OptionalLong retryMillis = OptionalLong.empty();
  private boolean missing;

  /** See {@link Repair#abandoned}. */
  OutputSubtractor(
      JobContext context,
      RowMultiset multiset,
      List<Repair.Records> records,
      boolean retracting,
      Repair.@Nullable Abandoned abandoned) {
    Capture capture = context.capture();
    byKey =
        abandoned != null
            || capture.isCompacted()
            || (retracting
                && capture.placement().family()
                && !capture.shape().key().isEmpty()
                && !capture.settings().plainKeys());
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
    if (byKey) {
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
    subtract(outputRow.before(), -outputRow.count(), false);
    subtract(outputRow.after(), outputRow.count(), false);
  }

  /** Holes are usual here, so only the digest can show that a row is missing. */
  private void subtractLatest(Lane lane, Repair.Records wanted) {
    OutputReader emitted = context.ports().emitted();
    try (OwnedRows rows =
        new OwnedRows(lane.capture(), context.limits(), wanted, abandoned, this::subtract)) {
      emitted.scan(
          lane,
          record -> {
            rows.accept(record);
            beat(record.value());
          });
      missing |= !rows.finish(() -> emitted.hasExpired(lane));
    }
  }

  private void beat(@Nullable Slice done) {
    bytesSinceBeat += Math.max(RECORD_BYTES, done == null ? 0 : done.length());
    if (bytesSinceBeat >= BEAT_BYTES) {
      bytesSinceBeat = 0;
      context.localTask().checkCancelled();
      context.localTask().beat();
    }
  }

  private void subtract(@Nullable Slice image, long count, boolean stays) {
    if (image != null) {
      if (!stays) {
        multiset.add(image, -count);
      }
      digest = digest.plus(image, count);
      beat(image);
    }
  }
}
