package dev.tidemark.kafka.shard;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.journal.Catalog;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.kafka.connection.Clients;
import dev.tidemark.kafka.connection.Link;
import dev.tidemark.kafka.connection.Links;
import dev.tidemark.kafka.readback.CommittedReads;
import dev.tidemark.kafka.readback.KafkaTopicReader;
import dev.tidemark.kafka.send.Drafts;
import dev.tidemark.kafka.send.Fence;
import dev.tidemark.kafka.send.Sender;
import dev.tidemark.kafka.send.Transactions;
import dev.tidemark.kafka.staging.KafkaStaging;
import dev.tidemark.kafka.staging.Prefetcher;
import dev.tidemark.kafka.topics.TableTopicSet;
import dev.tidemark.kafka.topics.Topic;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.output.Output;
import dev.tidemark.output.TopicReader.Stored;
import dev.tidemark.progress.LatestProgress;
import dev.tidemark.progress.ProgressJson;
import dev.tidemark.progress.ShardProgress;
import dev.tidemark.shard.ShardLog;
import dev.tidemark.staging.StagingReader;
import dev.tidemark.table.Placement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One owner's hold on a shard: a transactional sender, and readers of its journal and staging. */
public final class KafkaShardLog implements ShardLog {

  private final int shard;
  private final int patienceMillis;
  private final Topics topics;
  private final TableTopicSet tables;
  private final CommittedReads reads;
  private final Links links;
  private final Transactions transactions;
  private final Sender sender;
  private final Drafts drafts;
  private final Commits commits;
  private final KafkaOutput output;
  private final JournalReader journal;
  private final Prefetcher staging;

  public KafkaShardLog(
      int shard,
      String node,
      Clients clients,
      Topics topics,
      CommittedReads reads,
      KafkaStaging store,
      Catalog catalog,
      TableTopicSet tables) {
    this.shard = shard;
    this.tables = tables;
    this.topics = topics;
    this.reads = reads;
    links = clients.links();
    patienceMillis = clients.settings().transactionTimeoutMillis() / 4;
    Link link = clients.link(node);
    try {
      transactions =
          new Transactions(
              link,
              topics.names().transactionalId(shard),
              clients.settings().transactionTimeoutMillis(),
              new Fence.Past(
                  () -> written(catalog), () -> topics.empty(partition(Topic.CHECKPOINTS))));
      journal = new JournalReader(clients, topics, partition(Topic.JOURNAL), this::journalHas);
      sender =
          new Sender(
              "sender-" + shard,
              link,
              clients.links(),
              transactions,
              this::recreateTopics,
              clients.buffers());
    } catch (RuntimeException e) {
      link.close();
      throw PipelineException.of("open shard " + shard, e);
    }
    drafts =
        new Drafts(
            sender,
            clients.settings().compression(),
            clients.encoders(),
            clients.buffers().batchBytes());
    commits = new Commits(shard, topics, drafts);
    output = new KafkaOutput(drafts, partition(Topic.EARLY), partition(Topic.SCHEMAS));
    staging =
        new Prefetcher(
            staged -> store.load(shard, staged),
            clients.fetchers(),
            clients.buffers().prefetches());
  }

  @Override
  public Optional<Saved> recover() {
    TopicPartition checkpoints = partition(Topic.CHECKPOINTS);
    topics.id(checkpoints.topic()); // Makes the topic anew if it has been deleted.
    Optional<Checkpoints.Found> found = Checkpoints.read(reads, checkpoints);
    found.ifPresent(checkpoint -> journal.resume(checkpoint.journal()));
    return found.map(Checkpoints.Found::saved);
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    LatestProgress latest = new LatestProgress();
    reads.committed(
        partition(Topic.PROGRESS),
        0,
        record -> {
          latest.add(ProgressJson.decode(record.value()));
          return true;
        });
    return latest
        .shard(shard)
        .or(() -> hasRun() ? Optional.of(ShardProgress.none(shard)) : Optional.empty());
  }

  @Override
  public void scanJournal(Consumer<Slice> batches) {
    topics.readAll(Topic.JOURNAL, shard, batches);
  }

  @Override
  public List<LastRecord> lastRecords(List<Placement> tables) {
    KafkaTopicReader reader = new KafkaTopicReader(reads, topics);
    TopicPartition early = partition(Topic.EARLY);
    List<LastRecord> found = new ArrayList<>();
    for (TopicPartition partition : partitions(tables, Topic.EARLY)) {
      reader
          .last(partition)
          .ifPresent(last -> {
            String table = requireNonNull(last.table()).text();
            found.add(new LastRecord(table, partition.equals(early), last.lastSeq(), last.pos()));
          });
    }
    return found;
  }

  private boolean journalHas(long offset) {
    TopicPartition partition = partition(Topic.JOURNAL);
    return topics.fromLeader(
        partition,
        fetches ->
            offset == fetches.end(partition) || !fetches.from(partition, offset, 1).isEmpty());
  }

  private boolean hasRun() {
    AtomicBoolean found =
        new AtomicBoolean(topics.extent(partition(Topic.CHECKPOINTS)).start() > 0);
    reads.committed(partition(Topic.SCHEMAS), 0, _ -> found.compareAndSet(false, true));
    return found.get();
  }

  @Override
  public void seek(long offset) {
    journal.seek(offset);
  }

  @Override
  public List<Stored> poll(int waitMillis) {
    sender.check();
    staging.dropUnclaimed();
    return journal.poll(waitMillis);
  }

  @Override
  public void checkOwner() {
    if (!links.use(transactions::isCurrent)) {
      throw new PipelineException("another node has taken shard " + shard);
    }
  }

  @Override
  public StagingReader staging() {
    return staging;
  }

  @Override
  public Output output() {
    return output;
  }

  @Override
  public void commit(byte[] place, byte @Nullable [] state, @Nullable ShardProgress progress) {
    output.requireComplete();
    commits.commit(journal.journal(), place, state, progress);
  }

  @Override
  public void commitPart(byte[] place, byte @Nullable [] state) {
    commits.commit(journal.journal(), place, state, null);
  }

  @Override
  public int commitGapMillis() {
    return drafts.commitGapMillis();
  }

  @Override
  public int patienceMillis() {
    return patienceMillis;
  }

  @Override
  public void trim(long journalOffset, long stagingOffset) {
    // One more batch stays, as a relay starts from the last one.
    commits.trimAfterNext(journal.trimPoint(journalOffset - 1), stagingOffset);
  }

  @Override
  public void close() {
    sender.close();
    staging.close();
    journal.close();
  }

  /** Every partition that an owner of this shard can have written to. */
  private Set<TopicPartition> written(Catalog catalog) {
    List<Placement> tables = catalog.routes().stream().map(Catalog.Route::placement).toList();
    return partitions(tables, Topic.CHECKPOINTS, Topic.PROGRESS, Topic.SCHEMAS, Topic.EARLY);
  }

  /**
   * This shard's, in the topics of those of the tables that it has a lane of, and in the others.
   */
  private Set<TopicPartition> partitions(List<Placement> tables, Topic... fixed) {
    Set<TopicPartition> partitions = new HashSet<>();
    for (Topic topic : fixed) {
      partitions.add(partition(topic));
    }
    for (Placement placement : tables) {
      int lane = placement.shards().indexOf(shard);
      if (lane >= 0) {
        partitions.add(new TopicPartition(placement.topic(), placement.partition(lane)));
      }
    }
    return partitions;
  }

  private void recreateTopics() {
    topics.createFixed();
    tables.recreate(output.placements());
  }

  private TopicPartition partition(Topic topic) {
    return topics.names().partition(topic, shard);
  }
}
