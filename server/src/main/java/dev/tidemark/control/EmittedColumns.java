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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which columns the tables' records have had. It reads the schemas topic once that matters. */
final class EmittedColumns {
  /** The columns that a lane's records have from a place on, and those of its early ones. */
  private record Told(
      SchemaJson.Place from,
      long pos,
      boolean alters,
      long relation,
      List<Integer> ids,
      List<String> columns,
      List<String> early) {
    /** Early releases recorded no ids, and only names can be compared there. */
    boolean hasAllOf(Told other) {
      return (ids.contains(0) || other.ids.contains(0))
          ? columns.containsAll(other.columns)
          : relation == other.relation && ids.containsAll(other.ids);
    }
  }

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
    return everHad(table.table(), columns)
        && holdsAny(table, one -> !Collections.disjoint(one.columns, columns));
  }

  /**
   * The position from which the table's lanes have been without these columns of this relation,
   * under any names. Zero if its topic has no record left that may hold one.
   */
  long heldUntil(Placement table, long relation, Set<Integer> ids) {
    Predicate<Told> isExposed =
        one -> one.relation == relation && !Collections.disjoint(one.ids, ids);
    if (ids.isEmpty() || !holdsAny(table, isExposed)) {
      return 0;
    }
    return IntStream.range(0, table.lanes())
        .mapToLong(lane ->
            of(table, lane).reversed().stream()
                .takeWhile(isExposed.negate())
                .reduce((_, earlier) -> earlier)
                .map(Told::pos)
                .orElse(Long.MAX_VALUE))
        .max()
        .orElseThrow();
  }

  /**
   * Whether the lane's present copy has records from before {@code pos} with a column that it has
   * lost since. A migration sends no row again, so those hold values that the lane no longer shows.
   */
  boolean hasLostAColumn(LaneProgress lane, long pos) {
    List<Told> shapes = of(lane.placement(), lane.lane());
    for (int index = 1; index < shapes.size(); index++) {
      Told former = shapes.get(index - 1);
      Told next = shapes.get(index);
      // A copy may begin with a truncate, which is of the former shape and holds no value.
      boolean hasRows = next.from.seq() > lane.firstSeq() + (next.alters ? 0 : 1);
      if (hasRows && former.pos < pos && !shapes.getLast().hasAllOf(former)) {
        return true;
      }
    }
    return false;
  }

  private boolean holdsAny(Placement table, Predicate<Told> isExposed) {
    for (int lane = 0; lane < table.lanes(); lane++) {
      long cleanFrom = 0;
      for (Told one : of(table, lane)) {
        cleanFrom = isExposed.test(one) ? Long.MAX_VALUE : Math.min(cleanFrom, one.from.seq());
      }
      if (cleanFrom > 0 && purge.hasRecordsBefore(table, lane, cleanFrom)) {
        return true;
      }
    }
    return false;
  }

  /** The seq from which a lane has been described only as of its present table, if it has. */
  OptionalLong presentTableSince(LaneProgress lane) {
    return of(lane.placement(), lane.lane()).reversed().stream()
        .takeWhile(one -> one.relation == lane.relation() && one.relation != 0)
        .mapToLong(one -> one.from.seq())
        .min();
  }

  private List<Told> of(Placement table, int lane) {
    return of(table.table()).stream()
        .filter(one ->
            one.from.topic().equals(table.topic()) && one.from.partition() == table.partition(lane))
        .toList();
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
                          SchemaJson.pos(value),
                          SchemaJson.alteration(value).isPresent(),
                          SchemaJson.relation(value),
                          SchemaJson.columnIds(value),
                          names,
                          SchemaJson.earlyColumns(value)));
            }));
    return all;
  }
}
