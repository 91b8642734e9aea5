package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.failure.Polling;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.protocol.connection.RequiredRequests;
import dev.tidemark.kafka.protocol.connection.TopicMetadata;
import dev.tidemark.kafka.protocol.connection.Trimmer;
import dev.tidemark.kafka.topics.TopicPlans.Layout;
import dev.tidemark.kafka.topics.TopicPolicy.Wish;
import dev.tidemark.model.table.Placement;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.DeleteTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Makes, finds, trims and deletes a pipeline's topics. Safe to share between threads. */
public final class Topics {
  private static final Logger LOG = LoggerFactory.getLogger(Topics.class);

  private static final Duration CHOICE_PATIENCE = Duration.ofSeconds(15);
  private static final Duration CHOICE_NAP = Duration.ofMillis(100);

  /** The offsets that a partition holds, open transactions included. */
  public record Extent(long start, long end) {}

  private final KafkaOptions options;
  private final Clients clients;
  private final TopicNames names;
  private final Trimmer trimmer;
  private final TopicPlans plans;
  private final AtomicInteger grownShards = new AtomicInteger();
  private final BrokerShortage shortage = new BrokerShortage(System::nanoTime);

  /** How to make each topic that holds no table, and its id when it was last found to be right. */
  private final Map<String, Runnable> makers = new ConcurrentHashMap<>();

  private final Map<String, Uuid> ids = new ConcurrentHashMap<>();
  private volatile @Nullable Layout knownLayout;
  private volatile @Nullable Shards recordedShards;

  /** Zero until Kafka has been asked. */
  private volatile int possibleReplicas;

  private volatile boolean hasAnswered;

  public Topics(KafkaOptions options, Clients clients) {
    this.options = options;
    this.clients = clients;
    names = new TopicNames(options.name());
    trimmer = new Trimmer(clients.brokerClients());
    TopicPolicy policy = new TopicPolicy(clients, names.internal("trial"));
    plans = new TopicPlans(options, names, policy, new Compaction(), this::maker);
    Runnable fixed = this::createFixed;
    Arrays.stream(Topic.values()).forEach(topic -> makers.put(names.of(topic), fixed));
  }

  public TopicNames names() {
    return names;
  }

  /** How many the topics have partitions for. The configured number, until the pipeline exists. */
  public int shards() {
    return Math.max(findLayout().map(Layout::shards).orElse(options.shards()), grownShards.get());
  }

  /** As of this process's last look at the catalog. */
  public Shards shardCounts() {
    Shards recorded = recordedShards;
    return recorded == null ? Shards.of(shards()) : recorded;
  }

  void note(@Nullable Shards recorded) {
    if (recorded != null) {
      grownShards.accumulateAndGet(recorded.journaled(), Math::max);
    }
    recordedShards = recorded;
  }

  /** Adds partitions for so many shards. The topic that tells their number comes last. */
  public void prepare(int shards, Map<String, Integer> othersPerShard) {
    Layout wider = new Layout(shards, replicas());
    Map<String, Integer> others = new HashMap<>(othersPerShard);
    others.replaceAll((_, each) -> each * shards);
    new TopicAdopter(clients, this).extend(others);
    ensure(
        Arrays.stream(Topic.values())
            .filter(topic -> topic != Topic.CHECKPOINTS)
            .map(topic -> plans.fixed(topic, wider))
            .toList());
    ensure(List.of(plans.fixed(Topic.CHECKPOINTS, wider)));
    grownShards.accumulateAndGet(shards, Math::max);
  }

  /** True also of a topic that is denied, as it may exist. */
  public boolean exists(String topic) {
    return clients.brokerClients().use(brokerClient -> TopicMetadata.exists(brokerClient, topic));
  }

  /** Zero if there is no such topic. */
  public int partitions(String topic) {
    TopicDescription found = maker().describe(List.of(topic)).get(topic);
    return found == null ? 0 : found.partitions().size();
  }

