package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.SinkKey;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps each table's {@link Dealing} on record, ahead of the mark that goes by it. A coordinator
 * audits every table, so one that an earlier release began gets its record too, and its {@link
 * SinkKey}.
 */
final class Dealings {
  private final Config config;
  private final Placements placements;
  private final Session session;
  private final List<PendingTable> tables;
  private final ToldShapes told;
  private final TopicKeys keys;
  private final boolean followsALoss;
  private final Map<Long, Long> files;
  private final Map<TableName, TableRecord> revised = new LinkedHashMap<>();
  private final Map<String, Set<Dealing>> families = new HashMap<>();

  /** For one batch. Call it before the tables are described. */
  Dealings(
      Config config,
      Placements placements,
      Session session,
      ToldShapes told,
      TopicKeys keys,
      boolean followsALoss,
      List<PendingTable> tables) {
    this.config = config;
    this.placements = placements;
    this.session = session;
    this.tables = tables;
    this.told = told;
    this.keys = keys;
    this.followsALoss = followsALoss;
    files = readFiles();
  }

  /** Whether a sink goes by this table's key, and could find a row in two partitions. */
  static boolean applyTo(Config config, Placement table, Shape shape) {
    return mayApplyTo(config, table) && !shape.key().isEmpty();
  }

  private static boolean mayApplyTo(Config config, Placement table) {
    return table.lanes() > 1 && config.table(table.table()).format().hasKeyedSinks();
  }

  /** Why a table whose key has outgrown its dealing cannot go on in its topic. */
  static Optional<String> objection(TableRecord table) {
    return Optional.ofNullable(table.dealing())
        .filter(Dealing::outgrown)
        .map(dealing ->
            "the Kafka partitions of %s went by (%s), which does not suit its present key, so a sink that goes by key could lose the rows that change partition; restore the key, or set another topic that it has not had, and have its consumers read that from empty state"
                .formatted(table.placement().topic(), String.join(", ", dealing.names())));
  }

  /** The tables with their records brought up to date, less those that have changed meanwhile. */
  List<PendingTable> record(Map<TableName, Description> descriptions) {
    Map<Long, Long> later = readFiles();
    List<PendingTable> steady = new ArrayList<>(tables);
    steady.removeIf(table -> fileOf(table, files) != fileOf(table, later));
    // Only a leaf that has had a column's former name can follow its rename.
    steady.stream()
        .sorted(Comparator.comparing(table -> table.record().dealing() == null))
        .forEachOrdered(table -> {
          if (descriptions.get(table.name()) instanceof Description.Usable(Shape shape)) {
            TableRecord record = revise(table, shape);
            if (!record.equals(table.record())) {
              revised.put(table.name(), record);
            }
          }
        });
    placements.offer(List.copyOf(revised.values()));
    revised.replaceAll((_, record) -> record.withVersion(record.version() + 1));
    return steady.stream()
        .map(table ->
            new PendingTable(
                table.listing(),
                revised.getOrDefault(table.name(), table.record()),
                table.lanes(),
                table.need()))
        .filter(table -> table.record().equals(placements.record(table.name())))
        .toList();
  }

  private TableRecord revise(PendingTable table, Shape shape) {
    TableRecord record = table.record();
    if (record.sinkKey() == null && config.table(table.name()).format().hasKeyedSinks()) {
      record = record.withSinkKey(unrecordedKey(table, shape).orElse(null));
    }
    return applyTo(config, table.placement(), shape)
        ? record.withDealing(choose(table, shape))
        : record;
  }

  /**
   * A start records its own key. This finds one that an earlier release has not recorded, or that
   * the catalog has lost or let go of, before a start with a poorer one.
   */
  private Optional<SinkKey> unrecordedKey(PendingTable table, Shape shape) {
    if (table.need() == RequiredAction.AUDIT) {
      return SinkKey.of(shape, table.placement());
    }
    Optional<SinkKey> next = SinkKey.of(shape, table.placement());
    if (next.filter(key -> !key.qualified()).isPresent()
        || TopicKeys.hasStopped(table.placement(), table.lanes())) {
      return Optional.empty();
    }
    if (next.isEmpty() && table.lanes().stream().anyMatch(LaneProgress::hasRowsInKeyedSinks)) {
      return told.keys().latestOf(table.placement());
    }
    boolean mayBeArchived = table.record().tombstone() != null && !table.placement().family();
    return table.record().admission() == null
            && (followsALoss || mayBeArchived)
            && !keys.areOnRecord(table.placement())
        ? told.keys().everOf(table.placement())
        : Optional.empty();
  }

