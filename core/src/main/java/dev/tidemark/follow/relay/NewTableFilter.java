package dev.tidemark.follow.relay;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Arrival;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Decides which new tables may reach the journal before the coordinator has heard of them, and what
 * holds for a table that goes before it has.
 */
public interface NewTableFilter {

  /**
   * A {@link Mark.Created} or a {@link Mark.Blocked} for each that the pipeline includes. Their
   * routes are in the catalog when this returns.
   *
   * @param pos that of their transaction
   * @param fence throws if a successor may have gone past these arrivals
   */
  Map<Arrival, Mark> admit(List<Arrival> tables, long pos, Runnable fence);

  /**
   * Gives, for each of these, where its events go if DDL has just given it other parents. Those
   * topics are in the catalog when this returns.
   */
  default Function<Shape, List<Redirect>> redirects(List<Shape> altered) {
    return _ -> List.of();
  }

  /** By this node's config. */
  default boolean includes(TableName name) {
    return true;
  }

  /** The log has described this relation under this name. */
  record Naming(long relation, TableName name) {}

  /** The same with a {@link Mark.Named}, for tables that may have taken their names unannounced. */
  default Map<Naming, Mark> notice(List<Naming> tables, Runnable fence) {
    return Map.of();
  }

  /**
   * These tables, less those whose relations have lost their routes to a tombstone.
   *
   * @param journaled whether a shard's journal has these arrivals already
   */
  default List<Arrival> withoutForgotten(List<Arrival> tables, IntPredicate journaled) {
    return tables;
  }
}
