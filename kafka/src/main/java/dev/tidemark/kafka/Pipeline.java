package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.config.LayoutDigest;
import dev.tidemark.copy.staging.RunStore;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.kafka.common.BrokerCapacity;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.connection.QuotaProbe;
import dev.tidemark.kafka.protocol.connection.SizeLimits;
import dev.tidemark.kafka.protocol.connection.UnknownProperties;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.readback.KafkaOutputReader;
import dev.tidemark.kafka.readback.KafkaProgress;
import dev.tidemark.kafka.readback.KafkaTopicReader;
import dev.tidemark.kafka.readback.SharedReads;
import dev.tidemark.kafka.shard.Checkpoints;
import dev.tidemark.kafka.shard.JournalEnds;
import dev.tidemark.kafka.shard.KafkaJournalWriter;
import dev.tidemark.kafka.shard.KafkaShardLog;
import dev.tidemark.kafka.shard.ShardMirror;
import dev.tidemark.kafka.shard.StoredAppends;
import dev.tidemark.kafka.shard.TrackEnds;
import dev.tidemark.kafka.staging.KafkaRuns;
import dev.tidemark.kafka.staging.KafkaStaging;
import dev.tidemark.kafka.topics.BrokerConfigs;
import dev.tidemark.kafka.topics.CatalogRecovery;
import dev.tidemark.kafka.topics.KafkaCatalog;
import dev.tidemark.kafka.topics.SettingsCheck;
import dev.tidemark.kafka.topics.TableTopicSet;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.kafka.topics.WrittenTopics;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.output.SchemasReader;
import dev.tidemark.output.TopicReader;
import dev.tidemark.recovery.Remains;
import dev.tidemark.source.SourceAdmin.Problem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One process's access to a pipeline's topics. Safe to share between threads. Opening it connects
 * to nothing; clients start when first needed. Failures are {@link PipelineException}s.
 */
public final class Pipeline implements Remains, AutoCloseable {
  private static final int SHARDS_AT_ONCE = 16;

  private final KafkaOptions options;
  private final Clients clients;
  private final Topics topics;

  private final TopicNames names;
  private final CommittedReads reads;
  private final KafkaStaging staging;
  private final KafkaCatalog catalog;
  private final TableTopicSet tables;
  private final KafkaProgress progress;
  private final KafkaTopicReader topicReader;
  private final RunStore runs;
  private final Blobs blobs;
  private final AtomicReference<@Nullable StoredAppends> latestAppends = new AtomicReference<>();

  private Pipeline(KafkaOptions options) {
    this.options = options;
    clients = new Clients(options);
    topics = new Topics(options, clients);
    names = topics.names();
    reads = new CommittedReads(clients.brokerClients(), topics);
    staging = new KafkaStaging(clients.brokerClients(), topics);
    catalog = new KafkaCatalog(clients.brokerClients(), topics);
    tables = new TableTopicSet(clients, topics, catalog);
    progress = new KafkaProgress(clients, topics);
    topicReader = new KafkaTopicReader(reads, topics);
    runs = new KafkaRuns(clients, topics);
    blobs = new Blobs(clients, topics, reads);
  }

  public static Pipeline open(KafkaOptions options) {
    return new Pipeline(options);
  }

  public static Pipeline open(Config config) {
    return open(KafkaOptions.of(config));
  }

  public String name() {
    return options.name();
  }

  /**
   * Creates the topics that belong to no table, and mends those that are less durable than they
   * should be. Nodes may race to do so.
   */
  public void create() {
    topics.createFixed();
    if (!catalog.isLost()) {
      tables.upgrade();
    }
  }

  /** Call it before {@link #create}. It does nothing to a pipeline that has its topics. */
  public void chooseShards(IntSupplier choice) {
    topics.chooseShards(choice);
  }

  /** Whether some broker answers, however Kafka fares as a whole. */
  public boolean isReachable() {
    try (BrokerClient brokerClient = clients.brokerClient("probe")) {
      return !brokerClient.findBrokers().isEmpty();
    } catch (KafkaException e) {
      return false;
    }
  }

