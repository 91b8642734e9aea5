package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Description;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps each table's {@link Dealing} on record, ahead of the mark that goes by it. A coordinator
 * audits every table, so one that an earlier release began gets its record while it has that key.
 */
record Dealings(Config config, Placements placements) {

  /** Whether a sink goes by this table's key, and could find a row in two partitions. */
  static boolean applyTo(Config config, Placement table, Shape shape) {
    return table.lanes() > 1
        && !shape.key().isEmpty()
        && !config.table(table.table()).format().hasTruncate();
  }

  /** Why a table whose key has outgrown its dealing cannot go on in its topic. */
  static Optional<String> objection(TableRecord table) {
    return Optional.ofNullable(table.dealing())
        .filter(Dealing::outgrown)
        .map(dealing ->
            "the Kafka partitions of %s go by (%s), which the key no longer has in that form, so a sink that goes by key could lose the rows that change partition; restore the key, or set another topic, and have its consumers read that from empty state"
                .formatted(table.placement().topic(), String.join(", ", dealing.names())));
  }

  /** The tables with their records brought up to date, less those that another node has changed. */
  List<PendingTable> record(List<PendingTable> tables, Map<TableName, Description> descriptions) {
    List<PendingTable> revised = new ArrayList<>();
    List<TableRecord> offered = new ArrayList<>();
    for (PendingTable table : tables) {
      TableRecord record = table.record();
      if (descriptions.get(table.name()) instanceof Description.Usable(Shape shape)
          && applyTo(config, table.placement(), shape)) {
        record = record.withDealing(choose(table, shape));
      }
      if (!record.equals(table.record())) {
        offered.add(record);
        record = record.withVersion(record.version() + 1);
      }
      revised.add(new PendingTable(table.listing(), record, table.lanes(), table.need()));
    }
    placements.offer(offered);
    revised.removeIf(table -> !table.record().equals(placements.record(table.name())));
    return revised;
  }

  private Dealing choose(PendingTable table, Shape shape) {
    return earlier(table.record(), shape)
        .flatMap(dealing -> dealing.in(shape).stream())
        .findFirst()
        .or(() ->
            earlier(table.record(), shape)
                .findFirst()
                .filter(_ -> mayHaveRecords(table))
                .map(Dealing::asOutgrown))
        .orElseGet(() -> Dealing.of(shape, table.placement()));
  }

  /** Its own, and then those of the leaves from which a key can pass to it. */
  private Stream<Dealing> earlier(TableRecord table, Shape shape) {
    Placement own = table.placement();
    Attachment attachment = shape.attachment();
    Stream<TableRecord> siblings =
        own.family() && attachment != null && attachment.keyed()
            ? placements.records().stream()
                .filter(other ->
                    other.placement().family() && other.placement().topic().equals(own.topic()))
            : Stream.empty();
    return Stream.concat(Stream.of(table), siblings)
        .flatMap(record -> Stream.ofNullable(record.dealing()));
  }

  private static boolean mayHaveRecords(PendingTable table) {
    return table.placement().family()
        || table.record().tombstone() != null
        || table.lanes().size() < table.placement().lanes()
        || table.lanes().stream().anyMatch(lane -> lane.seq() > 0 || Departures.mayDelete(lane));
  }
}
