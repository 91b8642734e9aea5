package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.config.TopicTemplate;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Problem;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The catalog, as a log in one partition. Every node folds it in the same order, so all agree on
 * what came first. A writer appends, then reads on past its own record to learn what stands.
 */
public final class KafkaCatalog implements Catalog {
  private static final int VERSION = 3;
  private static final int FETCH_BYTES = 1 << 20;
  private static final int ROUTES_PER_RECORD = 2_000;

  /**
   * @param ownedTopics the ids of topics that the pipeline has taken, by name. Null in version 1
   *     and after a loss, where the routes' topics may have been written to without one.
   */
  private record Addition(
      @Nullable Binding binding,
      List<Route> routes,
      @JsonProperty("claims") @Nullable Map<String, String> ownedTopics,
      @Nullable List<Tombstone> tombstones) {
    Addition(
        @Nullable Binding binding, List<Route> routes, @Nullable Map<String, String> ownedTopics) {
      this(binding, routes, ownedTopics, null);
    }
  }

  private final BrokerClientPool brokerClients;
  private final TopicPartition partition;
  private final Topics topics;
  private final Map<TableName, Placement> placements = new HashMap<>();

  /** The first placement in each topic, by the name that Kafka sees. */
  private final Map<String, Placement> takenTopics = new HashMap<>();

  private final Set<Route> routes = new LinkedHashSet<>();
  private final Map<String, Uuid> ownedTopics = new HashMap<>();
  private final Map<TableName, Tombstone> tombstones = new HashMap<>();

  /** Made when it is asked for, and kept until they change. */
  private @Nullable Map<TableName, Tombstone> tombstonesCopy;

  private @Nullable Binding binding;
  private Fetches.@Nullable Fetched last;
  private boolean lost;
  private boolean predatesTombstones;

  public KafkaCatalog(BrokerClientPool brokerClients, Topics topics) {
    this.topics = topics;
    this.brokerClients = brokerClients;
    partition = topics.names().partition(Topic.CATALOG, 0);
  }

  @Override
  public synchronized Optional<Binding> binding() {
    catchUp();
    return Optional.ofNullable(binding);
  }

  @Override
  public synchronized Binding bind(Binding wanted) {
    catchUp();
    // Also if it changes nothing: a deposed leader still answers reads, but can take no write.
    append(new Addition(wanted, List.of(), Map.of()));
    return requireNonNull(binding);
  }

  @Override
  public synchronized List<Route> routes() {
    catchUp();
    return List.copyOf(routes);
  }

  @Override
  public synchronized List<Route> add(List<Route> wanted) {
    catchUp();
    List<Route> fresh = wanted.stream().filter(route -> !routes.contains(inForce(route))).toList();
    for (int from = 0; from < fresh.size(); from += ROUTES_PER_RECORD) {
      append(
          new Addition(
              null,
              fresh.subList(from, Math.min(fresh.size(), from + ROUTES_PER_RECORD)),
              Map.of()));
    }
    return wanted.stream().map(this::inForce).toList();
  }

  @Override
  public synchronized void bury(List<Tombstone> dead) {
    catchUp();
    dead.stream()
        .gather(Gatherers.windowFixed(ROUTES_PER_RECORD))
        .toList()
        .forEach(some -> append(new Addition(null, List.of(), Map.of(), some)));
  }

  @Override
  public synchronized Map<TableName, Tombstone> tombstones() {
    catchUp();
    if (tombstonesCopy == null) {
      tombstonesCopy = Map.copyOf(tombstones);
    }
    return tombstonesCopy;
  }

  @Override
  public synchronized boolean predatesTombstones() {
    catchUp();
    return predatesTombstones;
  }

  /** The ids of the topics that the pipeline may have written to; zero where it is not known. */
  synchronized Map<String, Uuid> ownedTopics() {
    catchUp();
    return Map.copyOf(ownedTopics);
  }

  synchronized void recordOwned(Map<String, Uuid> ids) {
    ids.entrySet().stream()
        .filter(id -> !id.getValue().equals(ownedTopics.get(id.getKey())))
        .gather(Gatherers.windowFixed(ROUTES_PER_RECORD))
        .toList()
        .forEach(some -> {
          Map<String, String> texts = new TreeMap<>();
          some.forEach(id -> texts.put(id.getKey(), id.getValue().toString()));
          catchUp();
          append(new Addition(null, List.of(), texts));
        });
  }

  private Route inForce(Route route) {
    return new Route(
        route.relation(), placements.getOrDefault(route.placement().table(), route.placement()));
  }

  /** Whether records have been deleted, and {@link #restore} has yet to make up for them. */
  public synchronized boolean isLost() {
    readOn();
    return lost;
  }

