package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Creates and describes topics in bulk. Any number of nodes may do so at once. */
public final class TopicMaker {
  /** Keeps each request within its time limit. */
  private static final int TOPICS_PER_REQUEST = 250;

  /** A controller refuses over 10,000 at a time. Each topic, setting and partition is one. */
  private static final int RECORDS_PER_REQUEST = 8000;

  private static final int CREATE_MILLIS = 60_000;
  private static final Duration SHORTAGE_PAUSE = Duration.ofMillis(250);
  private static final long SPREAD_NANOS = Duration.ofSeconds(30).toNanos();

  /** The ids of the new topics, those that were there already, and why Kafka refused the rest. */
  record Outcome(
      Map<String, Uuid> created, List<NewTopic> existing, Map<String, String> refusals) {}

  private final Admin admin;
  private final BrokerShortage shortage;

  TopicMaker(Admin admin, BrokerShortage shortage) {
    this.admin = admin;
    this.shortage = shortage;
  }

  /** Cuts topics, or partitions, into groups that are small enough for one request. */
  static <T> List<List<T>> inRequests(Collection<T> topics) {
    List<List<T>> requests = new ArrayList<>();
    int records = 0;
    for (T topic : topics) {
      records += records(topic);
      if (requests.isEmpty()
          || requests.getLast().size() == TOPICS_PER_REQUEST
          || records > RECORDS_PER_REQUEST) {
        requests.add(new ArrayList<>());
        records = records(topic);
      }
      requests.getLast().add(topic);
    }
    return requests;
  }

  /** The most that a change adds to the controller's log. */
  private static int records(Object change) {
    return switch (change) {
      case Map.Entry<?, ?> named -> records(named.getValue());
      case NewTopic topic ->
          1
              + (topic.configs() == null ? 0 : topic.configs().size())
              + (topic.replicasAssignments() == null
                  ? topic.numPartitions()
                  : topic.replicasAssignments().size());
      case NewPartitions growth -> growth.totalCount();
      case Collection<?> settings -> settings.size();
      default -> 1;
    };
  }

