package dev.tidemark.kafka.topics;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.merge.shard.SavedRoutes;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.SchemaJson;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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
  private final IntFunction<Optional<SavedRoutes>> checkpoints;
  private final Set<Route> routes = new LinkedHashSet<>();
  private final Set<Integer> fullyReported = new HashSet<>();
  private int epoch;

  public CatalogRecovery(Topics topics, IntFunction<Optional<SavedRoutes>> checkpoints) {
    this.checkpoints = checkpoints;
    this.topics = topics;
  }

  /** The tables that a restore would find without the checkpoints. It passes over damage. */
  static Set<TableName> startedTables(Topics topics) {
    CatalogRecovery search = new CatalogRecovery(topics, _ -> Optional.empty());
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

  private void readIntact(Topic topic, Consumer<Slice> sink) {
    for (int shard = 0; shard < topics.shards(); shard++) {
      topics.readIntact(topic, shard, ifIntact(sink));
    }
  }

  private static Consumer<Slice> ifIntact(Consumer<Slice> sink) {
    return value -> {
      try {
        sink.accept(value);
      } catch (DamagedDataException | JacksonException damaged) {
        LOG.debug("A damaged record was not compared with the catalog", damaged);
      }
    };
  }

  public void restore(KafkaCatalog catalog) {
    readAll(Topic.JOURNAL, this::batch);
    readAll(Topic.PROGRESS, this::report);
    // With relation zero, it takes back no route that a table with the name may need now.
    List<Tombstone> tombstones =
        DroppedTables.read(topics, _ -> true).values().stream()
            .map(dead -> dead.withRelations(List.of(0L)))
            .toList();
    IntStream.range(0, topics.shards())
        .filter(shard -> !fullyReported.contains(shard))
        .forEach(this::readCheckpoint);
    LOG.warn("The catalog has been lost; it is restored, and every table is repaired");
    catalog.restore(epoch, List.copyOf(routes), tombstones);
  }

  /** A table that was placed anew could end up with two shards writing to its topic. */
  private void readCheckpoint(int shard) {
    SavedRoutes saved = checkpoints.apply(shard).orElse(null);
    if (saved != null) {
      epoch = Math.max(epoch, saved.epoch());
      routes.addAll(saved.routes());
    } else if (hasStartedTables(shard)) {
      throw new PipelineException(
          "Kafka has lost the catalog, the progress topic's reports and the checkpoints, so the output cannot be continued; use a new name");
    }
  }

  /** Records that have been deleted may have been its own. */
  private boolean hasStartedTables(int shard) {
    AtomicBoolean any = new AtomicBoolean();
    topics.readAll(Topic.SCHEMAS, shard, _ -> any.set(true));
    return any.get() || topics.extent(topics.names().partition(Topic.SCHEMAS, shard)).start() > 0;
  }

  private void readAll(Topic topic, Consumer<Slice> sink) {
    for (int shard = 0; shard < topics.shards(); shard++) {
      // An open transaction must not be waited for: no successor can end it without the catalog.
      topics.readAll(topic, shard, sink);
    }
  }

  private void batch(Slice value) {
    BatchParser.parseIfIntact(value).ifPresent(this::batch);
  }

  private void batch(Batch batch) {
    epoch = Math.max(epoch, batch.lineage().epoch());
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Marked(long _, Mark.Start start)) {
        routes.add(new Route(start.capture().shape().relation(), start.placement()));
      }
    }
  }

  private void report(Slice value) {
    ShardProgress report = ProgressJson.decode(value.toArray());
    epoch = Math.max(epoch, report.epoch());
    if (report.full()) {
      fullyReported.add(report.shard());
    }
    for (LaneProgress lane : report.lanes()) {
      if (lane.settings() != null) {
        routes.add(new Route(lane.relation(), lane.placement()));
      }
    }
  }
}
