package dev.tidemark.copy.reader;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.FormerValue;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.encoding.FormerShapes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes records that were emitted earlier away from a multiset. */
final class OutputSubtractor {
  /** A commit shows in the progress topic a moment before it shows in every other. */
  private static final long PATIENCE_MILLIS = 1_000;

  /** It beats for each 1,024 records, or sooner if they are large. */
  private static final int BEAT_BYTES = 1 << 20;

  private static final int RECORD_BYTES = 1 << 10;

  private static final int BEATS_PER_KEEP_ALIVE = 8;

  private final JobContext context;
  private final RowMultiset multiset;
  private final Deque<Repair.Records> left;
  private final Repair.@Nullable Abandoned abandoned;
  private final boolean byKey;
  private final Map<Integer, FormerShapes> shapesByLane = new HashMap<>();
  private Digest digest = Digest.EMPTY;
  private long bytesSinceBeat;
  private OptionalLong retryMillis = OptionalLong.empty();
  private boolean missing;
  private boolean keepsSessionAlive;
  private long beats;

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

  /** For one that steps on the session's own thread, which must have no snapshot open. */
  void keepSessionAlive() {
    keepsSessionAlive = true;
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
    FormerShapes shapes = shapes(lane, next.altered());
    if (shapes == null) {
      missing = retryMillis.isPresent();
      retryMillis = OptionalLong.of(nowMillis + PATIENCE_MILLIS);
      left.addFirst(next);
      return TaskRunner.Step.BUSY;
    }
    if (byKey) {
      subtractLatest(lane, next, shapes);
      return TaskRunner.Step.BUSY;
    }

    FormerShapes.Stretch stretch = shapes.at(next.firstSeq());
    long lastSeq = Math.min(next.lastSeq(), stretch.lastSeq());
    long reached =
        context
            .ports()
            .emitted()
            .read(
                new Lane(stretch.capture(), next.lane()),
                next.firstSeq(),
                lastSeq,
                Long.MAX_VALUE,
                row -> subtract(row, stretch.toPresent()));
    if (reached < lastSeq) {
      missing = retryMillis.isPresent() && reached < next.firstSeq();
      retryMillis = OptionalLong.of(nowMillis + PATIENCE_MILLIS);
      left.addFirst(next.from(reached + 1));
    } else if (lastSeq < next.lastSeq()) {
      left.addFirst(next.from(lastSeq + 1));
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

  /** Null if the schemas topic lacks an alteration. */
  private @Nullable FormerShapes shapes(Lane lane, Repair.@Nullable Altered altered) {
    if (altered == null) {
      return FormerShapes.none(lane.capture());
    }
    return shapesByLane.computeIfAbsent(
        lane.index(),
        _ ->
            FormerShapes.read(
                    context.ports().emitted(), lane, altered.firstSeq(), altered.alterations())
                .orElse(null));
  }

  /** The digest has each image as it was written. */
  private void subtract(OutputRow outputRow, UnaryOperator<Slice> toPresent) {
    Slice before = outputRow.before();
    Slice after = outputRow.after();
    if (before != null) {
      multiset.add(toPresent.apply(before), outputRow.count());
      count(outputRow.origin() == null ? before : FormerValue.unmarked(before), -outputRow.count());
    }
    if (after != null) {
      multiset.add(toPresent.apply(after), -outputRow.count());
      count(after, outputRow.count());
    }
  }

  /** Holes are usual here, so only the digest can show that a row is missing. */
  private void subtractLatest(Lane lane, Repair.Records wanted, FormerShapes shapes) {
    digest = shapes.changesImages() ? digest.altered() : digest;
    OutputReader emitted = context.ports().emitted();
    try (OwnedRows rows =
        new OwnedRows(shapes, context.limits(), wanted, abandoned, this::subtractOwned)) {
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
      if (keepsSessionAlive && ++beats % BEATS_PER_KEEP_ALIVE == 0) {
        context.keepAlive(null);
      }
    }
  }

  private void subtractOwned(Slice image, long count, boolean stays) {
    if (!stays) {
      multiset.add(image, -count);
    }
    count(image, count);
  }

  private void count(Slice image, long count) {
    digest = digest.plus(image, count);
    beat(image);
  }
}
