package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.SinkKey;
import dev.tidemark.model.table.TableRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a debezium table that has lost its primary key keep its Kafka keys and their partitions.
 * Nothing shows whether another key will come, and a sink that goes by key never gets past a record
 * with none. The table is still merged as a keyless one, so rows that share a key are all counted.
 * An instance serves one batch.
 */
final class LostKeys {
  private final ToldShapes told;

  /** By topic, the leaves whose records have their root's key. */
  private final Map<String, List<TableRecord>> leaves;

  LostKeys(Placements placements, ToldShapes told) {
    this.told = told;
    leaves =
        placements.records().stream()
            .filter(leaf -> leaf.placement().family() && !leaf.isBuried())
            .filter(leaf -> leaf.sinkKey() != null && !leaf.sinkKey().qualified())
            .collect(Collectors.groupingBy(leaf -> leaf.placement().topic()));
  }

  /** The key that its records had, if the table is to start with none. */
  Optional<SinkKey> of(PendingTable table, Capture next) {
    if (!next.shape().key().isEmpty() || !next.settings().format().hasKeyedSinks()) {
      return Optional.empty();
    }
    return Optional.ofNullable(table.record().sinkKey())
        .or(() -> unrecorded(table))
        .or(() -> siblings(table).map(TableRecord::sinkKey).findFirst());
  }

  /** The capture with its former key, if it has lost one and still has the columns. */
  Capture keep(PendingTable table, Capture next) {
    SinkKey last =
        Stream.concat(Stream.of(table.record()), siblings(table))
            .filter(one -> dealingOf(one).equals(dealingOf(table.record())))
            .flatMap(one -> Stream.ofNullable(one.sinkKey()))
            .findFirst()
            .orElse(null);
    if (next.sinkKey()
        .filter(own -> !own.after(last, next.shape().attachment()).equals(own))
        .isPresent()) {
      return with(next, last, next.hashes());
    }
    return of(table, next)
        .flatMap(key ->
            key.in(next.shape())
                .flatMap(keyed -> hashes(table, next, keyed))
                .map(hashes -> with(next, key, hashes)))
        .orElse(next);
  }

  private static Capture with(Capture next, @Nullable SinkKey former, @Nullable RowHashes hashes) {
    return new Capture(
        next.shape(),
        next.placement(),
        next.settings().withFormerKey(former),
        next.chunkColumns(),
        hashes);
  }

  /** It may have gone before a coordinator saw it, as in the stop for an upgrade. */
  private Optional<SinkKey> unrecorded(PendingTable table) {
    return table.lanes().stream().anyMatch(LaneProgress::hasRowsInKeyedSinks)
        ? told.of(table.name()).flatMap(last -> SinkKey.of(last, table.placement()))
        : Optional.empty();
  }

  private Optional<RowHashes> hashes(PendingTable table, Capture next, Shape keyed) {
    Placement placement = table.placement();
    if (placement.lanes() == 1) {
      return Optional.ofNullable(next.hashes());
    }
    return Optional.ofNullable(table.record().dealing())
        .or(() ->
            siblings(table)
                .flatMap(leaf -> Stream.ofNullable(leaf.dealing()))
                .map(Dealing::forSiblings)
                .findFirst())
        .or(() -> told.dealingOf(table))
        .orElseGet(() -> Dealing.of(keyed, 0, placement))
        .in(keyed, -1)
        .map(dealing -> dealing.hashes(next.shape()));
  }

  private static Optional<Dealing> dealingOf(TableRecord leaf) {
    return Optional.ofNullable(leaf.dealing()).map(Dealing::forSiblings);
  }

  private Stream<TableRecord> siblings(PendingTable table) {
    return table.placement().family()
        ? leaves.getOrDefault(table.placement().topic(), List.of()).stream()
        : Stream.empty();
  }
}
