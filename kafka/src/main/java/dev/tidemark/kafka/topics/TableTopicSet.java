package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.AnswerTimes;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.TopicMetadata;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.SourceAdmin.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * The topics of a pipeline's tables. Safe to share between threads.
 *
 * <p>A topic is the pipeline's once the catalog has its id, which is recorded while it is empty and
 * before any table starts in it. Where the catalog cannot know the id (it was upgraded or restored,
 * or the topic was copied), its oldest records decide. One with another id and any record may be
 * another pipeline's, so only an operator can {@link #readopt} it.
 */
public final class TableTopicSet {
  static final String REMEDY = "give the pipeline another name, or delete that topic";

  private static final Duration TIMING = Duration.ofSeconds(1);

  private final BrokerClientPool brokerClients;
  private final Topics topics;
  private final KafkaCatalog catalog;
  private final ForeignTopicCheck foreignTopicCheck;
  private final OtherPipelines otherPipelines;
  private final TopicAdopter adopter;
  private final FirstIndexes firstIndexes;
  private final QuickBrokers quickBrokers = new QuickBrokers(this::answerTimes);
  private final Map<String, String> refusals = new ConcurrentHashMap<>();

  public TableTopicSet(Clients clients, Topics topics, KafkaCatalog catalog) {
    brokerClients = clients.brokerClients();
    this.topics = topics;
    this.catalog = catalog;
    foreignTopicCheck = new ForeignTopicCheck(clients);
    otherPipelines = new OtherPipelines(clients, topics);
    adopter = new TopicAdopter(clients, topics);
    firstIndexes = new FirstIndexes(clients, topics);
  }

  /** Why the topic must not be written to, as of the last look at it. */
  public Optional<String> refusal(String topic) {
    return Optional.ofNullable(refusals.get(topic)).or(() -> topics.compaction().refusal(topic));
  }

  /**
   * Creates or adopts the topics, and notes a {@link #refusal} for each where neither can be done.
   *
   * @param bytes the sizes of those tables for which they are known
   * @return the new topics, for {@link #awaitLeaders}
   */
  public Set<String> create(List<Placement> placements, Map<TableName, Long> bytes) {
    List<NewTopic> wanted = topics.wantedFor(placements);
    Map<String, Long> topicBytes = new TreeMap<>();
    placements.forEach(one -> topicBytes.put(one.topic(), bytes.getOrDefault(one.table(), 0L)));
    List<Node> brokers = new ArrayList<>(topics.brokers());
    Collections.shuffle(brokers);
    long totalBytes = topicBytes.values().stream().mapToLong(Long::longValue).sum();
    List<Node> quick = quickBrokers.among(brokers, totalBytes);
    List<NewTopic> tuned =
        new ArrayList<>(
            ReplicaPlacement.choose(wanted, topicBytes, quick, staging(placements, bytes)));
    Set<String> placed = Set.copyOf(TopicMaker.names(tuned));
    tuned.addAll(
        firstIndexes.shrink(wanted.stream().filter(one -> !placed.contains(one.name())).toList()));
    // Some hosted Kafkas let no client choose brokers. What is refused here is asked for as usual.
    Map<String, Uuid> led = topics.maker().create(tuned).created();
    TopicMaker.Outcome outcome =
        topics.maker().create(wanted.stream().filter(one -> !led.containsKey(one.name())).toList());
    outcome.created().putAll(led);
    catalog.recordOwned(outcome.created());
    refusals.keySet().removeAll(outcome.created().keySet());
    refusals.putAll(outcome.refusals());
    vet(
        outcome.existing(),
        topics.maker().awaitAll(TopicMaker.names(outcome.existing()), _ -> true));
    topics
        .compaction()
        .see(
            outcome.created().keySet(),
            topics.maker().configs(TopicMaker.names(outcome.existing())));
    return outcome.created().keySet();
  }

  private Map<Node, Duration> answerTimes(List<Node> brokers) {
    return brokerClients.use(brokerClient -> AnswerTimes.of(brokerClient, brokers, TIMING));
  }

