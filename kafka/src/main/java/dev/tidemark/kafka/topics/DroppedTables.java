package dev.tidemark.kafka.topics;

import dev.tidemark.config.TopicTemplate;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.SchemaJson;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/**
 * The archive of dropped tables. A merger leaves each one's last report in the schemas topic for
 * consumers, and that has all that a tombstone says.
 */
final class DroppedTables {
  private DroppedTables() {}

  /** Reads the whole topic. */
  static Map<TableName, Tombstone> read(Topics topics, Predicate<Placement> wanted) {
    Map<TableName, Tombstone> latest = new TreeMap<>();
    placements(topics, wanted).forEach(dead -> latest.put(dead.placement().table(), dead));
    return latest;
  }

  /** One for each placement, by name and then by version. */
  private static Collection<Tombstone> placements(Topics topics, Predicate<Placement> wanted) {
    Map<Placement.Id, Tombstone> found = new TreeMap<>();
    for (int shard = 0; shard < topics.shards(); shard++) {
      topics.readAll(
          Topic.SCHEMAS,
          shard,
          value ->
              SchemaJson.tombstones(value)
                  .filter(dead -> wanted.test(dead.placement()))
                  .forEach(dead -> found.merge(dead.placement().id(), dead, Tombstone::and)));
    }
    return found.values();
  }

  /**
   * The record that brings back the archived tables with these records' names or topics, if there
   * are any. One that is back holds its topic again, so that another table gets a suffix.
   */
  static Optional<CatalogRecord> namesakes(
      Topics topics, CatalogState state, List<TableRecord> fresh, long basis) {
    Set<TableName> names =
        fresh.stream()
            .map(TableRecord::name)
            .filter(state::mayBeArchived)
            .collect(Collectors.toCollection(HashSet::new));
    Set<String> topicNames =
        fresh.stream()
            .map(TableRecord::placement)
            .map(table -> TopicTemplate.asKafkaSees(table.topic()))
            .filter(state::mayBeArchivedTopic)
            .collect(Collectors.toSet());
    if (names.isEmpty() && topicNames.isEmpty()) {
      return Optional.empty();
    }
    if (!topicNames.isEmpty()) {
      names.addAll(
          read(topics, table -> topicNames.contains(TopicTemplate.asKafkaSees(table.topic())))
              .keySet());
    }
    names.removeIf(state::isPlaced);
    Collection<Tombstone> found = placements(topics, table -> names.contains(table.table()));
    Map<String, String> written = new TreeMap<>();
    found.stream()
        .filter(dead -> dead.hasOutput() && !dead.placement().shared())
        .forEach(dead -> written.put(dead.placement().topic(), Uuid.ZERO_UUID.toString()));
    written.keySet().removeAll(state.ownedTopics().keySet());
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(new CatalogRecord(null, unarchived(found), written, basis, null));
  }

  private static List<TableRecord> unarchived(Collection<Tombstone> placements) {
    return placements.stream()
        .collect(
            Collectors.groupingBy(
                dead -> dead.placement().table(), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(own -> TableRecord.ofBuried(own).withVersion(1))
        .toList();
  }
}
