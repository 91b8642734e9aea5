package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.SinkKey;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Description;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a start that would give a debezium topic poorer Kafka keys than it has had. A sink that
 * goes by key never gets past a record with none, and has no column for a key's qualifier. Only a
 * start deletes rows after DDL, so the table's rows stand until it has a key again or another
 * topic. An instance serves one batch.
 */
public record TopicKeys(
    Config config, Set<KeyedTopic> keyed, Collection<TableRecord> records, ProgressView progress) {

  /** The poorest comes first. */
  private enum Keys {
    NONE,
    QUALIFIED,
    PLAIN;

    static Keys of(Optional<SinkKey> key) {
      return key.map(one -> one.qualified() ? QUALIFIED : PLAIN).orElse(NONE);
    }

    static Keys ofLatestStart(TableRecord table) {
      return of(Optional.ofNullable(table.sinkKey()));
    }

    boolean areRicherThan(Keys other) {
      return compareTo(other) > 0;
    }
  }

  /** Whether the table has failed for this refusal, so that the config may move it. */
  public static boolean hasStopped(Placement table, List<LaneProgress> lanes) {
    return lanes.stream().anyMatch(lane -> lane.failsWith(reason(table)));
  }

  /** The description, or a refusal in its place. A table that moves first gets its new lanes. */
  Description review(PendingTable table, Description description) {
    if (!(description instanceof Description.Usable(Shape shape))
        || !config.table(table.name()).format().hasKeyedSinks()
        || table.record().leaving() != null) {
      return description;
    }
    Keys next = Keys.of(SinkKey.of(shape, table.placement()));
    return richestIn(table.placement()).areRicherThan(next) && !isNothingNew(table, next)
        ? new Description.Refused(table.name(), reason(table.placement()))
        : description;
  }

  boolean areOnRecord(Placement table) {
    return richestIn(table) != Keys.NONE;
  }

  private Keys richestIn(Placement table) {
    return hasHad(table, false) ? Keys.PLAIN : hasHad(table, true) ? Keys.QUALIFIED : Keys.NONE;
  }

  private boolean hasHad(Placement table, boolean qualified) {
    return keyed.contains(new KeyedTopic(table.topic(), table.table(), qualified))
        || (table.tie() == Placement.Tie.ROOT
            && keyed.contains(new KeyedTopic(table.topic(), null, qualified)));
  }

  /**
   * Whether the table loses nothing, and the topic gets such keys already. Under a root with no
   * primary key, some leaves may have one and others none.
   */
  private boolean isNothingNew(PendingTable table, Keys next) {
    Placement placement = table.placement();
    Stream<TableRecord> together =
        placement.family()
            ? records.stream()
                .filter(leaf -> leaf.placement().family())
                .filter(leaf -> leaf.placement().topic().equals(placement.topic()))
            : Stream.of(table.record());
    return !Keys.ofLatestStart(table.record()).areRicherThan(next)
        && together.anyMatch(one -> !Keys.ofLatestStart(one).areRicherThan(next) && runs(one));
  }

  private boolean runs(TableRecord table) {
    return table.admission() != null
        && progress.lanes(table.placement()).stream()
            .anyMatch(lane -> lane.isCaptured() || lane.inherited());
  }

  private static String reason(Placement table) {
    return "%s has no captured primary key, but its records in %s have had Kafka keys, so a sink that goes by key would stop; give it a primary key, or set another topic that it has not had, and have its consumers read that from empty state"
        .formatted(table.family() ? "its partitioned table" : "it", table.topic());
  }
}