  /**
   * Gives a pipeline that has no topics yet the shards that {@code choice} names. Of the nodes that
   * start together, only the one that creates the first topic makes that choice, and the others
   * wait for it. If they wait in vain, the pipeline begins with the config's number.
   */
  public void chooseShards(IntSupplier choice) {
    if (findLayout().isPresent()) {
      return;
    }
    requireRequests();
    NewTopic first = plans.fixed(Topic.RECEIPTS, new Layout(1, replicas()));
    TopicMaker.Outcome outcome = maker().create(List.of(first));
    if (!outcome.created().isEmpty()) {
      createLayout(choice.getAsInt());
    } else if (!outcome.existing().isEmpty() && !exists(names.of(Topic.CATALOG))) {
      var _ = Polling.until(CHOICE_PATIENCE, CHOICE_NAP, () -> findLayout().isPresent());
    }
  }

  public void createFixed() {
    requireRequests();
    Layout layout = layout();
    ensure(Arrays.stream(Topic.values()).map(topic -> plans.fixed(topic, layout)).toList());
  }

  /** Throws if Kafka lacks a request that a node needs, as little else can be checked then. */
  public void requireRequests() {
    brokers(); // An unreachable Kafka is named as such.
    clients
        .brokerClients()
        .use(RequiredRequests::shortfall)
        .ifPresent(reason -> {
          throw new PipelineException(reason);
        });
  }

  public void create(String name, int partitions, Map<String, String> settings) {
    NewTopic topic =
        plans.topic(name, partitions, Wish.of(layout().replicas(), settings, Map.of()));
    ensure(List.of(topic));
    makers.put(name, () -> create(name, partitions, settings));
  }

  public void createBlobs() {
    ensure(List.of(plans.topic(names.blobs(), 1, plans.blobs(layout().replicas()))));
    makers.put(names.blobs(), this::createBlobs);
  }

  /** Whether more brokers run than a partition has replicas, so that a write can avoid one. */
  public boolean hasBrokersToChooseFrom() {
    return brokers().size() > TopicSettings.REPLICAS;
  }

  /**
   * Makes a topic with so many partitions for each shard, on other brokers than the shard's staging
   * if it can.
   */
  public void createBesideStaging(String name, int perShard, Map<String, String> settings) {
    List<Node> brokers = List.copyOf(brokers());
    String staging = names.of(Topic.STAGING);
    var own = clients.brokerClients().use(client -> TopicMetadata.replicas(client, staging));
    if (brokers.size() >= TopicSettings.REPLICAS && !own.isEmpty() && !exists(name)) {
      var replicas =
          StagingPlacement.choose(
              List.copyOf(new TreeMap<>(own).values()), perShard, brokers, new Random());
      var configs = plans.topic(name, 1, Wish.of(replicas(), settings, Map.of())).configs();
      // Some hosted Kafkas let no client choose brokers. The topic is then asked for as usual.
      var _ = maker().create(List.of(new NewTopic(name, replicas).configs(configs)));
    }
    create(name, shards() * perShard, settings);
  }

  /** Mends the topics that hold no table, if one was made anew or more brokers have come. */
  public void review() {
    int running = Math.min(TopicSettings.REPLICAS, brokers().size());
    possibleReplicas = Math.max(layout().replicas(), running);
    maker().visible(names.fixed()).values().stream()
        .filter(
            topic -> Replicas.of(topic) < running || !topic.topicId().equals(ids.get(topic.name())))
        .map(topic -> makers.get(topic.name()))
        .filter(Objects::nonNull)
        .distinct()
        .forEach(Runnable::run);
  }

  /**
   * Whether any of these has too few replicas, or is not the one that was made or mended last, as
   * when a broker has made it by itself.
   */
  public boolean areUnvetted(Set<String> topics, Supplier<Map<String, Uuid>> ofTables) {
    Map<String, Uuid> vetted = new HashMap<>(ids);
    if (!vetted.keySet().containsAll(topics)) {
      vetted.putAll(ofTables.get());
    }
    return maker().visible(topics).values().stream()
        .anyMatch(
            one -> Replicas.of(one) < replicas() || !one.topicId().equals(vetted.get(one.name())));
  }

  /** Makes a topic that this process has created before again, if it has been deleted. */
  public void restore(String name) {
    if (!exists(name)) {
      requireNonNull(makers.get(name)).run();
    }
  }

