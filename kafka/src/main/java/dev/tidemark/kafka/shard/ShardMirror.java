package dev.tidemark.kafka.shard;

import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.protocol.send.DiscardingSender;
import dev.tidemark.kafka.protocol.send.PendingBatches;
import dev.tidemark.kafka.staging.KafkaStaging;
import dev.tidemark.kafka.staging.KafkaWindowStore;
import dev.tidemark.kafka.staging.Prefetcher;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.output.Output;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A shard that another owns, for rehearsing a takeover. It has no sender, so it cannot fence, emit,
 * commit or trim. It throws wherever an owner would have to answer a loss.
 */
public final class ShardMirror implements ShardLog {
  private final TopicPartition checkpoints;
  private final Supplier<Optional<Saved>> saved;
  private final Commits commits;
  private final KafkaOutput output;
  private final Prefetcher staging;
  private final WindowStore windowStore;
  private final JournalReader journal;
  private long batchesRead;

  public ShardMirror(
      int shard, Clients clients, Topics topics, CommittedReads reads, KafkaStaging store) {
    this(
        shard,
        clients,
        topics,
        store,
        () ->
            Checkpoints.read(reads, topics.names().partition(Topic.CHECKPOINTS, shard))
                .map(Checkpoints.Found::saved),
        new DiscardingSender());
  }

  /** Goes on from this state, and gives its output and commits to this outlet. */
  public ShardMirror(
      int shard,
      Clients clients,
      Topics topics,
      KafkaStaging store,
      Supplier<Optional<Saved>> saved,
      PendingBatches.Outlet outlet) {
    this.saved = saved;
    TopicNames names = topics.names();
    checkpoints = names.partition(Topic.CHECKPOINTS, shard);
    PendingBatches pendingBatches =
        new PendingBatches(
            outlet, clients.settings().compression(), Runnable::run, clients.buffers()::batchBytes);
    commits = new Commits(shard, topics, pendingBatches, report -> report);
    output =
        new KafkaOutput(
            pendingBatches,
            names.partition(Topic.EARLY, shard),
            names.partition(Topic.SCHEMAS, shard),
            _ -> {});
    windowStore =
        new KafkaWindowStore(shard, clients, topics) {
          @Override
          public OptionalLong append(byte[] block) {
            return OptionalLong.empty();
          }
        };
    staging =
        new Prefetcher(
            staged -> store.load(shard, staged),
            clients.fetchers(),
            clients.buffers().prefetches(),
            clients.buffers().openChunks());
    journal = new JournalReader(clients, topics, names.partition(Topic.JOURNAL, shard), _ -> false);
  }

  @Override
  public Optional<Saved> recover() {
    return saved.get();
  }

  public long batchesRead() {
    return batchesRead;
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    throw notOwned();
  }

  @Override
  public void seek(long offset) {
    journal.seek(offset);
  }

  @Override
  public List<Journaled> poll(int waitMillis) {
    List<Journaled> batches = journal.poll(waitMillis);
    batchesRead += batches.size();
    return batches;
  }

  @Override
  public void checkOwner() {
    throw notOwned();
  }

  @Override
  public StagingReader staging() {
    return staging;
  }

  @Override
  public WindowStore windowStore() {
    return windowStore;
  }

  @Override
  public Output output() {
    return output;
  }

  @Override
  public void commit(byte[] place, byte @Nullable [] state, @Nullable ShardProgress progress) {
    commits.commit(journal.journal(), place, state, progress, output.schemaCount());
  }

  @Override
  public void commitPart(byte[] place) {}

  @Override
  public int commitGapMillis() {
    return 0;
  }

  @Override
  public int patienceMillis() {
    return Integer.MAX_VALUE;
  }

  @Override
  public void trim(long journalOffset, Map<Integer, Long> stagingOffsets) {}

  @Override
  public void close() {
    staging.close();
    journal.close();
  }

  private PipelineException notOwned() {
    return new PipelineException(
        "the replay of shard " + checkpoints.partition() + " does not lead to its last commit");
  }
}
