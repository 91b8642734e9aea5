package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Connections to the brokers, for one thread at a time, with one request in flight on each. Kafka's
 * own network client does the connecting, security and version checks. An interrupt ends any wait.
 */
public final class BrokerClient implements AutoCloseable {
  static final int POLL_MILLIS = 100;

  /** Long enough to pass over two silent addresses. */
  private static final int FIND_MILLIS = 8000;

  /** The {@code metadata.version} of Kafka 4.0. */
  private static final short KAFKA_4 = 25;

  /** What a broker says of a topic, when it leaves out a partition that is not to be waited for. */
  private static final Set<Errors> NOT_THERE =
      Set.of(Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.TOPIC_AUTHORIZATION_FAILED);

  private final Waits waits = new Waits();
  private final SizeLimits sizeLimits = new SizeLimits(this);
  private final Metrics metrics = new Metrics();
  private final ApiVersions apiVersions = new ApiVersions();
  private final BrokerViews views;
  private final MetadataCache metadata;
  private final NetworkClient client;
  private final String bootstrap;
  private final int requestTimeoutMillis;

  BrokerClient(Map<String, Object> properties, int requestTimeoutMillis, BrokerViews views) {
    this.views = views;
    ProducerConfig config = new ProducerConfig(properties);
    List<String> servers = config.getList(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG);
    bootstrap = String.join(",", servers);
    this.requestTimeoutMillis = requestTimeoutMillis;
    LogContext context = new LogContext();
    long maxAgeMillis = config.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG);
    metadata = new MetadataCache(maxAgeMillis, context);
    ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
    client =
        ClientUtils.createNetworkClient(
            config,
            servers,
            metrics,
            "link",
            context,
            apiVersions,
            MonotonicTime.CLOCK,
            1,
            metadata,
            null,
            null);
    FetchMemoryPool.budget(client);
    BrokerSelector.install(client, views);
  }

  /** Starts the clock on one operation. {@code what} completes "cannot ...". */
  public Retries retries(String what) {
    return new Retries(this, what + " at " + bootstrap, 2L * requestTimeoutMillis);
  }

  /** The leaders that are known. Topics not seen before are first looked up, all in one request. */
  public Map<TopicPartition, Node> leaders(Collection<TopicPartition> partitions) {
    if (metadata.want(partitions)) {
      refresh();
    }
    Cluster cluster = metadata.fetch();
    Map<TopicPartition, Node> leaders = new HashMap<>();
    for (TopicPartition partition : partitions) {
      Node leader = cluster.leaderFor(partition);
      if (leader != null) {
        leaders.put(partition, leader);
      }
    }
    return leaders;
  }

  /**
   * A broker that has been cut off still claims what it led, and answers reads from its old copy.
   * Kafka's client keeps the later of two leaders, so another replica's word exposes it.
   */
  public void confirmLeaders(Collection<TopicPartition> partitions) {
    askReplicas(partitions);
  }

  /**
   * As {@link #confirmLeaders}, and returns the partitions less those that all brokers now call
   * missing or denied.
   */
  public Set<TopicPartition> existing(Collection<TopicPartition> partitions) {
    return existing(partitions, _ -> {});
  }

  /** Also tells which of those that it leaves out are denied, and so may exist after all. */
  public Set<TopicPartition> existing(
      Collection<TopicPartition> partitions, Consumer<TopicPartition> denied) {
    Set<TopicPartition> found = new HashSet<>();
    Set<String> hidden = new HashSet<>();
    for (MetadataResponse answer : askReplicas(partitions)) {
      hidden.addAll(answer.topicsByError(Errors.TOPIC_AUTHORIZATION_FAILED));
      Map<String, Errors> errors = answer.errors();
      Cluster cluster = answer.buildCluster();
      partitions.stream()
          .filter(one ->
              cluster.partition(one) != null
                  || !NOT_THERE.contains(errors.getOrDefault(one.topic(), Errors.NONE)))
          .forEach(found::add);
    }
    partitions.stream()
        .filter(one -> !found.contains(one) && hidden.contains(one.topic()))
        .forEach(denied);
    return found;
  }

  List<MetadataResponse> askReplicas(Collection<TopicPartition> partitions) {
    List<String> names = partitions.stream().map(TopicPartition::topic).distinct().toList();
    metadata.want(partitions);
    List<MetadataResponse> answers =
        names.isEmpty() ? List.of() : TopicMetadata.confirmed(this, names, partitions);
    // A broker that has yet to hear of new topics must not have the last word.
    answers.stream()
        .sorted(Comparator.comparingInt(answer -> -answer.errors().size()))
        .forEach(answer -> metadata.updateWithCurrentRequestVersion(answer, true, now()));
    return answers;
  }

  SizeLimits sizeLimits() {
    return sizeLimits;
  }

  /** A hash of the topic's id as it was last heard of, or zero. */
  public int topicId(String topic) {
    return metadata.topicIds().getOrDefault(topic, Uuid.ZERO_UUID).hashCode();
  }

  /** As it was last heard of. Empty unless it {@link #hasReliableLeaderEpochs}. */
  public Optional<Integer> leaderEpoch(TopicPartition partition) {
    return hasReliableLeaderEpochs() ? metadata.currentLeader(partition).epoch : Optional.empty();
  }

  /** Before Kafka 4.0 a broker that restarts quickly can go on under the same one (KAFKA-18106). */
  boolean hasReliableLeaderEpochs() {
    return Optional.ofNullable(apiVersions.getFinalizedFeaturesInfo().finalizedFeatures)
        .map(features -> features.get("metadata.version"))
        .filter(version -> version >= KAFKA_4)
        .isPresent();
  }

  /** Why {@link #leaders} left this partition out. */
  public Errors absence(TopicPartition partition) {
    if (metadata.absence(partition) == Errors.TOPIC_AUTHORIZATION_FAILED) {
      // A denial is not tried again, so it must not be an old one.
      refresh();
    }
    return metadata.absence(partition);
  }

  public @Nullable Node anyBroker() {
    return metadata.fetch().nodes().isEmpty() ? null : client.leastLoadedNode(now()).node();
  }

  /** The brokers, if any answers this new client within a few seconds. */
  public List<Node> findBrokers() {
    long until = now() + FIND_MILLIS;
    while (metadata.lastSuccessfulUpdate() == 0 && now() < until) {
      refresh();
    }
    return metadata.lastSuccessfulUpdate() == 0 ? List.of() : metadata.fetch().nodes();
  }

  /** Connects if need be. If this is false, a request would not have left. */
  public boolean reaches(Node broker) {
    try {
      return NetworkClientUtils.awaitReady(
          client, broker, MonotonicTime.CLOCK, requestTimeoutMillis);
    } catch (IOException e) {
      return false;
    }
  }

  /** Null if there is no such broker or no answer came; the request may then still take effect. */
  public @Nullable AbstractResponse call(
      @Nullable Node broker, AbstractRequest.Builder<?> request) {
    return broker == null ? null : call(Map.of(broker, request)).get(broker);
  }

  /** Asks each of these {@link #leaders} once, about all of its partitions. */
  public Collection<AbstractResponse> callLeaders(
      Map<TopicPartition, Node> leaders,
      Function<List<TopicPartition>, AbstractRequest.Builder<?>> request) {
    Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
    leaders.keySet().stream()
        .collect(Collectors.groupingBy(leaders::get))
        .forEach((leader, led) -> requests.put(leader, request.apply(led)));
    return call(requests).values();
  }

  /** Asks until some broker answers. {@code what} completes "cannot ...". */
  AbstractResponse callAny(String what, AbstractRequest.Builder<?> request) {
    Retries retries = retries(what);
    AbstractResponse answer;
    while ((answer = call(anyBroker(), request)) == null) {
      retries.failed(Errors.NETWORK_EXCEPTION);
    }
    return answer;
  }

  /** Asks these brokers side by side. One that gives no answer is left out of the result. */
  public Map<Node, AbstractResponse> call(Map<Node, AbstractRequest.Builder<?>> requests) {
    Calls calls = calls();
    requests.forEach(calls::start);
    Map<Node, AbstractResponse> answers = new HashMap<>();
    while (!calls.isEmpty()) {
      calls
          .awaitAny(Long.MAX_VALUE)
          .forEach((broker, answer) -> answer.ifPresent(body -> answers.put(broker, body)));
    }
    return answers;
  }

  /** For requests that do not wait for one another. Other calls queue behind them. */
  Calls calls() {
    return new Calls(client, views, requestTimeoutMillis, this::poll, waits);
  }

  /** As {@link #hasLostBesides}, for any broker with a replica of one of these. */
  public boolean haveLostReplica(Collection<TopicPartition> partitions) {
    var _ = leaders(partitions);
    return views.isSettled() && knownReplicas(partitions).anyMatch(this::isLost);
  }

  /** The living brokers with a replica of one of these, as far as is known without asking. */
  List<Node> replicas(Collection<TopicPartition> partitions) {
    return knownReplicas(partitions).filter(replica -> !isLost(replica)).distinct().toList();
  }

  private Stream<Node> knownReplicas(Collection<TopicPartition> partitions) {
    return partitions.stream()
        .map(metadata.fetch()::partition)
        .filter(Objects::nonNull)
        .flatMap(partition -> Stream.of(partition.replicas()));
  }

  private boolean isLost(Node replica) {
    return replica.isEmpty() || lostBrokers().contains(replica.id());
  }

  /** The ids of those that Kafka has given up since this process began. Does not wait. */
  public Set<Integer> lostBrokers() {
    return views.lost();
  }

  /**
   * Whether Kafka has given up a broker besides these, and what only waited for its replicas has
   * had time to end. Does not wait.
   */
  public boolean hasLostBesides(Set<Integer> brokers) {
    return views.hasLostBesides(brokers);
  }

  /** How long this client's calls have taken. */
  public Waits waits() {
    return waits;
  }

  /** Asks for the topics' leaders again, and waits a little for the answer. */
  public void refresh() {
    int version = metadata.requestUpdate(false);
    long until = now() + 5 * POLL_MILLIS;
    while (metadata.updateVersion() == version && now() < until) {
      poll(POLL_MILLIS);
    }
    try {
      metadata.maybeThrowAnyException();
    } catch (TopicAuthorizationException e) {
      // One topic must not stop the client's others. Whoever needs it learns why from its absence.
    }
  }

  public void pause(long millis) {
    long until = now() + millis;
    for (long left = millis; left > 0; left = until - now()) {
      poll(left);
    }
  }

  /**
   * Kafka's client keeps each answer, which may be megabytes, until it next polls. The next
   * borrower is unlikely to want the same topics.
   */
  void forgetAnswers() {
    poll(0);
    metadata.forgetIfMany();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private void poll(long millis) {
    if (Thread.currentThread().isInterrupted()) {
      throw new PipelineException("interrupted while waiting for Kafka");
    }
    client.poll(millis, now());
  }

  private static long now() {
    return MonotonicTime.CLOCK.milliseconds();
  }
}