  /** What to tell an operator while it is lost. */
  public Problem loss() {
    return new Problem(
        "records of " + partition.topic() + " were deleted",
        "a running node restores them within seconds; but if exclude_columns is set, list those under"
            + " each table's present name, restart the nodes and run tidemark resnapshot --restore-catalog");
  }

  /** Routes may be missing, so every table has to start again, in a new epoch. */
  synchronized void restore(int highestEpoch, List<Route> salvaged, List<Tombstone> dead) {
    int epoch = Math.max(highestEpoch, binding == null ? 0 : binding.epoch());
    append(new Addition(Binding.unknown(Epochs.renewed(epoch)), salvaged, null, dead));
  }

  private void append(Addition addition) {
    EncodedBatch batch = EncodedBatch.of(Slice.of(Envelope.sealJson(VERSION, addition)));
    brokerClients.use(brokerClient ->
        new Appends(brokerClient, null, this::missing).appendUnnumbered(Map.of(partition, batch)));
    catchUp();
  }

  /** Tables placed anew, perhaps in other shards, would give old ids to new rows. */
  private void catchUp() {
    if (isLost()) {
      throw new PipelineException(loss().sentence());
    }
  }

  private void readOn() {
    // A topic that was made anew can have the same offsets.
    if (last != null && !fetch(last.offset(), 1).stream().findFirst().equals(Optional.of(last))) {
      forget();
    }
    long end = end();
    if (last == null) {
      lost = end == 0 && topics.isWritten(Topic.SCHEMAS) && end() == 0;
    }
    long offset = last == null ? 0 : last.offset() + 1;
    while (offset < end) {
      List<Fetches.Fetched> records = fetch(offset, FETCH_BYTES);
      if (records.isEmpty()) {
        lost = true;
        offset = Math.max(offset + 1, topics.extent(partition).start());
      }
      for (Fetches.Fetched record : records) {
        apply(Envelope.openJson("the catalog", VERSION, record.value(), Addition.class));
        predatesTombstones |= Envelope.version(record.value()) == 1;
        last = record;
        offset = record.offset() + 1;
      }
    }
  }

  private void forget() {
    placements.clear();
    takenTopics.clear();
    routes.clear();
    ownedTopics.clear();
    tombstones.clear();
    tombstonesCopy = null;
    binding = null;
    last = null;
  }

  private List<Fetches.Fetched> fetch(long offset, int maxBytes) {
    return brokerClients.use(
        brokerClient -> new Fetches(brokerClient, this::missing).from(partition, offset, maxBytes));
  }

  private long end() {
    return brokerClients.use(
        brokerClient -> new Fetches(brokerClient, this::missing).end(partition));
  }

  private void apply(Addition addition) {
    Binding offered = addition.binding();
    if (offered != null && (binding == null || offered.epoch() > binding.epoch())) {
      binding = offered;
      lost &= !offered.isUnknown();
    }
    for (Route route : addition.routes()) {
      placements.computeIfAbsent(route.placement().table(), _ -> reserveTopic(route.placement()));
      routes.add(inForce(route));
      if (addition.ownedTopics() == null) {
        ownedTopics.putIfAbsent(inForce(route).placement().topic(), Uuid.ZERO_UUID);
      }
    }
    for (Tombstone dead : requireNonNullElse(addition.tombstones(), List.<Tombstone>of())) {
      Placement placement =
          placements.computeIfAbsent(dead.placement().table(), _ -> reserveTopic(dead.placement()));
      Route.of(dead).map(this::inForce).forEach(routes::remove);
      tombstones.merge(
          placement.table(), Tombstone.of(placement, List.of()).and(dead), Tombstone::and);
      tombstonesCopy = null;
      if (addition.ownedTopics() == null) {
        ownedTopics.putIfAbsent(placement.topic(), Uuid.ZERO_UUID);
      }
    }
    if (addition.ownedTopics() != null) {
      addition.ownedTopics().forEach((topic, id) -> ownedTopics.put(topic, Uuid.fromString(id)));
    }
  }

  /**
   * Of two tables whose topics Kafka would confuse, the later one gets a suffix. Tables that mean
   * to share a topic get the same suffix.
   */
  private Placement reserveTopic(Placement wanted) {
    String owner = wanted.shared() ? wanted.topic() : wanted.table().toString();
    Placement placed = wanted;
    for (int attempt = 0; ; attempt++) {
      Placement first = takenTopics.putIfAbsent(TopicTemplate.asKafkaSees(placed.topic()), placed);
      if (first == null
          || (first.shared() && placed.shared() && first.topic().equals(placed.topic()))) {
        return placed;
      }
      placed = wanted.withTopic(TopicTemplate.withSuffix(wanted.topic(), owner, attempt));
    }
  }

  private void missing() {
    throw new PipelineException("the topic " + partition.topic() + " does not exist");
  }
}