  /**
   * A broker can be many seconds behind the others in making logs. A write to a topic that it has
   * yet to make would hold up a whole shard, so no table starts before each leader answers.
   */
  public void awaitLeaders(Set<String> created) {
    Set<TopicPartition> first =
        created.stream().map(name -> new TopicPartition(name, 0)).collect(Collectors.toSet());
    brokerClients.use(brokerClient -> new Fetches(brokerClient, () -> {}).ends(first));
  }

  /** Makes anew those that have been deleted. Throws if one of them must not be written to. */
  public void recreate(List<Placement> placements) {
    List<Placement> missing = placements.stream().filter(topics.hasTopic().negate()).toList();
    awaitLeaders(create(missing, Map.of()));
    missing.stream()
        .flatMap(one -> refusal(one.topic()).stream())
        .findFirst()
        .ifPresent(reason -> {
          throw new PipelineException(reason);
        });
  }

  /** As {@link #refusal}, of the topic itself, after a new look if the last has found one. */
  public Optional<String> presentRefusal(String topic) {
    if (refusals.containsKey(topic)) {
      create(placements().stream().filter(one -> one.topic().equals(topic)).toList(), Map.of());
    }
    return Optional.ofNullable(refusals.get(topic));
  }

  /**
   * Forgets the ids of those of these tables' topics that were made again, so their records decide.
   */
  public void readopt(List<Placement> placements) {
    Map<String, Uuid> owned = ownedTopics();
    catalog.recordOwned(
        topics
            .maker()
            .visible(placements.stream().map(Placement::topic).distinct().toList())
            .values()
            .stream()
            .filter(topic -> hasOtherId(topic, owned))
            .collect(Collectors.toMap(TopicDescription::name, _ -> Uuid.ZERO_UUID)));
  }

  /**
   * Looks for topics that were replaced, or lack replicas, the fixed ones included, and mends them
   * if they are its own.
   */
  public void review() {
    topics.review();
    review(placements());
  }

  /** Call it now and then, as {@link FirstIndexes} explains. */
  public void enlargeSomeIndexes() {
    firstIndexes.enlargeSome(ownedTopics().keySet());
  }

  /**
   * Mends the topics that an earlier release left, before any shard writes to them. Throws if one
   * cannot be made durable. One that is another program's is left for the coordinator to refuse.
   */
  public void upgrade() {
    Map<String, Uuid> ownedTopics = catalog.ownedTopics();
    List<Placement> unknown =
        placements().stream()
            .filter(one -> Uuid.ZERO_UUID.equals(ownedTopics.get(one.topic())))
            .toList();
    review(unknown).values().stream()
        .findFirst()
        .ifPresent(reason -> {
          throw new PipelineException(reason);
        });
  }

  /** A problem if any of these topics is another program's, or it or a fixed one is denied. */
  public List<Problem> check(Collection<String> names) {
    Map<Boolean, List<TopicDescription>> byFixed =
        topics.maker().visible(names).values().stream()
            .collect(Collectors.partitioningBy(topic -> topics.names().isFixed(topic.name())));
    Set<String> foreign =
        new TreeSet<>(
            foreign(requireNonNull(byFixed.get(false)), archivedTopics(), this::ownedTopics));
    foreign.addAll(foreignTopicCheck.begunByOthers(requireNonNull(byFixed.get(true))));
    List<Problem> problems = new ArrayList<>();
    if (!foreign.isEmpty()) {
      problems.add(
          new Problem(
              SettingsCheck.listed(List.copyOf(foreign)) + ": written to by another program",
              REMEDY));
    }
    List<String> denied =
        topics
            .maker()
            .denied(
                Stream.concat(names.stream(), topics.names().fixed().stream()).distinct().toList());
    if (!denied.isEmpty()) {
      problems.add(
          new Problem(
              SettingsCheck.listed(denied) + ": denied to this Kafka user",
              "grant it all operations on each"));
    }
    return problems;
  }

