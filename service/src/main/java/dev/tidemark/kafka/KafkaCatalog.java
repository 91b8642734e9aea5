package dev.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.journal.Catalog;
import dev.tidemark.table.Placement;
import dev.tidemark.table.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * The catalog, as a log in one partition. Every node folds it in the same order, so all agree on
 * what came first. A writer appends, then reads on past its own record to learn what stands.
 */
final class KafkaCatalog implements Catalog {
  private static final int VERSION = 1;
  private static final int FETCH_BYTES = 1 << 20;
  private static final int ROUTES_PER_RECORD = 2_000;

  private record Addition(@Nullable Binding binding, List<Route> routes) {}

  private final Links links;
  private final TopicPartition partition;
  private final BooleanSupplier hasStartedTables;
  private final Map<TableName, Placement> placements = new HashMap<>();
  private final Set<String> takenTopics = new HashSet<>();
  private final Set<Route> routes = new LinkedHashSet<>();
  private @Nullable Binding binding;
  private long nextOffset;

  /** {@code hasStartedTables} goes by another topic, to tell a lost catalog from a new one. */
  KafkaCatalog(Links links, TopicPartition partition, BooleanSupplier hasStartedTables) {
    this.hasStartedTables = hasStartedTables;
    this.links = links;
    this.partition = partition;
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
    append(new Addition(wanted, List.of()));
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
              null, fresh.subList(from, Math.min(fresh.size(), from + ROUTES_PER_RECORD))));
    }
    return wanted.stream().map(this::inForce).toList();
  }

  private Route inForce(Route route) {
    return new Route(
        route.relation(), placements.getOrDefault(route.placement().table(), route.placement()));
  }

  private void append(Addition addition) {
    MemoryRecords batch = EncodedBatch.of(Slice.of(Envelope.sealJson(VERSION, addition))).seal();
    links.use(link -> new Appends(link, null, this::missing).append(Map.of(partition, batch)));
    catchUp();
  }

  private void catchUp() {
    if (nextOffset == 0 && isLost()) {
      throw lost();
    }
    long end = end();
    while (nextOffset != end) {
      List<Fetches.Fetched> records =
          links.use(
              link -> new Fetches(link, this::missing).from(partition, nextOffset, FETCH_BYTES));
      if (records.isEmpty() || nextOffset > end) {
        throw lost();
      }
      for (Fetches.Fetched record : records) {
        apply(Envelope.openJson("the catalog", VERSION, record.value(), Addition.class));
        nextOffset = record.offset() + 1;
      }
      end = Math.max(end, nextOffset);
    }
  }

  /** Tables would be placed anew, perhaps in other shards, which would give old ids to new rows. */
  boolean isLost() {
    return end() == 0 && hasStartedTables.getAsBoolean() && end() == 0;
  }

  private long end() {
    return links.use(link -> new Fetches(link, this::missing).end(partition));
  }

  private PipelineException lost() {
    return new PipelineException(
        "records of %s were deleted, so the output cannot be continued; use a new name"
            .formatted(partition.topic()));
  }

  private void apply(Addition addition) {
    Binding offered = addition.binding();
    if (offered != null && (binding == null || offered.epoch() > binding.epoch())) {
      binding = offered;
    }
    for (Route route : addition.routes()) {
      placements.computeIfAbsent(route.placement().table(), _ -> claimTopic(route.placement()));
      routes.add(inForce(route));
    }
  }

  /** Of two tables whose topics Kafka would confuse, the later one gets a suffix. */
  private Placement claimTopic(Placement wanted) {
    String topic = wanted.topic();
    for (int attempt = 0;
        !takenTopics.add(TopicNames.asKafkaSees(topic)) && !wanted.shared();
        attempt++) {
      topic = TopicNames.withSuffix(wanted.topic(), wanted.table(), attempt);
    }
    return new Placement(wanted.table(), topic, wanted.shared(), wanted.shards());
  }

  private void missing() {
    throw new PipelineException("the topic " + partition.topic() + " does not exist");
  }
}