  /** The catalog may have lost it, or let go of the name, or never have had it. */
  private Optional<Dealing> unrecorded(PendingTable table) {
    return followsALoss
            || table.record().tombstone() != null
            || table.lanes().stream().anyMatch(lane -> lane.seq() > 0 || lane.hasRowsInKeyedSinks())
        ? told.dealingOf(table)
        : Optional.empty();
  }

  /** Leaves that had keys of their own may have dealt them out in several ways, which is none. */
  private Dealing choose(PendingTable table, Shape shape) {
    long file = fileOf(table, files);
    Dealing own =
        Optional.ofNullable(table.record().dealing()).or(() -> unrecorded(table)).orElse(null);
    Set<Dealing> siblings = siblings(table.placement(), shape);
    List<Dealing> earlier = Stream.concat(Stream.ofNullable(own), siblings.stream()).toList();
    List<Dealing> fitting =
        earlier.stream()
            .flatMap(
                last -> last.in(shape, file).filter(next -> !confusesKeys(last, next)).stream())
            .distinct()
            .toList();
    boolean movesOwnRows =
        own != null
            && own.relation() == shape.relation()
            && own.in(shape, file).isEmpty()
            && fitting.stream().noneMatch(next -> next.names().equals(own.names()));
    if (fitting.size() == 1 && !movesOwnRows) {
      siblings.add(fitting.getFirst().forSiblings());
      return fitting.getFirst();
    }
    return earlier.isEmpty() || !mayHaveRecords(table)
        ? first(table.record(), shape, file)
        : earlier.getFirst().asOutgrown();
  }

  /**
   * A plain table that a pattern has put into a family's topic may hold a leaf's future rows, under
   * a narrower key. Of several, the one counts whose key comes nearest to this one.
   */
  private Dealing first(TableRecord record, Shape shape, long file) {
    Placement table = record.placement();
    Predicate<Placement> isBeside =
        other ->
            other.shared()
                && other.tie() == Placement.Tie.ROOT
                && other.topic().equals(table.topic());
    Stream<TableRecord> others =
        record.admission() == null && isBeside.test(table)
            ? Stream.concat(revised.values().stream(), placements.records().stream())
            : Stream.empty();
    return others
        .filter(other -> !other.placement().family() && isBeside.test(other.placement()))
        .flatMap(other -> Stream.ofNullable(other.dealing()))
        .flatMap(dealing -> dealing.in(shape, file).stream())
        .max(Comparator.comparingInt(dealing -> dealing.parts().size()))
        .orElseGet(() -> Dealing.of(shape, file, table));
  }

  /** With no schema a key lacks its decimal's scale, so 10 and 1.0 are one Kafka key. */
  private boolean confusesKeys(Dealing last, Dealing next) {
    return !config.output().debeziumSchemas()
        && !config.output().decimalStrings()
        && last.isRescaledIn(next);
  }

  /** Those of the leaves from which a key can pass to this table. */
  private Set<Dealing> siblings(Placement table, Shape shape) {
    Attachment attachment = shape.attachment();
    if (!table.family() || attachment == null || !attachment.keyed()) {
      return new LinkedHashSet<>();
    }
    return families.computeIfAbsent(
        table.topic(),
        topic ->
            placements.records().stream()
                .filter(leaf -> leaf.placement().family() && leaf.placement().topic().equals(topic))
                .flatMap(leaf -> Stream.ofNullable(leaf.dealing()))
                .map(Dealing::forSiblings)
                .collect(Collectors.toCollection(LinkedHashSet::new)));
  }

  /** By relation. */
  private Map<Long, Long> readFiles() {
    List<Long> relations =
        tables.stream()
            .filter(table -> mayApplyTo(config, table.placement()))
            .map(table -> table.listing().relation())
            .toList();
    return relations.isEmpty()
        ? Map.of()
        : session.fingerprints(relations).stream()
            .collect(Collectors.toMap(Fingerprint::relation, Fingerprint::file));
  }

  private static long fileOf(PendingTable table, Map<Long, Long> files) {
    return files.getOrDefault(table.listing().relation(), 0L);
  }

  private static boolean mayHaveRecords(PendingTable table) {
    return table.placement().family()
        || table.record().tombstone() != null
        || table.lanes().size() < table.placement().lanes()
        || table.lanes().stream().anyMatch(lane -> lane.seq() > 0 || Departures.mayDelete(lane));
  }
}
