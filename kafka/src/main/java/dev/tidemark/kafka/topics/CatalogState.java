package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.TopicTemplate;
import dev.tidemark.follow.catalog.TableRecords;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.MarkKey;
import dev.tidemark.source.gate.GateHistories;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** What the catalog's records add up to, from its beginning or from a snapshot. */
final class CatalogState {
  /** Names that come back soon, as those of weekdays do, then need no search of the archive. */
  private static final int RECENT_TOMBSTONES = 100;

  private final TableRecords tables = new TableRecords();
  private final Map<String, Uuid> ownedTopics = new HashMap<>();
  private final List<List<TableName>> formerNames = new ArrayList<>();
  private final Set<String> configs = new TreeSet<>();

  final GateHistories gates = new GateHistories();
  private final NameFilter archived;
  private @Nullable Binding binding;
  private @Nullable MarkKey markKey;
  private @Nullable String comparedUnder;

  CatalogState(byte[] archived) {
    this.archived = new NameFilter(archived);
  }

  Optional<Binding> binding() {
    return Optional.ofNullable(binding);
  }

  @Nullable MarkKey markKey() {
    return markKey;
  }

  Map<TableName, TableRecord> tables() {
    return tables.all();
  }

  Set<KeyedTopic> keyedTopics() {
    return tables.keyedTopics();
  }

  List<List<TableName>> formerNames() {
    return List.copyOf(formerNames);
  }

  Map<String, Uuid> ownedTopics() {
    return Map.copyOf(ownedTopics);
  }

  Set<String> configs() {
    return Set.copyOf(configs);
  }

  boolean wasComparedUnder(String leadership) {
    return leadership.equals(comparedUnder);
  }

  boolean isPlaced(TableName name) {
    return tables.of(name) != null;
  }

  boolean hasArchive() {
    return !archived.isEmpty();
  }

  boolean mayBeArchived(TableName name) {
    return !isPlaced(name) && archived.mayHold(name.toString());
  }

  boolean mayKnow(TableName name) {
    return isPlaced(name) || mayBeArchived(name);
  }

  /**
   * Whether an archived table may have left records in this topic, which is named as Kafka sees it.
   */
  boolean mayBeArchivedTopic(String topic) {
    return tables.holderOf(topic) == null && archived.mayHold(topic);
  }

  void apply(CatalogRecord record) {
    if (record.under() != null && !record.under().equals(binding)) {
      return;
    }
    configs.addAll(record.configs());
    comparedUnder = record.comparedUnder() == null ? comparedUnder : record.comparedUnder();
    Binding offered = record.binding();
    boolean binds = offered != null && (binding == null || offered.supersedes(binding));
    if (record.markKey() != null && (markKey == null || binds)) {
      markKey = record.markKey();
    }
    if (offered != null && binds) {
      if (binding != null && binding.epoch() != offered.epoch()) {
        forgetRelations();
      }
      if (binding != null) {
        offered.takeOver(gates, binding);
      }
      binding = offered;
    }
    if (record.snapshot() != null) {
      record.gates().forEach(gates::restore);
      formerNames.addAll(record.snapshot().formerNames());
      tables.restore(record.tables(), record.snapshot().keyedTopics());
    } else {
      var _ = gates.reviseGates(record.gates(), binding == null ? 0 : binding.epoch());
      record.tables().forEach(table -> write(table, record.ownedTopics() == null));
    }
    if (record.ownedTopics() != null) {
      record.ownedTopics().forEach((topic, id) -> ownedTopics.put(topic, Uuid.fromString(id)));
    }
  }

  /** With {@code salvaged}, its topic may have been written to without a claim. */
  private void write(TableRecord offered, boolean salvaged) {

    tables.write(offered);
    TableRecord now = tables.of(offered.name());
    if (now == null) {
      return;
    }
    if (salvaged) {
      ownedTopics.putIfAbsent(now.placement().topic(), Uuid.ZERO_UUID);
      now.eventsTopics().forEach(events -> ownedTopics.putIfAbsent(events.topic(), Uuid.ZERO_UUID));
    }
  }

  /**
   * This state without the oldest of these tombstones, and without their placements and topics.
   * Empty while that would save little.
   */
  Optional<CatalogRecord> snapshot(Set<Tombstone> forgotten, long basis) {
    List<TableName> idle =
        tables().values().stream()
            .filter(table -> table.isBuried() && table.leaving() == null)
            .filter(table -> table.tombstone() != null && forgotten.contains(table.tombstone()))
            .filter(table -> !holdsSharedTopic(table) && !table.hasOwnDealing())
            // Only its record says that an events topic is the pipeline's.
            .filter(table -> table.eventsTopics().isEmpty())
            .map(TableRecord::name)
            .toList();
    return idle.size() < 2 * RECENT_TOMBSTONES
        ? Optional.empty()
        : Optional.of(without(idle.subList(0, idle.size() - RECENT_TOMBSTONES), basis));
  }

  /** This state as one record, with these tables moved to the archive. */
  CatalogRecord without(List<TableName> buried, long basis) {
    Map<TableName, TableRecord> kept = new LinkedHashMap<>(tables());
    Map<String, String> ids = new TreeMap<>();
    ownedTopics.forEach((topic, id) -> ids.put(topic, id.toString()));
    NameFilter names = new NameFilter(archived.save());
    for (TableName name : buried) {
      names.add(name.toString());
      Placement placement = requireNonNull(kept.remove(name)).placement();
      if (!placement.shared()) {
        ids.remove(placement.topic());
        names.add(TopicTemplate.asKafkaSees(placement.topic()));
      }
    }
    List<KeyedTopic> keyed =
        keyedTopics().stream()
            .filter(one -> one.table() == null || kept.containsKey(one.table()))
            .toList();
    return new CatalogRecord(
        binding,
        List.copyOf(kept.values()),
        ids,
        basis,
        new CatalogRecord.Snapshot(names.save(), formerNames(), keyed),
        gates.gates(),
        markKey,
        null,
        List.copyOf(configs),
        comparedUnder);
  }

  /** In another history of the source, a relation's id may be that of any other table. */
  private void forgetRelations() {
    Map<Long, List<TableName>> names = new TreeMap<>();
    for (TableRecord table : tables().values()) {
      for (long relation : table.relations()) {
        names.computeIfAbsent(relation, _ -> new ArrayList<>()).add(table.name());
      }
    }
    tables.forgetRelations();
    names.remove(0L);
    names.values().stream()
        .filter(own -> own.size() > 1)
        .map(List::copyOf)
        .forEach(formerNames::add);
  }

  /**
   * One tombstone stays for each shared topic, so that the topic's next table still finds it ours.
   */
  private boolean holdsSharedTopic(TableRecord table) {
    return Stream.concat(table.earlier().stream(), Stream.of(table.placement()))
        .filter(Placement::shared)
        .anyMatch(one -> one.equals(tables.holderOf(TopicTemplate.asKafkaSees(one.topic()))));
  }
}