  public Compaction compaction() {
    return plans.compaction();
  }

  List<NewTopic> wantedFor(List<Placement> placements) {
    return plans.ofTables(placements, layout());
  }

  private void ensure(List<NewTopic> wanted) {
    ids.putAll(new OwnTopics(clients, this).ensure(wanted));
  }

  /** The id of a fixed topic, which is created anew if it has been deleted. */
  public Uuid id(String topic) {
    int partitions = topic.equals(names.of(Topic.CATALOG)) ? 1 : shards();
    Optional<Uuid> found =
        clients.brokerClients().use(client -> TopicMetadata.id(client, topic, partitions));
    Uuid id =
        found.orElseGet(() -> {
          createFixed();
          return requireNonNull(maker().awaitAll(List.of(topic), _ -> true).get(topic)).topicId();
        });
    if (id.equals(Uuid.ZERO_UUID)) {
      throw new PipelineException(
          "Kafka tells no id for the topic %s, so lost records would go unnoticed; use Apache Kafka 3.0 or later, with inter.broker.protocol.version unset"
              .formatted(topic));
    }
    return id;
  }

  /** Whether a broker knows no such topic, or another one. False if none answers. */
  public CompletableFuture<Boolean> mayDiffer(String topic, Uuid id) {
    return requireNonNull(
            clients.lookups().describeTopics(List.of(topic)).topicNameValues().get(topic))
        .toCompletionStage()
        .handle((found, failure) ->
            found != null
                ? !found.topicId().equals(id)
                : failure instanceof UnknownTopicOrPartitionException)
        .toCompletableFuture();
  }

  public Extent extent(TopicPartition partition) {
    return fromLeader(
        partition, fetches -> new Extent(fetches.start(partition), fetches.end(partition)));
  }

  /**
   * Reads from the partition's true leader, as one that has been deposed would make the latest
   * records seem lost. A missing topic is an error.
   */
  public <T> T fromLeader(TopicPartition partition, Function<Fetches, T> read) {
    return clients
        .brokerClients()
        .use(brokerClient -> {
          brokerClient.confirmLeaders(List.of(partition));
          return read.apply(new Fetches(brokerClient, failsAsMissing(partition)));
        });
  }

  static Runnable failsAsMissing(TopicPartition partition) {
    return () -> {
      throw new PipelineException("the topic " + partition.topic() + " does not exist");
    };
  }

  /** Gives the value of each record of a fixed topic's partition, whether committed or not. */
  public void readAll(Topic topic, int shard, Consumer<Slice> sink) {
    read(topic, shard, record -> sink.accept(record.value()), false);
  }

  /** As {@link #readAll} for every shard. It passes over what Kafka or the sink finds damaged. */
  public void readIntact(Topic topic, Consumer<Fetches.Fetched> sink) {
    for (int shard = 0; shard < shards(); shard++) {
      readIntact(topic, shard, sink);
    }
  }

  void readIntact(Topic topic, int shard, Consumer<Fetches.Fetched> sink) {
    Consumer<Fetches.Fetched> ifIntact =
        record -> {
          try {
            sink.accept(record);
          } catch (DamagedDataException | JacksonException damaged) {
            LOG.debug("A damaged record of {} was passed over", names.of(topic), damaged);
          }
        };
    read(topic, shard, ifIntact, true);
  }

  private void read(
      Topic topic, int shard, Consumer<Fetches.Fetched> sink, boolean passesOverDamage) {
    TopicPartition partition = names.partition(topic, shard);
    id(partition.topic());
    Consumer<Fetches.Fetched> own =
        record -> {
          // In a public topic, a record without that header is another program's.
          if (record.hasPos() || (topic != Topic.PROGRESS && topic != Topic.SCHEMAS)) {
            sink.accept(record);
          }
        };
    fromLeader(
        partition,
        fetches -> {
          fetches.all(partition, passesOverDamage, own);
          return partition;
        });
  }

  /** Whether any partition of a fixed topic has ever held a record. */
  public boolean isWritten(Topic topic) {
    return !new ForeignTopicCheck(clients)
        .written(maker().describe(List.of(names.of(topic))).values())
        .isEmpty();
  }

