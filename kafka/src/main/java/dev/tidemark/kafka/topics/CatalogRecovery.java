package dev.tidemark.kafka.topics;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.SchemaJson;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Finds again where each table lives. A table that can have output was started by a mark, which
 * stays in the journal until the progress topic and the shard's checkpoint tell of it.
 */
public final class CatalogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogRecovery.class);

  private final Topics topics;

  private final Set<Route> routes = new LinkedHashSet<>();

  public CatalogRecovery(Topics topics) {
    this.topics = topics;
  }

  /** The tables that a restore would find without the checkpoints. It passes over damage. */
  static Set<TableName> startedTables(Topics topics) {
    CatalogRecovery search = new CatalogRecovery(topics);
    Set<TableName> names = new HashSet<>();
    search.readIntact(Topic.JOURNAL, search::batch);
    search.readIntact(Topic.PROGRESS, search::report);
    search.readIntact(
        Topic.SCHEMAS,
        value ->
            SchemaJson.lastReport(value).stream()
                .flatMap(report -> report.lanes().stream())
                .forEach(lane -> names.add(lane.placement().table())));
    search.routes.forEach(route -> names.add(route.placement().table()));
    return names;
  }

  /** Aborted records count too, as a consumer may have had theirs. */
  public long describedSeq() {
    LongAccumulator highest = new LongAccumulator(Math::max, 0);
    readIntact(Topic.SCHEMAS, value -> highest.accumulate(SchemaJson.seq(value)));
    return highest.get();
  }

  private void readIntact(Topic topic, Consumer<Slice> sink) {
    for (int shard = 0; shard < topics.shards(); shard++) {
      topics.readIntact(topic, shard, ifIntact(sink));
    }
  }

  public static Consumer<Slice> ifIntact(Consumer<Slice> sink) {
    return value -> {
      try {
        sink.accept(value);
      } catch (DamagedDataException | JacksonException damaged) {
        LOG.debug("A damaged record was not compared with the catalog", damaged);
      }
    };
  }

  /**
   * It does not wait for an open transaction, as no merger can end one without the catalog.
   *
   * @param saved the tables in the shards' checkpoints
   */
  public void restore(KafkaCatalog catalog, Catalog.Binding binding, List<Placement> saved) {
    readIntact(Topic.JOURNAL, this::batch);
    readIntact(Topic.PROGRESS, this::report);
    saved.forEach(table -> routes.add(new Route(0, table)));
    // With relation zero, it takes back no route that a table with the name may need now.
    List<Tombstone> tombstones =
        DroppedTables.read(topics, _ -> true).values().stream()
            .map(dead -> dead.withRelations(List.of(0L)))
            .toList();
    catalog.restore(binding, List.copyOf(routes), tombstones);
  }

  private void batch(Slice value) {
    BatchParser.parseIfIntact(value).ifPresent(this::batch);
  }

  private void batch(Batch batch) {

    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Marked(long _, Mark.Start start)) {
        routes.add(new Route(0, start.placement()));
      }
    }
  }

  private void report(Slice value) {
    ShardProgress report = ProgressJson.decode(value.toArray());

    for (LaneProgress lane : report.lanes()) {
      if (lane.settings() != null) {
        routes.add(new Route(0, lane.placement()));
      }
    }
  }
}