  /**
   * Those of these topics that hold no record of another program. It reads them whole, and throws
   * if one that may be the pipeline's is denied.
   *
   * @param written topics that the pipeline has written to, though the catalog may not know that
   */
  public Set<String> exclusive(Collection<String> names, Set<String> written) {
    Set<String> used = new HashSet<>(written);
    used.addAll(archivedTopics());
    Map<String, Uuid> owned = hasCatalog() ? ownedTopics() : Map.of();
    Set<String> sought = new HashSet<>(names);
    // One that was denied all along was never taken, and its owner need not grant anything.
    topics.maker().denied(names).stream()
        .filter(name ->
            !topics.names().isFixed(name) && !used.contains(name) && !owned.containsKey(name))
        .forEach(sought::remove);
    Map<String, TopicDescription> found = topics.maker().describe(sought);
    List<TopicDescription> witnesses =
        Stream.of(Topic.SCHEMAS, Topic.PROGRESS, Topic.CHECKPOINTS)
            .flatMap(topic -> Stream.ofNullable(found.get(topics.names().of(topic))))
            .toList();
    found
        .keySet()
        .removeAll(
            foreign(
                found.values().stream()
                    .filter(topic -> !topics.names().isFixed(topic.name()))
                    .toList(),
                used,
                () -> owned));
    found.keySet().removeAll(foreignTopicCheck.writtenByOthers(found.values()));
    List<TopicDescription> unrecorded =
        found.values().stream()
            .filter(topic -> !topics.names().isFixed(topic.name()))
            .filter(topic -> !topic.topicId().equals(owned.get(topic.name())))
            .toList();
    found.keySet().removeAll(foreignTopicCheck.begunByOtherProducers(unrecorded, witnesses));
    return found.keySet();
  }

  /** Whether the topic is one of the fixed ones, or was taken for a table and is still that one. */
  public boolean owns(String topic) {
    return topics.names().isFixed(topic)
        || (ownedTopics().containsKey(topic)
            && foreign(topics.maker().visible(List.of(topic)).values(), Set.of(), this::ownedTopics)
                .isEmpty());
  }

  /** Those of these tables whose topics are gone, or have been made again by somebody else. */
  public List<Placement> withoutTheirTopics(List<Placement> tables) {
    Map<String, Uuid> owned = ownedTopics();
    Map<String, TopicDescription> found =
        topics.maker().visible(tables.stream().map(Placement::topic).distinct().toList());
    return tables.stream()
        .filter(table -> {
          TopicDescription topic = found.get(table.topic());
          return topic == null || hasOtherId(topic, owned);
        })
        .toList();
  }

  /** A restored catalog, and one of an earlier release, has zero for the ids that it lacks. */
  private static boolean hasOtherId(TopicDescription topic, Map<String, Uuid> owned) {
    Uuid recorded = owned.getOrDefault(topic.name(), Uuid.ZERO_UUID);
    return !recorded.equals(Uuid.ZERO_UUID) && !recorded.equals(topic.topicId());
  }

  private List<Placement> placements() {
    return catalog.topics();
  }

  private Map<String, String> review(List<Placement> placements) {
    List<NewTopic> wanted = topics.wantedFor(placements);
    Map<String, TopicDescription> found = topics.maker().visible(TopicMaker.names(wanted));
    return vet(wanted.stream().filter(topic -> found.containsKey(topic.name())).toList(), found);
  }

  /** Returns why, for each that is the pipeline's own and could not be mended. */
  private Map<String, String> vet(List<NewTopic> existing, Map<String, TopicDescription> found) {
    if (found.isEmpty()) {
      return Map.of();
    }
    Set<String> foreign = foreign(found.values(), Set.of(), this::ownedTopics);
    Map<String, Uuid> ownedTopics = catalog.ownedTopics();
    List<NewTopic> unfit =
        existing.stream()
            .filter(topic -> !foreign.contains(topic.name()))
            .filter(topic -> !isFit(topic, requireNonNull(found.get(topic.name())), ownedTopics))
            .toList();
    Map<String, String> unmended = adopter.adopt(unfit, found);
    Map<String, Uuid> ids = new TreeMap<>();
    topics
        .maker()
        .visible(TopicMaker.names(unfit))
        .forEach((name, topic) -> ids.put(name, topic.topicId()));
    ids.keySet().removeAll(unmended.keySet());
    catalog.recordOwned(ids);
    for (String name : found.keySet()) {
      refusals.compute(
          name,
          (_, _) ->
              foreign.contains(name)
                  ? objection(requireNonNull(found.get(name)), ownedTopics)
                  : unmended.get(name));
    }
    return unmended;
  }