  /** Does not wait: what a failed trim leaves, the next one takes. */
  public void trim(Map<TopicPartition, Long> below) {
    trimmer.trim(below);
  }

  /** Why a topic is growing without bound, if Kafka has lately refused to trim one. */
  public Optional<String> trimRefusal() {
    return trimmer.refusal();
  }

  /** Deletes all records, and waits until that is done. */
  public void empty(TopicPartition partition) {
    var everything = Map.of(partition, RecordsToDelete.beforeOffset(-1));
    Futures.await("empty " + partition, clients.admin().deleteRecords(everything).all());
  }

  /** As {@link #exists}, for many tables at once. */
  public Predicate<Placement> hasTopic() {
    Set<String> listed = list();
    return table -> listed.contains(table.topic()) || exists(table.topic());
  }

  /** Leaves out the topics that are denied. */
  public Set<String> list() {
    return Futures.await(
        "list topics at " + options.bootstrap(), clients.admin().listTopics().names());
  }

  public void delete(List<String> topics) {
    for (List<String> some : TopicMaker.inRequests(topics)) {
      clients
          .admin()
          .deleteTopics(some, new DeleteTopicsOptions().timeoutMs(120_000))
          .topicNameValues()
          .forEach((name, result) ->
              Futures.failsWith(UnknownTopicOrPartitionException.class, "delete " + name, result));
    }
    knownLayout = null;
    grownShards.set(0);
    maker().awaitNone(topics);
  }

  /** At least one. */
  public Collection<Node> brokers() {
    String what = "reach Kafka at " + options.bootstrap();
    Collection<Node> brokers;
    try {
      brokers = Futures.await(what, clients.admin().describeCluster().nodes());
    } catch (PipelineException e) {
      // Once Kafka has answered, the config is right, and a search for mistakes would only take
      // time.
      throw e.isPassing() && !hasAnswered ? clients.explainSilence().map(e::because).orElse(e) : e;
    }
    hasAnswered = true;
    if (brokers.isEmpty()) {
      throw new PipelineException("cannot " + what + ": no broker is in service");
    }
    return brokers;
  }

  public TopicMaker maker() {
    return new TopicMaker(clients.admin(), shortage);
  }

  private Optional<Layout> findLayout() {
    if (knownLayout == null) {
      brokers(); // An unreachable Kafka is named as such, not as a failure to find some topic.
      List<String> witnesses = List.of(names.of(Topic.CHECKPOINTS), names.of(Topic.JOURNAL));
      Map<String, TopicDescription> found = maker().describe(witnesses);
      knownLayout =
          witnesses.stream()
              .filter(found::containsKey)
              .map(found::get)
              .map(Layout::of)
              .findFirst()
              .orElse(null);
    }
    return Optional.ofNullable(knownLayout);
  }

  private Layout layout() {
    if (findLayout().isEmpty()) {
      createLayout(options.shards());
    }
    return new Layout(shards(), replicas());
  }

  /** Nodes whose numbers differ race for one topic, and all follow the winner. */
  private void createLayout(int shards) {
    NewTopic first = plans.fixed(Topic.CHECKPOINTS, new Layout(shards, replicas()));
    String refusal = maker().create(List.of(first)).refusals().get(first.name());
    if (refusal != null) {
      throw new PipelineException(refusal);
    }
    knownLayout =
        Layout.of(
            requireNonNull(maker().awaitAll(List.of(first.name()), _ -> true).get(first.name())));
  }

  /** How many a topic must have. A broker that is down counts, as it will be back. */
  int replicas() {
    int known = findLayout().map(Layout::replicas).orElse(0);
    if (known < TopicSettings.REPLICAS && possibleReplicas == 0) {
      possibleReplicas =
          new Replicas(clients.admin()).possible(names.internal("trial"), brokers().size());
    }
    return Math.max(known, possibleReplicas);
  }

  /** The largest batch that the journal and staging are made to take. */
  public int messageBytes() {
    return TopicSettings.messageBytes(
        plans.fixed(Topic.JOURNAL, new Layout(1, replicas())).configs());
  }

  Optional<String> policyRefusal() {
    return plans.refusal(replicas());
  }
}
