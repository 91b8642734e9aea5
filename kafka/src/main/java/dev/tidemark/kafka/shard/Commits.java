package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.PendingBatches;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.shard.PartialStates;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Ends a shard's transactions with their checkpoint and report, and then deletes what they have
 * made needless.
 */
final class Commits {
  private static final long NONE = -1;

  private final int shard;

  private final Topics topics;
  private final PendingBatches pendingBatches;
  private final UnaryOperator<ShardProgress> correct;
  private final CommitTimer timer = new CommitTimer();
  private Map<TopicPartition, Long> trims = Map.of();
  private final List<Runnable> actions = new ArrayList<>();

  // Only the sender's thread uses these. They are read just after a commit, when all that has been
  // stored is committed.
  private long stateOffset = NONE;
  private long fullReportOffset = NONE;
  private long earlierFullReportOffset = NONE;

  /** {@code correct} is given each report once the output before it is stored or parked. */
  Commits(
      int shard,
      Topics topics,
      PendingBatches pendingBatches,
      UnaryOperator<ShardProgress> correct) {
    this.correct = correct;
    this.shard = shard;

    this.topics = topics;
    this.pendingBatches = pendingBatches;
  }

  void commit(
      Uuid journalId,
      byte[] place,
      byte @Nullable [] state,
      @Nullable ShardProgress progress,
      ProgressJson.Schemas schemas) {
    TopicPartition checkpoints = partition(Topic.CHECKPOINTS);
    if (state != null) {
      boolean isWhole = !PartialStates.isPartial(Slice.of(state));
      pendingBatches
          .add(
              checkpoints,
              state.length,
              true,
              batch -> Checkpoints.writeState(batch, journalId, state))
          .whenStored(offset -> stateOffset = isWhole ? offset : stateOffset);
    }
    pendingBatches.add(
        checkpoints,
        place.length + 64L,
        true,
        batch -> Checkpoints.writePlace(batch, journalId, place));
    if (progress != null) {
      report(progress, schemas);
    }
    Map<TopicPartition, Long> due = trims;
    trims = Map.of();
    List<Runnable> dueActions = List.copyOf(actions);
    actions.clear();
    pendingBatches.commit(() -> {
      timer.committed(System.nanoTime());
      dueActions.forEach(Runnable::run);
      trimNow(due);
    });
  }

  /** Call when all of a commit's output is stored. */
  void outputStored() {
    timer.stored(System.nanoTime());
  }

  /** As {@link CommitTimer#usualMillis}. */
  long usualMillis() {
    return timer.usualMillis();
  }

  void afterNext(Runnable action) {
    actions.add(action);
  }

  private void report(ShardProgress progress, ProgressJson.Schemas schemas) {
    PendingBatch pendingBatch =
        pendingBatches.add(
            partition(Topic.PROGRESS),
            128 + 448L * progress.lanes().size(),
            true,
            batch -> {
              batch.header(Headers.POS, progress.pos());
              batch.add(
                  null,
                  Slice.of(
                      ProgressJson.encode(
                          correct.apply(progress), topics.shardCounts().merged(), schemas)));
            });
    pendingBatch.defer();
    if (progress.full()) {
      pendingBatch.whenStored(offset -> {
        earlierFullReportOffset = fullReportOffset;
        fullReportOffset = offset;
      });
    }
  }

  void trimAfterNext(long journalOffset, Map<Integer, Long> stagingOffsets) {
    trims = new HashMap<>(Map.of(partition(Topic.JOURNAL), journalOffset));
    stagingOffsets.forEach((number, offset) ->
        trims.put(
            number == Staged.OWN_PARTITION
                ? partition(Topic.STAGING)
                : new TopicPartition(topics.names().chunks(), number),
            offset));
  }

  private void trimNow(Map<TopicPartition, Long> due) {
    if (!due.isEmpty()) {
      Map<TopicPartition, Long> below = new HashMap<>(due);
      below.put(partition(Topic.CHECKPOINTS), stateOffset);
      below.put(partition(Topic.PROGRESS), earlierFullReportOffset);
      topics.trim(below);
    }
  }

  private TopicPartition partition(Topic topic) {
    return topics.names().partition(topic, shard);
  }
}
