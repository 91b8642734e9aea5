package dev.tidemark.follow.catalog;

import dev.tidemark.config.TopicTemplate;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** What the writes of tables' records add up to. All who meet them in one order agree. */
public final class TableRecords {
  /** The one that was written last comes last. */
  private final Map<TableName, TableRecord> records = new LinkedHashMap<>();

  /** The first placement in each topic, by the name that Kafka sees. */
  private final Map<String, Placement> takenTopics = new HashMap<>();

  /** The same for events topics, none of which is among those. */
  private final Map<String, Placement> eventsTopics = new HashMap<>();

  /** Like a topic's claim, this outlasts the record that brought it. */
  private final Set<KeyedTopic> keyedTopics = new LinkedHashSet<>();

  /** A copy, in the order of the latest writes. */
  public Map<TableName, TableRecord> all() {
    return Collections.unmodifiableMap(new LinkedHashMap<>(records));
  }

  public @Nullable TableRecord of(TableName name) {
    return records.get(name);
  }

  /** The first placement in the topic, which is named as Kafka sees it. */
  public @Nullable Placement holderOf(String topic) {
    return takenTopics.get(topic);
  }

  /** A copy, in the order in which they got their keys. */
  public Set<KeyedTopic> keyedTopics() {
    return Collections.unmodifiableSet(new LinkedHashSet<>(keyedTopics));
  }

  /** The record stands if it directly follows the one in force. Its topic may get a suffix. */
  public void write(TableRecord record) {
    TableRecord last = records.get(record.name());
    if (record.version() == (last == null ? 0 : last.version()) + 1) {
      boolean placed = last != null && last.placement().version() == record.placement().version();
      records.remove(record.name());
      put(reserveEventsTopics(placed ? record : record.withTopic(reserve(record))));
    }
  }

  /** Replaces everything with what {@link #all} and {@link #keyedTopics} once gave. */
  public void restore(Collection<TableRecord> saved, Collection<KeyedTopic> keyed) {
    records.clear();
    takenTopics.clear();
    eventsTopics.clear();
    keyedTopics.clear();
    keyedTopics.addAll(keyed);
    for (TableRecord record : saved) {
      put(record);
      record.earlier().forEach(this::reserve);
      reserve(record);
      var _ = reserveEventsTopics(record);
    }
  }

  private void put(TableRecord record) {
    records.put(record.name(), record);
    if (record.sinkKey() != null) {
      keyedTopics.add(KeyedTopic.of(record.placement(), record.sinkKey().qualified()));
    }
  }

  /** For a new history of the source. A write that was based on the old one no longer stands. */
  public void forgetRelations() {
    records.replaceAll((_, record) -> record.withoutRelations().withVersion(record.version() + 1));
  }

  /** A table that gets more lanes in its own topic stays there. */
  private String reserve(TableRecord record) {
    Placement next = record.placement();
    if (!record.earlier().isEmpty() && widens(record.earlier().getLast(), next)) {
      takenTopics.put(TopicTemplate.asKafkaSees(next.topic()), next);
    }
    return reserve(next);
  }

  /**
   * Of two tables whose topics Kafka would confuse, the later one gets a suffix. Tables that mean
   * to share a topic get the same suffix.
   */
  private String reserve(Placement wanted) {
    return reserve(wanted, takenTopics, eventsTopics, TableRecords::mayShare);
  }

  private TableRecord reserveEventsTopics(TableRecord record) {
    BiPredicate<Placement, Placement> mayShare =
        (first, later) -> mayShare(first, later) && (first.shared() || first.equals(later));
    return record.eventsTopics().isEmpty()
        ? record
        : record.withEventsTopics(
            record.eventsTopics().stream()
                .map(one -> one.withTopic(reserve(one, eventsTopics, takenTopics, mayShare)))
                .toList());
  }

  private static String reserve(
      Placement wanted,
      Map<String, Placement> ofItsKind,
      Map<String, Placement> others,
      BiPredicate<Placement, Placement> mayShare) {
    String owner = wanted.shared() ? wanted.topic() : wanted.table().toString();
    Placement placed = wanted;
    for (int attempt = 0; ; attempt++) {
      String seen = TopicTemplate.asKafkaSees(placed.topic());
      Placement holder = placed;
      if (!others.containsKey(seen)
          && mayShare.test(ofItsKind.computeIfAbsent(seen, _ -> holder), placed)) {
        return placed.topic();
      }
      placed = wanted.withTopic(TopicTemplate.withSuffix(wanted.topic(), owner, attempt));
    }
  }

  private static boolean widens(Placement last, Placement next) {
    return last.topic().equals(next.topic())
        && !last.shared()
        && !next.shared()
        && Collections.indexOfSubList(next.shards(), last.shards()) == 0;
  }

  private static boolean mayShare(Placement first, Placement later) {
    return first.topic().equals(later.topic())
        && first.shared() == later.shared()
        && (first.shared()
            || (first.table().equals(later.table()) && first.lanes() == later.lanes()));
  }
}
