package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.config.TopicNaming;
import dev.tidemark.config.TopicTemplate;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.LaneKey;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Description;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps the debezium leaves of each partitioned table's topic on the same shards. A key can pass
 * between them, and a sink that goes by key needs its delete and its return in one Kafka partition,
 * which in a shared topic is the shard. An instance serves one look at the catalog.
 */
public final class Families {
  private final Config config;
  private final int shards;
  private final Collection<TableRecord> records;

  /** For each family's topic, the leaf whose shards the others get. */
  private final Map<String, Placement> models = new LinkedHashMap<>();

  /** By their parents, the tables that have been started in shared topics; the latest last. */
  private final Map<List<TableName>, List<Placement>> siblings = new HashMap<>();

  /** Topics whose leaves have rows on different shards. Only an upgrade brings those. */
  private final Set<String> scattered = new HashSet<>();

  /** The tables whose keys no longer fit their topics, each with what its operator is told. */
  private final Map<Placement.Id, String> outgrown = new HashMap<>();

  /** The sections that would put a table which is no partition into a family's topic. */
  private final Set<Reservation> reserved = new HashSet<>();

  /** For each root's events topic that has been asked about, the shard that writes it. */
  private final Map<String, Integer> eventsShards = new HashMap<>();

  private record Reservation(String topic, String section, TableName root) {}

  public Families(Config config, int shards, Collection<TableRecord> records) {
    this.config = config;
    this.shards = shards;
    this.records = records;
    for (TableRecord record : records) {
      Placement leaf = record.placement();
      if (leaf.shared() && record.admission() != null) {
        siblings.computeIfAbsent(record.parents(), _ -> new ArrayList<>()).add(leaf);
      }
      if (leaf.family() && record.admission() != null) {
        Placement model = models.putIfAbsent(leaf.topic(), leaf);
        if (model != null && !model.shards().equals(leaf.shards())) {
          scattered.add(leaf.topic());
        }
      }
    }
    // The deletes of leaves that have gone may be yet to be read.
    for (TableRecord record : records) {
      record.earlier().forEach(this::offer);
      offer(record.placement());
      Dealings.objection(record).ifPresent(why -> outgrown.put(record.placement().id(), why));
    }
  }

  /** How many tables the catalog had at this look, in families or not. */
  int knownTables() {
    return records.size();
  }

  private void offer(Placement leaf) {
    if (leaf.family()) {
      models.putIfAbsent(leaf.topic(), leaf);
      config
          .topics()
          .sectionOf(leaf.table())
          .ifPresent(section ->
              reserved.add(new Reservation(leaf.topic(), section, leaf.parents().getLast())));
    }
  }

  /** Whether the config makes a table with these parents a leaf of a family. */
  public static boolean isLeaf(Config config, TableName table, List<TableName> parents) {
    return config.topics().isFamilyTopic(table, parents)
        && config.table(table).format().hasKeyedSinks();
  }

  /**
   * The placement that the config means, on the {@code chosen} shards unless it is a leaf's. A
   * table that a pattern of names gives a topic may become its first leaf, so it gets a leaf's
   * shards.
   */
  Placement place(TableName table, List<TableName> parents, List<Integer> chosen) {
    TopicNaming topics = config.topics();
    Placement meant = withAllLanes(chosen, lanes -> topics.place(table, parents, lanes));
    if (!parents.isEmpty()) {
      return besideSiblings(table, parents).orElseGet(() -> besideEventsOfRoot(fit(meant)));
    }
    if (shutsOut(meant)) {
      return withAllLanes(chosen, lanes -> topics.aside(table, lanes));
    }
    return sharingSection(meant).filter(section -> !section.matches("(.*\\.)?\\*")).isPresent()
        ? topics.place(table, parents, shardsOfTopic(meant)).with(Placement.Tie.ROOT)
        : meant;
  }

  /**
   * A node may have an earlier config, which means another topic for partitions that will not move.
   * A new one goes with those, as no later config could bring it back to them.
   */
  private Optional<Placement> besideSiblings(TableName table, List<TableName> parents) {
    return siblings.getOrDefault(parents, List.of()).reversed().stream()
        .filter(other -> config.includes(other.table()))
        .findFirst()
        .filter(other -> config.topics().conflict(other, parents).isPresent())
        .filter(other -> !Widening.isAskedFor(config, other) && misfit(other).isEmpty())
        .map(other -> {
          Placement leaf = new Placement(table, other.topic(), true, other.shards(), parents);
          return other.family()
              ? leaf.inFamily(other.shards(), other.laneKey())
              : leaf.with(other.tie());
        });
  }

  /**
   * A key can pass between the partitions that share a debezium events topic too. Each first lane
   * writes to its shard's partition of that, so those lanes get one shard.
   */
  private Placement besideEventsOfRoot(Placement leaf) {
    EventsTopic events = config.events(leaf, leaf.parents()).orElse(null);
    if (leaf.family() || events == null || !events.ofRoot()) {
      return leaf;
    }

    int home = eventsShards.computeIfAbsent(events.topic(), this::shardOfEvents);
    List<Integer> lanes = new ArrayList<>(leaf.shards());
    Collections.swap(lanes, 0, Math.max(0, lanes.indexOf(home)));
    lanes.set(0, home);
    return new Placement(
            leaf.table(), leaf.topic(), leaf.shared(), List.copyOf(lanes), leaf.parents())
        .with(leaf.tie());
  }

