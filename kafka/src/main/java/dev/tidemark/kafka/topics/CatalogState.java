package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.TopicTemplate;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** What the catalog's records add up to, from its beginning or from a snapshot. */
final class CatalogState {
  /** Names that come back soon, as those of weekdays do, then need no search of the archive. */
  private static final int RECENT_TOMBSTONES = 100;

  private final Map<TableName, Placement> placements = new HashMap<>();

  /** The first placement in each topic, by the name that Kafka sees. */
  private final Map<String, Placement> takenTopics = new HashMap<>();

  private final Set<Route> routes = new LinkedHashSet<>();
  private final Map<String, Uuid> ownedTopics = new HashMap<>();

  /** The one that was written last comes last. */
  private final Map<TableName, Tombstone> tombstones = new LinkedHashMap<>();

  private final List<List<TableName>> formerNames = new ArrayList<>();

  final Withholdings withholdings = new Withholdings();
  private final NameFilter archived;
  private @Nullable Binding binding;

  CatalogState(byte[] archived) {
    this.archived = new NameFilter(archived);
  }

  Optional<Binding> binding() {
    return Optional.ofNullable(binding);
  }

  List<Route> routes() {
    return List.copyOf(routes);
  }

  List<List<TableName>> formerNames() {
    return List.copyOf(formerNames);
  }

  Map<TableName, Tombstone> tombstones() {
    return Map.copyOf(tombstones);
  }

  Map<String, Uuid> ownedTopics() {
    return Map.copyOf(ownedTopics);
  }

  Route inForce(Route route) {
    return new Route(
        route.relation(), placements.getOrDefault(route.placement().table(), route.placement()));
  }

  boolean has(Route route) {
    return routes.contains(inForce(route));
  }

  boolean isPlaced(TableName name) {
    return placements.containsKey(name);
  }

  boolean hasArchive() {
    return !archived.isEmpty();
  }

  boolean mayBeArchived(TableName name) {
    return !isPlaced(name) && archived.mayHold(name.toString());
  }

  /**
   * Whether an archived table may have left records in this topic, which is named as Kafka sees it.
   */
  boolean mayBeArchivedTopic(String topic) {
    return !takenTopics.containsKey(topic) && archived.mayHold(topic);
  }

  void apply(CatalogRecord record) {
    Binding offered = record.binding();
    if (offered != null && (binding == null || offered.supersedes(binding))) {
      if (binding != null && !Epochs.shareHistory(binding.epoch(), offered.epoch())) {
        forgetRelations();
      }
      binding = offered;
    }
    record
        .withholdings()
        .forEach(record.snapshot() == null ? withholdings::revise : withholdings::restore);
    if (record.snapshot() != null) {
      formerNames.addAll(record.snapshot().formerNames());
    }
    for (Route route : record.routes()) {
      routes.add(new Route(route.relation(), place(route.placement(), record)));
    }
    for (Tombstone dead : record.tombstones()) {
      Placement placement = place(dead.placement(), record);
      if (record.snapshot() == null) {
        Route.of(dead).map(this::inForce).forEach(routes::remove);
        withholdings.bury(dead);
      }
      Tombstone earlier = tombstones.remove(placement.table());
      tombstones.put(
          placement.table(),
          (earlier == null ? Tombstone.of(placement, List.of()) : earlier).and(dead));
    }
    if (record.ownedTopics() != null) {
      record.ownedTopics().forEach((topic, id) -> ownedTopics.put(topic, Uuid.fromString(id)));
    }
  }

  /**
   * This state without the oldest of these tombstones, and without their placements and topics.
   * Empty while that would save little.
   */
  Optional<CatalogRecord> snapshot(Set<Tombstone> forgotten, long basis) {
    Set<TableName> routed = new HashSet<>();
    routes.forEach(route -> routed.add(route.placement().table()));
    List<TableName> idle =
        tombstones.values().stream()
            .filter(forgotten::contains)
            .map(Tombstone::placement)
            .filter(table -> !routed.contains(table.table()) && !holdsSharedTopic(table))
            .map(Placement::table)
            .toList();
    if (idle.size() < 2 * RECENT_TOMBSTONES) {
      return Optional.empty();
    }
    Map<TableName, Tombstone> kept = new LinkedHashMap<>(tombstones);
    Map<String, String> ids = new TreeMap<>();
    ownedTopics.forEach((topic, id) -> ids.put(topic, id.toString()));
    NameFilter names = new NameFilter(archived.save());
    for (TableName name : idle.subList(0, idle.size() - RECENT_TOMBSTONES)) {
      names.add(name.toString());
      Placement placement = requireNonNull(kept.remove(name)).placement();
      if (!placement.shared()) {
        ids.remove(placement.topic());
        names.add(TopicTemplate.asKafkaSees(placement.topic()));
      }
    }
    return Optional.of(
        new CatalogRecord(
            binding,
            routes(),
            ids,
            List.copyOf(kept.values()),
            basis,
            new CatalogRecord.Snapshot(names.save(), formerNames()),
            withholdings.all()));
  }

  /** In another history of the source, a relation's id may be that of any other table. */
  private void forgetRelations() {
    List<Route> earlier = routes();
    routes.clear();
    Map<Long, List<TableName>> names = new TreeMap<>();
    for (Route route : earlier) {
      routes.add(new Route(0, route.placement()));
      names
          .computeIfAbsent(route.relation(), _ -> new ArrayList<>())
          .add(route.placement().table());
    }
    names.remove(0L);
    names.values().stream()
        .filter(own -> own.size() > 1)
        .map(List::copyOf)
        .forEach(formerNames::add);
    withholdings.forgetRelations();
  }

  /**
   * One tombstone stays for each shared topic, so that the topic's next table still finds it ours.
   */
  private boolean holdsSharedTopic(Placement table) {
    return table.shared()
        && table.equals(takenTopics.get(TopicTemplate.asKafkaSees(table.topic())));
  }

  private Placement place(Placement wanted, CatalogRecord record) {
    Placement placed = placements.computeIfAbsent(wanted.table(), _ -> reserveTopic(wanted));
    if (record.ownedTopics() == null) {
      ownedTopics.putIfAbsent(placed.topic(), Uuid.ZERO_UUID);
    }
    return placed;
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
}