  /** Sends these changes in as many requests as it takes, and returns the refusals. */
  static <K, V> Map<K, ApiException> inRequests(
      Map<K, V> changes, Function<Map<K, V>, Map<K, KafkaFuture<Void>>> request) {
    Map<K, ApiException> refusals = new HashMap<>();
    for (List<Map.Entry<K, V>> some : inRequests(changes.entrySet())) {
      var sent =
          request.apply(
              some.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
      // The next request's time limit would otherwise run while the controller works on this one.
      sent.forEach((one, result) ->
          Futures.refusal("set up " + one, result).ifPresent(why -> refusals.put(one, why)));
    }
    return refusals;
  }

  /** Returns once Kafka describes the new ones. */
  Outcome create(List<NewTopic> topics) {
    Outcome outcome = new Outcome(new TreeMap<>(), new ArrayList<>(), new TreeMap<>());
    for (List<NewTopic> some : inRequests(topics)) {
      List<NewTopic> left = create(some, outcome);
      while (!left.isEmpty() && shortage.mayPass()) {
        Futures.pause("wait for brokers", SHORTAGE_PAUSE);
        left = create(left, outcome);
      }
    }
    return outcome;
  }

  /** Returns those for which Kafka has too few brokers. */
  private List<NewTopic> create(List<NewTopic> topics, Outcome outcome) {
    var results =
        admin.createTopics(topics, new CreateTopicsOptions().timeoutMs(CREATE_MILLIS)).values();
    List<String> created = new ArrayList<>();
    List<NewTopic> unplaced = new ArrayList<>();
    for (NewTopic topic : topics) {
      String name = topic.name();
      outcome.refusals().remove(name);
      switch (Futures.refusal("create " + name, requireNonNull(results.get(name))).orElse(null)) {
        case null -> created.add(name);
        case TopicExistsException _ -> outcome.existing().add(topic);
        case ApiException refusal -> {
          outcome.refusals().put(name, words("create", name, refusal));
          if (refusal instanceof InvalidReplicationFactorException) {
            unplaced.add(topic);
          }
        }
      }
    }
    if (!created.isEmpty() && unplaced.isEmpty()) {
      shortage.end();
    }
    awaitAll(created, _ -> true)
        .forEach((name, found) -> outcome.created().put(name, found.topicId()));
    return unplaced;
  }

  /**
   * Deletes by id, so that it cannot hit a topic that another node has just made in their place.
   */
  Map<String, TopicDescription> replace(List<NewTopic> topics, List<TopicDescription> old) {
    Set<Uuid> ids = old.stream().map(TopicDescription::topicId).collect(Collectors.toSet());
    for (List<Uuid> some : inRequests(ids)) {
      admin
          .deleteTopics(TopicCollection.ofTopicIds(some))
          .topicIdValues()
          .values()
          .forEach(result ->
              Futures.failsWith(UnknownTopicIdException.class, "replace a topic", result));
    }
    create(topics);
    return awaitAll(names(topics), topic -> !ids.contains(topic.topicId()));
  }

  /** Leaves out the topics that the broker does not know. Throws if one is denied. */
  public Map<String, TopicDescription> describe(Collection<String> names) {
    return known(
        admin.describeTopics(names).topicNameValues(),
        name -> name,
        name -> {
          throw new PipelineException(denial(name));
        });
  }

  /** Also leaves out the denied ones, so it says nothing of a topic that it leaves out. */
  public Map<String, TopicDescription> visible(Collection<String> names) {
    return known(admin.describeTopics(names).topicNameValues(), name -> name, _ -> {});
  }

  /** The topics that this client may not see, whether or not they exist. */
  List<String> denied(Collection<String> names) {
    List<String> denied = new ArrayList<>();
    known(new TreeMap<>(admin.describeTopics(names).topicNameValues()), name -> name, denied::add);
    return denied;
  }

  /** Those of these topics that are known to delete no record of this age for being too old. */
  public Set<String> retaining(Collection<String> names, Duration age) {
    Map<String, Config> found = configs(names);
    found
        .values()
        .removeIf(config -> {
          long millis =
              TopicSettings.number(TopicSettings.value(config, TopicConfig.RETENTION_MS_CONFIG), 0);
          return millis >= 0 && millis <= age.toMillis();
        });
    return found.keySet();
  }

  /** Leaves out what {@link #visible} does. */
  Map<String, Config> configs(Collection<String> names) {
    return configs(names, _ -> {});
  }

  Map<String, Config> configs(Collection<String> names, Consumer<String> denied) {
    return known(
        admin.describeConfigs(names.stream().map(TopicMaker::resource).toList()).values(),
        ConfigResource::name,
        denied);
  }

  private static <K, T> Map<String, T> known(
      Map<K, KafkaFuture<T>> results, Function<K, String> naming, Consumer<String> denied) {
    Map<String, T> found = new HashMap<>();
    results.forEach((key, result) -> {
      String what = "look up " + naming.apply(key);
      try {
        found.put(naming.apply(key), Futures.await(what, result));
      } catch (PipelineException e) {
        if (e.getCause() instanceof TopicAuthorizationException) {
          denied.accept(naming.apply(key));
        } else if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw e;
        }
      }
    });
    return found;
  }

  Map<String, TopicDescription> awaitAll(List<String> names, Predicate<TopicDescription> ready) {
    return await(
        names, found -> found.size() == names.size() && found.values().stream().allMatch(ready));
  }

  void awaitNone(List<String> names) {
    await(names, Map::isEmpty);
  }

  private Map<String, TopicDescription> await(
      List<String> names, Predicate<Map<String, TopicDescription>> done) {
    return awaitBrokers(() -> Optional.of(visible(names)).filter(done))
        .orElseThrow(
            () -> new PipelineException("Kafka does not show the change to " + names.getFirst()));
  }

  /**
   * Brokers hear of a change a moment after the controller has made it, and any of them may be the
   * one that is asked. So this asks until there is an answer, and is empty if none comes in time.
   */
  static <T> Optional<T> awaitBrokers(Supplier<Optional<T>> ask) {
    long startNanos = System.nanoTime();
    while (true) {
      Optional<T> answer = ask.get();
      if (answer.isPresent() || System.nanoTime() - startNanos > SPREAD_NANOS) {
        return answer;
      }
      Futures.pause("wait for topics", Duration.ofMillis(20));
    }
  }

  static String denial(String topic) {
    return "the topic " + topic + " is denied to this Kafka user; grant all operations on it";
  }

  static String words(String action, String topic, ApiException refusal) {
    return "Kafka refuses to %s the topic %s: %s".formatted(action, topic, refusal.getMessage());
  }

  static List<String> names(List<NewTopic> topics) {
    return topics.stream().map(NewTopic::name).toList();
  }

  static ConfigResource resource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }
}