  private static String objection(TopicDescription foreign, Map<String, Uuid> ownedTopics) {
    return hasOtherId(foreign, ownedTopics)
        ? "the topic %s was deleted and made again; if no other pipeline uses it, run tidemark resnapshot --fresh"
            .formatted(foreign.name())
        : foreignness(foreign.name()) + "; " + REMEDY;
  }

  private static boolean isFit(
      NewTopic wanted, TopicDescription found, Map<String, Uuid> ownedTopics) {
    return found.topicId().equals(ownedTopics.get(found.name()))
        && Replicas.of(found) >= wanted.replicationFactor()
        && found.partitions().size() >= wanted.numPartitions();
  }

  /** The pipeline has written to the {@code archived} topics, and no longer knows their ids. */
  private Set<String> foreign(
      Collection<TopicDescription> found, Set<String> archived, Supplier<Map<String, Uuid>> owned) {
    if (found.isEmpty()) {
      return Set.of();
    }
    Map<String, Uuid> before = owned.get();
    List<TopicDescription> unknown =
        found.stream().filter(topic -> !topic.topicId().equals(before.get(topic.name()))).toList();
    Set<String> foreign = foreignTopicCheck.written(unknown);
    // Another node may have recorded one as ours meanwhile, and a table may have written to it.
    Map<String, Uuid> ownedTopics = foreign.isEmpty() ? before : owned.get();
    List<TopicDescription> plausible =
        unknown.stream()
            .filter(topic -> foreign.contains(topic.name()))
            .filter(
                topic -> ownedTopics.containsKey(topic.name()) || archived.contains(topic.name()))
            .filter(topic -> !hasOtherId(topic, ownedTopics))
            .toList();
    plausible.forEach(topic -> foreign.remove(topic.name()));
    foreign.addAll(foreignTopicCheck.begunByOthers(plausible));
    foreign.addAll(otherPipelines.owned(unknown, ownedTopics.keySet()));
    return foreign;
  }

  private Set<String> archivedTopics() {
    return !hasCatalog()
        ? Set.of()
        : catalog.archived().values().stream()
            .filter(Tombstone::hasOutput)
            .map(dead -> dead.placement().topic())
            .collect(Collectors.toSet());
  }

  private boolean hasCatalog() {
    return topics.exists(topics.names().of(Topic.CATALOG)) && !catalog.isLost();
  }

  /** The id of each topic of a table when it was last found to be right. */
  public Map<String, Uuid> ownedTopics() {
    return topics.exists(topics.names().of(Topic.CATALOG)) ? catalog.ownedTopics() : Map.of();
  }

  static String foreignness(String topic) {
    return "the topic "
        + topic
        + " has records that this pipeline did not write, or belongs to another pipeline";
  }

  /**
   * Where the large ones among these tables will be staged. Empty if readers have a choice, as
   * their chunks then go to whichever brokers are quickest.
   */
  private List<ReplicaPlacement.Staging> staging(
      List<Placement> placements, Map<TableName, Long> bytes) {
    Map<Integer, Long> byShard = new TreeMap<>();
    for (Placement one : placements) {
      long size = bytes.getOrDefault(one.table(), 0L);
      if (size >= ReplicaPlacement.LEAST_BYTES) {
        one.shards().forEach(shard -> byShard.merge(shard, size / one.lanes(), Long::sum));
      }
    }
    if (byShard.isEmpty() || topics.hasBrokersToChooseFrom()) {
      return List.of();
    }
    String topic = topics.names().partition(Topic.STAGING, 0).topic();
    return brokerClients.use(client -> TopicMetadata.replicas(client, topic)).entrySet().stream()
        .map(partition ->
            new ReplicaPlacement.Staging(
                partition.getValue(), byShard.getOrDefault(partition.getKey(), 0L)))
        .toList();
  }
}