  /** Whether {@link #create} has ever finished. */
  public boolean exists() {
    topics.brokers(); // An unreachable Kafka is named as such.
    return topics.exists(names.of(Topic.CATALOG));
  }

  /** Goes by another topic than {@link #exists}, so it holds also while the catalog is gone. */
  public boolean hasStartedTables() {
    return topics.isWritten(Topic.SCHEMAS);
  }

  @Override
  public Map<TableName, Shape> lastShapes() {
    Map<TableName, Shape> latest = new HashMap<>();
    readSchemas(value -> SchemaJson.shape(value).ifPresent(one -> latest.put(one.name(), one)));
    return latest;
  }

  /** Visits the values in the schemas topic, each shard's in order. */
  public void readSchemas(Consumer<Slice> visitor) {
    for (int shard = 0; shard < shards(); shard++) {
      reads.stable(
          names.partition(Topic.SCHEMAS, shard),
          record -> {
            if (ForeignRecords.isOwn(record)) {
              visitor.accept(Slice.of(record.value()));
            }
            return true;
          });
    }
  }

  /** Those that have mergers. It rises when the pipeline grows. */
  @Override
  public int shards() {
    return shardCounts().merged();
  }

  /** As of this process's last look at the catalog. */
  public Shards shardCounts() {
    return topics.shardCounts();
  }

  @Override
  public int preparedShards() {
    return topics.shards();
  }

  public void prepareShards(int shards) {
    topics.prepare(shards, KafkaRuns.partitionsPerShard(names));
  }

