package dev.tidemark.control;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.Purge;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.SchemaJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which columns the tables' records have had. It reads the schemas topic once that matters. */
final class EmittedColumns {
  /** The columns that a lane's records have from a place on, and those of its early ones. */
  private record Told(
      SchemaJson.Place from, long relation, List<String> columns, List<String> early) {}

  private final Pipeline pipeline;
  private final Purge purge;
  private @Nullable Map<TableName, List<Told>> told;

  EmittedColumns(Pipeline pipeline, Purge purge) {
    this.pipeline = pipeline;
    this.purge = purge;
  }

  boolean everHad(TableName table, Set<String> columns) {
    return !columns.isEmpty()
        && of(table).stream()
            .flatMap(one -> Stream.concat(one.columns.stream(), one.early.stream()))
            .anyMatch(columns::contains);
  }

  /** Whether its topic has a record left from when the table had one of these columns. */
  boolean holdsAny(Placement table, Set<String> columns) {
    if (!everHad(table.table(), columns)) {
      return false;
    }
    for (int lane = 0; lane < table.lanes(); lane++) {
      long cleanFrom = 0;
      for (Told one : of(table.table())) {
        if (one.from.topic().equals(table.topic())
            && one.from.partition() == table.partition(lane)) {
          cleanFrom =
              Collections.disjoint(one.columns, columns)
                  ? Math.min(cleanFrom, one.from.seq())
                  : Long.MAX_VALUE;
        }
      }
      if (cleanFrom > 0 && purge.hasRecordsBefore(table, lane, cleanFrom)) {
        return true;
      }
    }
    return false;
  }

  /** The seq from which a lane has been described only as of its present table, if it has. */
  OptionalLong presentTableSince(LaneProgress lane) {
    Placement table = lane.placement();
    return of(table.table()).reversed().stream()
        .filter(one ->
            one.from.topic().equals(table.topic())
                && one.from.partition() == table.partition(lane.lane()))
        .takeWhile(one -> one.relation == lane.relation() && one.relation != 0)
        .mapToLong(one -> one.from.seq())
        .min();
  }

  private List<Told> of(TableName table) {
    if (told == null) {
      told = read();
    }
    return told.getOrDefault(table, List.of());
  }

  private Map<TableName, List<Told>> read() {
    Map<TableName, List<Told>> all = new HashMap<>();
    pipeline.readSchemas(value ->
        SchemaJson.shape(value)
            .ifPresent(shape -> {
              List<String> names = shape.columns().stream().map(Column::name).toList();
              all.computeIfAbsent(shape.name(), _ -> new ArrayList<>())
                  .add(
                      new Told(
                          SchemaJson.place(value),
                          SchemaJson.relation(value),
                          names,
                          SchemaJson.earlyColumns(value)));
            }));
    return all;
  }
}
