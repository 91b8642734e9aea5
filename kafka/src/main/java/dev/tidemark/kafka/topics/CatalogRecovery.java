package dev.tidemark.kafka.topics;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.BatchParts;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.SchemaJson;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds again where each table lives. A table that can have output was started by a mark, which
 * stays in the journal until the progress topic and the shard's checkpoint tell of it.
 */
public final class CatalogRecovery {
  private static final int SHARDS_AT_ONCE = 8;

  private CatalogRecovery() {}

  /** The tables that a restore would find without the checkpoints. It passes over damage. */
  static Set<TableName> startedTables(Topics topics) {
    return fromEachShard(topics, shard -> startedOrEnded(topics, shard))
        .map(Placement::table)
        .collect(Collectors.toSet());
  }

  private static Set<Placement> startedOrEnded(Topics topics, int shard) {
    Set<Placement> found = started(topics, shard);
    topics.readIntact(
        Topic.SCHEMAS,
        shard,
        record ->
            SchemaJson.lastReport(record.value())
                .ifPresent(report -> report.lanes().forEach(lane -> found.add(lane.placement()))));
    return found;
  }

  /** A new pipeline's first tables wait for this, and each read is mostly round trips. */
  private static Stream<Placement> fromEachShard(Topics topics, IntFunction<Set<Placement>> read) {
    return IntStream.range(0, topics.shards())
        .boxed()
        .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, read::apply))
        .flatMap(Set::stream);
  }

  /** Aborted records count too, as a consumer may have had theirs. */
  public static long describedSeq(Topics topics) {
    LongAccumulator highest = new LongAccumulator(Math::max, 0);
    topics.readIntact(Topic.SCHEMAS, record -> highest.accumulate(SchemaJson.seq(record.value())));
    return highest.get();
  }

  public static Set<TableName> unendedTables(Topics topics) {
    Map<TableName, SchemaJson.Subject> latest = new HashMap<>();
    topics.readIntact(
        Topic.SCHEMAS,
        record -> {
          SchemaJson.Subject next = SchemaJson.subject(record.value());
          // Only one lane's records have an order.
          if (next.lane() == 0) {
            latest.merge(
                next.table(), next, (last, _) -> last.placement() > next.placement() ? last : next);
          }
        });
    return latest.values().stream()
        .filter(last -> !last.retired())
        .map(SchemaJson.Subject::table)
        .collect(Collectors.toSet());
  }

  /**
   * It does not wait for an open transaction, as no merger can end one without the catalog.
   *
   * @param saved the tables in the shards' checkpoints
   */
  public static void restore(
      Topics topics, KafkaCatalog catalog, Catalog.Binding binding, List<Placement> saved) {
    Set<Placement> found =
        fromEachShard(topics, shard -> started(topics, shard))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    found.addAll(saved);
    // With relation zero, it takes back no route that a table with the name may need now.
    List<Tombstone> tombstones =
        DroppedTables.read(topics, _ -> true).values().stream()
            .map(dead -> dead.withRelations(List.of(0L)))
            .toList();
    catalog.restore(binding, List.copyOf(found), tombstones, eventsTopics(topics));
  }

  /** Those that a report has named, as that comes with a topic's first records. */
  private static List<Placement> eventsTopics(Topics topics) {
    Set<Placement> found = new LinkedHashSet<>();
    Consumer<ShardProgress> search =
        report -> report.lanes().forEach(lane -> lane.eventsPlacement().ifPresent(found::add));
    topics.readIntact(
        Topic.SCHEMAS, record -> SchemaJson.lastReport(record.value()).ifPresent(search));
    topics.readIntact(
        Topic.PROGRESS, record -> search.accept(ProgressJson.decode(record.value().toArray())));
    return List.copyOf(found);
  }

  private static Set<Placement> started(Topics topics, int shard) {
    Set<Placement> found = new LinkedHashSet<>();
    BatchParts parts = new BatchParts();
    topics.readIntact(
        Topic.JOURNAL,
        shard,
        record -> {
          for (Entry entry :
              parts
                  .join(record.journaled())
                  .flatMap(whole -> BatchParser.parseIfIntact(whole.batch()))
                  .map(Batch::entries)
                  .orElse(List.of())) {
            if (entry instanceof Entry.Marked(long _, Mark.Start start)) {
              found.add(start.placement());
            }
          }
        });
    topics.readIntact(
        Topic.PROGRESS,
        shard,
        record ->
            ProgressJson.decode(record.value().toArray()).lanes().stream()
                .filter(lane -> lane.settings() != null || lane.events() != null)
                .forEach(lane -> found.add(lane.placement())));
    return found;
  }

  /** The records that add these to what is left. A table's latest placement counts. */
  static List<TableRecord> salvage(
      Map<TableName, TableRecord> left,
      List<Placement> started,
      List<Tombstone> dead,
      List<Placement> eventsTopics) {
    Map<TableName, TableRecord> found = new LinkedHashMap<>(left);
    Stream.concat(started.stream(), dead.stream().map(Tombstone::placement))
        .forEach(placement ->
            found.merge(
                placement.table(),
                TableRecord.of(placement, false),
                (known, other) ->
                    placement.version() > known.placement().version()
                        ? other.withVersion(known.version())
                        : known));
    started.forEach(
        one -> found.computeIfPresent(one.table(), (_, table) -> table.withRelation(0)));
    dead.forEach(
        one -> found.computeIfPresent(one.placement().table(), (_, table) -> table.buried(one)));
    eventsTopics.forEach(one ->
        found.computeIfPresent(one.table(), (_, table) -> table.addingEventsTopics(List.of(one))));
    return found.values().stream().map(table -> table.withVersion(table.version() + 1)).toList();
  }
}