  private int shardOfEvents(String topic) {
    return records.stream()
        .filter(record -> !record.placement().parents().isEmpty())
        .flatMap(record -> record.eventsTopics().stream())
        .filter(known -> TopicTemplate.standsFor(known.topic(), topic))
        .map(Placement::shards)
        .findFirst()
        .orElseGet(() -> ShardChooser.byName(topic, 1, shards))
        .getFirst();
  }

  /** For a table that gets other lanes in the topic that it has. */
  Placement inTopicOf(Placement placed, List<TableName> parents, List<Integer> chosen) {
    return withAllLanes(
        chosen,
        lanes -> new Placement(placed.table(), placed.topic(), placed.shared(), lanes, parents));
  }

  /**
   * Every choice of shards becomes lanes here, one for each. A shared topic has room for one lane
   * in each shard, so the others get further shards.
   */
  private Placement withAllLanes(List<Integer> chosen, Function<List<Integer>, Placement> place) {
    Placement placed = place.apply(chosen);
    if (placed.lanes() == chosen.size()) {
      return placed;
    }
    List<Integer> all = ShardChooser.byName(placed.table().toString(), shards, shards);
    return place.apply(
        Stream.concat(chosen.stream(), all.stream()).distinct().limit(chosen.size()).toList());
  }

  /**
   * Its name picks other shards once the pipeline has grown, so a table that has the topic decides.
   */
  private List<Integer> shardsOfTopic(Placement table) {
    return records.stream()
        .map(TableRecord::placement)
        .filter(other -> other.tie() == Placement.Tie.ROOT && other.parents().isEmpty())
        .filter(other -> other.topic().equals(table.topic()) && other.lanes() == table.lanes())
        .map(Placement::shards)
        .findFirst()
        .orElseGet(() -> ShardChooser.byName(table.topic(), table.lanes(), shards));
  }

  /** Whether the table may have this placement's topic only as a partition. */
  boolean shutsOut(Placement table) {
    return sharingSection(table)
        .filter(section ->
            reserved.stream()
                .anyMatch(family ->
                    family.section().equals(section)
                        && !family.root().equals(table.table())
                        && TopicTemplate.standsFor(family.topic(), table.topic())))
        .isPresent();
  }

  private Optional<String> sharingSection(Placement table) {
    return table.shared() && config.table(table.table()).format().hasKeyedSinks()
        ? config.topics().sectionOf(table.table())
        : Optional.empty();
  }

  /**
   * As this, but with its family's shards if it is a leaf. The first leaves of a topic may be
   * placed by two nodes at once, so its name picks them.
   */
  Placement fit(Placement table) {
    if (!table.shared() || !isLeaf(config, table.table(), table.parents())) {
      return table;
    }
    Placement model =
        Optional.ofNullable(models.get(table.topic()))
            .or(() ->
                models.values().stream()
                    .filter(other -> TopicTemplate.standsFor(other.topic(), table.topic()))
                    .findFirst())
            .orElseGet(() -> table.inFamily(shardsOfTopic(table), null));
    models.putIfAbsent(table.topic(), model);
    Placement leaf = table.inFamily(model.shards(), model.laneKey());
    offer(leaf);
    return leaf;
  }

  /** The description, or a refusal in its place. */
  Description review(PendingTable table, Description description) {
    if (!(description instanceof Description.Usable(Shape shape))) {
      return description;
    }
    return misfitOfTopic(table.placement())
        .filter(_ -> !shape.key().isEmpty())
        .or(() -> takenTopic(table.placement(), table.record().parents()))
        .<Description>map(reason -> new Description.Refused(table.name(), reason))
        .orElse(description);
  }

  /**
   * A topic is laid out either for one table or for several, so the catalog gives the other kind a
   * suffix. Its consumers know nothing of that topic, unless it has had records already.
   */
  private Optional<String> takenTopic(Placement table, List<TableName> parents) {
    String meant = config.topics().place(table.table(), parents, table.shards()).topic();
    if (meant.equals(table.topic())
        || !TopicTemplate.standsFor(table.topic(), meant)
        || records.stream().anyMatch(other -> other.hasWrittenTo(table.topic()))) {
      return Optional.empty();
    }
    return records.stream()
        .flatMap(other -> Stream.concat(other.earlier().stream(), Stream.of(other.placement())))
        .filter(other -> other.topic().equals(meant) && other.shared() != table.shared())
        .findFirst()
        .map(other ->
            "its topic %s was made for %s, which cannot change; have its consumers read %s, and set topic = \"%3$s\" for %s"
                .formatted(
                    meant,
                    other.shared() ? "several tables" : other.table() + " alone",
                    table.topic(),
                    parents.isEmpty() ? "it" : "it or its parent"));
  }

  /**
   * Why a sink that goes by key cannot trust the table's topic, if the table has a key. No order
   * can be had across Kafka partitions, so such a table may move to another topic.
   */
  public Optional<String> misfit(Placement table) {
    return misfitOfTopic(table).or(() -> Optional.ofNullable(outgrown.get(table.id())));
  }

  private Optional<String> misfitOfTopic(Placement table) {
    if (table.family() && scattered.contains(table.topic())) {
      return Optional.of(
          "the partitions in %s lie in different Kafka partitions, so a sink that goes by key could lose a row that passes between them; set another topic for their table, and have its consumers read that"
              .formatted(table.topic()));
    }
    LaneKey key = table.laneKey();
    return key != null
            && key.splitsNumbers()
            && config.table(table.table()).format().hasKeyedSinks()
            && !config.output().decimalStrings()
        ? Optional.of(
            "%s has keys such as 1.0 and 1.00 in different Kafka partitions, so a sink that goes by key could lose a row; set another topic, and have its consumers read that"
                .formatted(table.topic()))
        : Optional.empty();
  }
}