  /** A staged chunk is one record. It may exceed this aim by half, and then by one row. */
  public long largestChunkBytes() {
    String staging = topics.names().of(Topic.STAGING);
    int acceptedBytes =
        clients.brokerClients().use(client -> SizeLimits.batchBytes(client, staging));
    return Math.min(topics.messageBytes(), acceptedBytes) / 3;
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  /**
   * Does now what the next new table would wait for. Throws if the catalog turns out to be lost.
   */
  public void compareCatalog() {
    catalog.compareWithOutput();
  }

  /** Puts on record that a node starts with this config, unless the catalog is lost. */
  public void accept(Config config) {
    if (hasCatalog()) {
      catalog.addConfig(LayoutDigest.of(config));
      catalog.addConfig(LayoutDigest.withCopying(config));
    }
  }

  Set<String> acceptedConfigs() {
    return hasCatalog() ? catalog.configs() : Set.of();
  }

  /** Empty unless the catalog is there, is whole, and has one. */
  public Optional<Catalog.Binding> binding() {
    return hasCatalog() ? catalog.binding() : Optional.empty();
  }

  /** Whether the catalog has been deleted or emptied. Creates its topic if that is missing. */
  @Override
  public boolean isCatalogLost() {
    topics.id(names.of(Topic.CATALOG));
    return catalog.isLost();
  }

  @Override
  public boolean hasCatalogGoneBack() {
    return catalog.hasGoneBack();
  }

  @Override
  public boolean hasJournaled(long boot) {
    return new JournalEnds(clients.brokerClients(), topics).hasOneOf(boot);
  }

  @Override
  public boolean mayHaveRestarted() {
    return new JournalEnds(clients.brokerClients(), topics).mayHaveNewLeaders();
  }

  /** Present if the catalog has been deleted or emptied. Changes nothing. */
  public Optional<Problem> catalogLoss() {
    boolean lost = exists() ? catalog.isLost() : hasStartedTables();
    return lost ? Optional.of(KafkaCatalog.LOSS) : Optional.empty();
  }

  @Override
  public void rebuildCatalog(Catalog.Binding binding) {
    CatalogRecovery.restore(topics, catalog, binding, Checkpoints.tables(topics));
  }

  @Override
  public Set<TableName> unendedTables() {
    return CatalogRecovery.unendedTables(topics);
  }

  @Override
  public long describedSeq() {
    return CatalogRecovery.describedSeq(topics);
  }

  @Override
  public boolean lacksLastRecords(LaneProgress lane, long pos) {
    return new TrackEnds(topics, reads)
        .endBelow(Track.of(lane.placement(), lane.lane()), lane.seq(), pos);
  }

  public JournalWriter journalWriter() {
    return new KafkaJournalWriter(clients, topics, latestAppends);
  }

  /** Fences the shard's earlier owners. */
  @Override
  public ShardLog openShard(int shard, String node) {
    return new KafkaShardLog(shard, node, clients, topics, reads, staging, catalog, tables);
  }

  /** Reads the shard as an owner would, and disturbs none. */
  public ShardLog mirrorShard(int shard) {
    return new ShardMirror(shard, clients, topics, reads, staging);
  }

  public StagingWriter stagingWriter() {
    return staging;
  }

  /**
   * Costs nothing until it is asked. The first question, and the first after a long silence, waits
   * until the view holds all that was committed before it.
   */
  @Override
  public ProgressView progress() {
    return progress.caughtUp();
  }

  /**
   * Shows what {@link #progress} holds, or nothing where that would wait. So a planner, which runs
   * on its merger's thread, holds up the copy and not live changes.
   */
  public ProgressView progressSoFar() {
    return progress.soFar();
  }

  TableTopicSet tables() {
    return tables;
  }

  @Override
  public void readoptTopics(List<Placement> placements) {
    Set<TableName> chosen = placements.stream().map(Placement::table).collect(Collectors.toSet());
    tables.readopt(
        Stream.concat(
                placements.stream(),
                eventsTopics().stream().filter(one -> chosen.contains(one.table())))
            .toList());
  }

  /** See {@link TableTopicSet#withoutTheirTopics}. */
  public List<Placement> withoutTheirTopics(List<Placement> placements) {
    return tables.withoutTheirTopics(placements);
  }

  Topics topics() {
    return topics;
  }

  Clients clients() {
    return clients;
  }

  /** Why this process is unfit for work, if it has long been unable to reach a living broker. */
  public Optional<String> unreachedBroker() {
    return clients
        .unreachedBroker()
        .map(broker ->
            "cannot reach broker %d at %s:%d, which the other brokers count as alive"
                .formatted(broker.id(), broker.host(), broker.port()));
  }

  /** Whether the leader of one of these is holding back this Kafka user's writes. */
  boolean isOverQuota(List<TopicPartition> partitions) {
    // A client that a broker has throttled must stay silent for that time, which would stall other
    // users of a shared one. So this question gets a client of its own.
    try (BrokerClient brokerClient = clients.brokerClient("quota")) {
      return QuotaProbe.isExceeded(brokerClient, partitions);
    } catch (KafkaException e) {
      throw PipelineException.of("ask for the quota", e);
    }
  }

  /** Why a topic is growing without bound, if Kafka has lately refused this process a trim. */
  public Optional<String> trimRefusal() {
    return topics.trimRefusal();
  }

  public Blobs blobs() {
    return blobs;
  }

  public RunStore runs() {
    return runs;
  }

  public SchemasReader schemasReader() {
    return topicReader;
  }

  public TopicReader topicReader() {
    return new KafkaTopicReader(reads.skippingDeleted(), topics);
  }

  /** The partitions of the table's topic that belong to no lane, and yet have records. */
  public List<Integer> strayPartitions(Placement table) {
    return topicReader.filledFrom(table.topic(), table.shared() ? shards() : table.lanes());
  }

  /** A new reader, which may keep a copy of the shared topic in this folder. */
  public OutputReader emitted(Path spillDirectory) {
    return new KafkaOutputReader(
        topicReader, () -> new SharedReads(topicReader, spillDirectory, shards()));
  }

  /** Whether an operator has set Kafka to delete old records of the table's topic. */
  public boolean expires(Placement table, boolean compact) {
    return new SettingsCheck(clients, topics).expires(table.topic(), compact && !table.shared());
  }

  public TableTail tail(List<Placement> placements) {
    return new TableTail(reads, topics, progress.caughtUp(), placements);
  }

  public Purge purge() {
    int epoch = binding().map(Catalog.Binding::epoch).orElse(0);
    return new Purge(clients, topics, tables, new OldRecords(topics, reads, epoch), blobs);
  }

  /** A fresh copy of what any client needs to connect. */
  public Map<String, Object> clientProperties() {
    return clients.settings().plain();
  }

  /**
   * Lists the pipeline's topics, and deletes them if {@code remove} is set. A topic with another
   * program's records is left alone.
   */
  public List<String> destroy(boolean remove) {
    Map<String, Boolean> reported = hasCatalog() ? Map.of() : WrittenTopics.of(topics);
    Set<String> all = named();
    all.addAll(reported.keySet());
    Set<String> written =
        reported.keySet().stream().filter(reported::get).collect(Collectors.toSet());
    List<String> own = tables.exclusive(all, written).stream().sorted().toList();
    if (remove) {
      // What names the tables' topics goes after them, so that a second try still finds them.
      String last = names.of(Topic.CATALOG);
      topics.delete(own.stream().filter(topic -> !names.isFixed(topic)).toList());
      topics.delete(
          own.stream().filter(topic -> names.isFixed(topic) && !topic.equals(last)).toList());
      topics.delete(own.stream().filter(last::equals).toList());
    }
    return own;
  }

  public int brokerCount() {
    return topics.brokers().size();
  }

  public BrokerCapacity capacity() {
    return new BrokerConfigs(clients, topics).capacity();
  }

  /**
   * Checks the settings, and whether the topics that these tables have or would get are free.
   * Changes nothing. Throws if Kafka cannot be reached.
   */
  public List<Problem> check(
      List<Placement> included, List<String> eventsTopics, Predicate<TableName> compact) {
    Set<String> kept = named();
    kept.removeAll(names.expiring());
    List<Problem> problems = new ArrayList<>(catalogLoss().stream().toList());
    problems.addAll(UnknownProperties.notes(options));
    List<Placement> placements = placements();
    Set<String> compactable =
        placements.stream()
            .filter(table -> !table.shared() && compact.test(table.table()))
            .map(Placement::topic)
            .collect(Collectors.toSet());
    problems.addAll(
        new SettingsCheck(clients, topics).check(kept, options.topicSettings(), compactable));
    if (catalogLoss().isEmpty()) {
      Map<TableName, String> placed = new HashMap<>();
      placements.forEach(table -> placed.put(table.table(), table.topic()));
      Set<String> needed =
          new HashSet<>(
              List.of(names.of(Topic.PROGRESS), names.of(Topic.SCHEMAS), names.of(Topic.EARLY)));
      included.forEach(table -> needed.add(placed.getOrDefault(table.table(), table.topic())));
      needed.addAll(eventsTopics);
      problems.addAll(tables.check(needed));
    }
    return problems;
  }

  /** Each takes over a second among many brokers, nearly all of it waiting. */
  @Override
  public <T> List<T> withShards(
      int from, int to, String owner, BiFunction<Integer, ShardLog, T> use) {
    return IntStream.range(from, to)
        .boxed()
        .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, shard -> withShard(shard, owner, use)))
        .toList();
  }

  @Override
  public void close() {
    progress.close();
    clients.close();
  }

  /** Every topic that the pipeline has a use for, whether or not it exists. */
  private Set<String> named() {
    Set<String> all = new HashSet<>(names.fixed());
    placements().forEach(table -> all.add(table.topic()));
    eventsTopics().forEach(events -> all.add(events.topic()));
    return all;
  }

  private List<Placement> placements() {
    return hasCatalog()
        ? catalog.history().stream().map(Catalog.Route::placement).toList()
        : List.of();
  }

  private List<Placement> eventsTopics() {
    return hasCatalog() ? catalog.eventsTopics() : List.of();
  }

  private boolean hasCatalog() {
    return exists() && !catalog.isLost();
  }
}
