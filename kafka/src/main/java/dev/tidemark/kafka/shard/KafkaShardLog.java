package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.protocol.send.Committer;
import dev.tidemark.kafka.protocol.send.Elections;
import dev.tidemark.kafka.protocol.send.Intents;
import dev.tidemark.kafka.protocol.send.OldestPair;
import dev.tidemark.kafka.protocol.send.OpenTransaction;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.PendingBatches;
import dev.tidemark.kafka.protocol.send.ProducerFencer;
import dev.tidemark.kafka.protocol.send.RecordsAhead;
import dev.tidemark.kafka.protocol.send.Sender;
import dev.tidemark.kafka.protocol.send.Transactions;
import dev.tidemark.kafka.staging.KafkaStaging;
import dev.tidemark.kafka.staging.KafkaWindowStore;
import dev.tidemark.kafka.staging.Prefetcher;
import dev.tidemark.kafka.topics.TableTopicSet;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Delivery;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Takeover;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.merge.shard.SenderLoad;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.output.SchemaJson;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One owner's hold on a shard: its sender, and readers of its journal and staging. */
public final class KafkaShardLog implements ShardLog {

  private final int shard;
  private final int patienceMillis;
  private final Topics topics;
  private final Catalog catalog;
  private final CommittedReads reads;
  private final BrokerClientPool brokerClients;
  private final Transactions transactions;
  private final Clients clients;
  private final BrokerClient brokerClient;
  private final Elections elections;
  private final OpenTransaction transaction;
  private final Delivery<LooseRecord> delivery;
  private final KafkaOutlet outlet;
  private final KafkaTornLog torn;
  private final Sender sender;
  private final RecordsAhead recordsAhead;
  private final PendingBatches pendingBatches;
  private final Commits commits;
  private final KafkaOutput output;
  private final SchemasWatch schemasWatch;
  private final JournalReader journal;
  private final KafkaStaging store;
  private final Prefetcher staging;
  private final WindowStore windowStore;
  private CheckpointScan recovered = new CheckpointScan(0);
  private @Nullable Offsets salvaged;
  private long journalEndAtTakeover;
  private long schemasStart;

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
    this.catalog = catalog;
    this.topics = topics;
    this.reads = reads;
    brokerClients = clients.brokerClients();
    patienceMillis = clients.settings().transactionTimeoutMillis() / 4;
    this.clients = clients;
    brokerClient = clients.brokerClient(node);
    try {
      String firstId = topics.names().transactionalId(shard);
      if (clients.settings().compacts()) {
        new OldestPair(brokerClient, firstId).establish();
      }
      transactions =
          new Transactions(
              brokerClient,
              firstId,
              clients.settings().transactionTimeoutMillis(),
              new ProducerFencer.Past(
                  this::written,
                  () -> topics.empty(partition(Topic.CHECKPOINTS)),
                  tables::owns,
                  Optional.of(partition(Topic.CHECKPOINTS))));
      journal = new JournalReader(clients, topics, partition(Topic.JOURNAL), this::journalHas);
      var upkeep = new ShardTopics(topics, tables, this::captures);
      elections = new Elections(brokerClient, partition(Topic.CHECKPOINTS));
      var intents = new Intents(brokerClient, this::committedEnd, this::storeIntent);
      transaction = new OpenTransaction(brokerClient, transactions, upkeep, elections, intents);
      outlet = new KafkaOutlet(shard, clients, topics, reads, transaction, this::reports);
      delivery = new Delivery<>(outlet);
      torn = new KafkaTornLog(brokerClient, outlet, partition(Topic.CHECKPOINTS));
      var bookkeeping =
          new Committer.Bookkeeping(
              partition(Topic.CHECKPOINTS),
              partition(Topic.SCHEMAS),
              partition(Topic.PROGRESS),
              this::endOfTurn);
      bookkeeping.all().forEach(transaction::trust);
      sender =
          new Sender(
              "sender-" + shard,
              new Committer(delivery, transaction, bookkeeping, clients.buffers()),
              clients.buffers());
    } catch (RuntimeException e) {
      brokerClient.close();
      throw PipelineException.of("open shard " + shard, e);
    }
    recordsAhead = new RecordsAhead(sender);
    pendingBatches =
        new PendingBatches(
            recordsAhead,
            clients.settings().compression(),
            clients.encoders(),
            clients.buffers()::batchBytes);
    commits = new Commits(shard, topics, pendingBatches, delivery::correct);
    output =
        new KafkaOutput(
            pendingBatches, partition(Topic.EARLY), partition(Topic.SCHEMAS), delivery::discard);
    schemasWatch = new SchemasWatch(topics, partition(Topic.SCHEMAS));
    windowStore = new KafkaWindowStore(shard, clients, topics);
    this.store = store;
    staging =
        new Prefetcher(
            staged -> store.load(shard, staged),
            clients.fetchers(),
            clients.buffers().prefetches(),
            clients.buffers().openChunks());
  }

  @Override
  public Optional<Saved> recover() {
    TopicPartition checkpoints = partition(Topic.CHECKPOINTS);
    topics.id(checkpoints.topic()); // Makes the topic anew if it has been deleted.
    Slice claim = Checkpoints.newClaim();
    PendingBatch claiming = PendingBatch.uncompressed(checkpoints, clients.encoders());
    claiming.add(claim.length(), false, batch -> Checkpoints.writeClaim(batch, claim));
    CheckpointScan claimed = torn.readBelow(transaction.commitAlone(claiming).end());
    claimed.require(claim);
    transactions.requireFenced(claimed.writers());
    recovered = torn.finish(claimed);
    Optional<Checkpoints.Found> found = recovered.found();
    found.ifPresent(checkpoint -> journal.resume(checkpoint.journal()));
    return found.map(Checkpoints.Found::saved);
  }

  @Override
  public void finishCommit() {
    TopicPartition checkpoints = partition(Topic.CHECKPOINTS);
    try {
      if (topics.exists(checkpoints.topic())) {
        CheckpointScan scan = torn.readBelow(topics.extent(checkpoints).end());
        transactions.requireFenced(scan.writers());
        var _ = torn.finish(scan);
      }
    } catch (DamagedDataException e) {
      // A blank start is the remedy for that, so it must not be held up.
    }
  }

  @Override
  public void keepParked(Map<Track, Long> reportedSeqs) {
    salvaged = new ParkedSalvage(topics, reads, reportedSeqs).find(shard);
  }

  @Override
  public Findings takeOver(List<Placement> started) {
    Findings findings = compare(started);
    schemasWatch.requireNoHole(findings.holes());
    return findings;
  }

  private Findings compare(List<Placement> started) {
    CheckpointScan checkpoints = recovered;
    recovered = new CheckpointScan(0);
    Optional<Checkpoints.Found> last = checkpoints.found();
    try {
      var partitions =
          new KafkaPartitions(
              new KafkaPartitionReader(elections, topics),
              outlet,
              torn,
              checkpoints,
              transactions,
              recordsAhead,
              tablesByPartition(started),
              offsets -> placeAgain(last.orElseThrow(), offsets));
      Findings findings =
          new Takeover(partitions, delivery)
              .run(last.map(Checkpoints.Found::offsets).orElse(salvaged));
      journalEndAtTakeover = findings.journalEnd();
      TopicPartition schemas = partition(Topic.SCHEMAS);
      Topics.Extent held =
          topics.exists(schemas.topic()) ? topics.extent(schemas) : new Topics.Extent(0, 0);
      schemasStart = held.start();
      output.countSchemasFrom(held.end());
      return findings;
    } catch (RuntimeException e) {
      throw PipelineException.of("take over shard " + shard, e);
    }
  }

  private Map<TopicPartition, Set<String>> tablesByPartition(List<Placement> started) {
    Map<TopicPartition, Set<String>> names = new HashMap<>();
    partitions(placed(), Topic.EARLY).forEach(at -> names.put(at, new HashSet<>()));
    for (Placement table : started) {
      partitions(List.of(table))
          .forEach(
              at -> names.computeIfAbsent(at, _ -> new HashSet<>()).add(table.table().toString()));
    }
    return names;
  }

  private long committedEnd(TopicPartition partition) {
    return delivery.committedEnd(Destinations.of(partition));
  }

  private void storeIntent(Set<TopicPartition> partitions) {
    TopicPartition checkpoints = partition(Topic.CHECKPOINTS);
    brokerClients.append(
        checkpoints, Checkpoints.intent(partitions), () -> topics.id(checkpoints.topic()));
  }

  private PendingBatch newCheckpoint() {
    return new PendingBatch(
        partition(Topic.CHECKPOINTS), clients.settings().compression(), clients.encoders());
  }

  private PendingBatch endOfTurn(Offsets offsets, Manifest manifest) {
    commits.outputStored();
    return end(newCheckpoint(), offsets, manifest);
  }

  private PendingBatch placeAgain(Checkpoints.Found last, Offsets offsets) {
    PendingBatch checkpoint = newCheckpoint();
    byte[] place = last.saved().place().toArray();
    checkpoint.add(
        place.length, true, batch -> Checkpoints.writePlace(batch, last.placeJournal(), place));
    return end(checkpoint, offsets, transaction.manifest(Map.of(), /* finishes= */ false));
  }

  private static PendingBatch end(PendingBatch checkpoint, Offsets offsets, Manifest manifest) {
    checkpoint.add(
        128 + 48L * (offsets.next().size() + manifest.parts().size()),
        true,
        batch -> Checkpoints.writeEnd(batch, offsets, manifest));
    return checkpoint;
  }

  /** Sends the output so far into the open transaction. */
  public void flush() {
    pendingBatches.flush();
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    return reports().or(() -> hasRun() ? Optional.of(ShardProgress.none(shard)) : Optional.empty());
  }

  private Optional<ShardProgress> reports() {
    LatestProgress latest = new LatestProgress();
    readOwn(Topic.PROGRESS, value -> latest.add(ProgressJson.decode(value)));
    return latest.shard(shard);
  }

  @Override
  public List<Lane> forgotten() {
    Map<Placement.Slot, Lane> found = new LinkedHashMap<>();
    readOwn(
        Topic.SCHEMAS,
        value ->
            SchemaJson.ended(Slice.of(value))
                .ifPresent(lane -> found.put(lane.capture().placement().slot(lane.index()), lane)));
    return List.copyOf(found.values());
  }

  private void readOwn(Topic topic, Consumer<byte[]> values) {
    reads.all(
        partition(topic),
        record -> {
          if (ForeignRecords.isOwn(record)) {
            values.accept(record.value());
          }
        });
  }

  private boolean journalHas(long offset) {
    TopicPartition partition = partition(Topic.JOURNAL);
    return topics.fromLeader(
        partition,
        fetches ->
            offset == fetches.end(partition) || !fetches.from(partition, offset, 1).isEmpty());
  }

  private boolean hasRun() {
    return Stream.of(Topic.CHECKPOINTS, Topic.JOURNAL)
            .anyMatch(trimmed -> topics.extent(partition(trimmed)).start() > 0)
        || reads.first(partition(Topic.SCHEMAS), 0, ForeignRecords::isOwn).isPresent();
  }

  @Override
  public void seek(long offset) {
    journal.seek(offset);
  }

  @Override
  public List<Journaled> poll(int waitMillis) {
    sender.check();
    schemasWatch.step();
    requireRecordsAheadToCome();
    staging.dropUnused();
    store.keepChunksFor(shard);
    return journal.poll(waitMillis);
  }

  private void requireRecordsAheadToCome() {
    if (!recordsAhead.unmatched().isEmpty()
        && (recordsAhead.differ() || journal.hasReached(journalEndAtTakeover))) {
      flush();
      if (!recordsAhead.unmatched().isEmpty()) {
        throw JournalLostException.ofOlderCheckpoints(
            recordsAhead.unmatched().stream().map(TopicPartition::topic).toList());
      }
    }
  }

  @Override
  public void checkOwner() {
    if (!brokerClients.use(transactions::isCurrent)) {
      throw new PipelineException("another node has taken shard " + shard);
    }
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
    output.requireComplete();
    Extent schemas = schemas();
    commits.afterNext(() -> schemasWatch.committed(schemas));
    commits.commit(journal.journal(), place, state, progress, output.schemaCount());
    if (delivery.isPutOff()) {
      giveParkedRecordsATurn();
    }
  }

  /**
   * The sender may wait for the lock only while the merger, which waits for it, does not hold that.
   */
  private void giveParkedRecordsATurn() {
    LargeRowLock.release();
    sender.interposeAndWait(() ->
        LargeRowLock.step(() -> {
          LargeRowLock.acquire();
          delivery.begin();
          return delivery;
        }));
  }

  @Override
  public boolean takesPartialStates(int wholeBytes) {
    return wholeBytes >= Checkpoints.PARTIAL_FROM_BYTES;
  }

  @Override
  public Set<String> parkedTables() {
    return delivery.parkedTables();
  }

  @Override
  public Extent schemas() {
    return new Extent(schemasStart, output.schemaCount().offset() + output.schemaCount().records());
  }

  @Override
  public void requireSchemas(Extent committed) {
    schemasWatch.require(committed);
  }

  @Override
  public long storedPos() {
    return output.storedPos();
  }

  @Override
  public SenderLoad senderLoad() {
    return new SenderLoad(commits.usualMillis(), sender.isFilling());
  }

  @Override
  public void afterNextCommit(Runnable action) {
    commits.afterNext(action);
  }

  @Override
  public void commitPart(byte[] place) {
    commits.commit(journal.journal(), place, null, null, output.schemaCount());
  }

  @Override
  public int commitGapMillis() {
    return pendingBatches.commitGapMillis();
  }

  @Override
  public long lastCommitMillis() {
    return sender.lastCommitMillis();
  }

  @Override
  public int patienceMillis() {
    return patienceMillis;
  }

  @Override
  public void trim(long journalOffset, Map<Integer, Long> stagingOffsets) {
    // A new relay compares the source with the journal's last batch, so one more batch is kept.
    commits.trimAfterNext(journal.trimPoint(journalOffset - 1), stagingOffsets);
  }

  @Override
  public void close() {
    sender.close();
    staging.close();
    journal.close();
  }

  /** Every partition that an owner of this shard can have written to. */
  private Set<TopicPartition> written() {
    return partitions(
        placed(), Topic.CHECKPOINTS, Topic.PROGRESS, Topic.SCHEMAS, Topic.EARLY, Topic.PARKED);
  }

  private List<Placement> placed() {
    return catalog.topics();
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
      for (int lane : placement.lanesIn(shard)) {
        partitions.add(new TopicPartition(placement.topic(), placement.partition(lane)));
      }
    }
    return partitions;
  }

  private List<Capture> captures() {
    return output.captures();
  }

  private TopicPartition partition(Topic topic) {
    return topics.names().partition(topic, shard);
  }
}
