package dev.tidemark.simulator;

import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The drops and detaches of all histories, each with the rows that its table had then. */
final class Departures {
  /**
   * @param quietPos from here to the departure, the log has only heartbeats and plain writes
   */
  record Departure(
      long relation,
      TableName table,
      long pos,
      Database.Truth rows,
      boolean dropped,
      long quietPos) {
    Departure at(long commitPos) {
      return new Departure(relation, table, commitPos, rows, dropped, quietPos);
    }
  }

  /** The {@code quietPos} of one that follows other DDL at once, or that the log does not show. */
  static final long NOT_QUIET = Long.MAX_VALUE;

  private final World world;
  private final List<Departure> all = new ArrayList<>();
  private final Set<Departure> reattached = new HashSet<>();

  Departures(World world) {
    this.world = world;
  }

  /** The table as it is now, to be {@linkplain #add added} once the position is known. */
  static Departure of(Relation table, boolean dropped, long quietPos) {
    Database.Truth rows = new Database.Truth(table.counts(), table.shape().key());
    return new Departure(table.id, table.name, 0, rows, dropped, quietPos);
  }

  void add(Departure departure, long pos) {
    all.add(departure.at(pos));
    world.trace(List.of("departed", pos, departure.table(), departure.quietPos()));
  }

  void attached(long relation) {
    all.stream().filter(one -> one.relation() == relation).forEach(reattached::add);
  }

  /** Whether its table has been attached again, so that its lanes may have carried on. */
  boolean isUndone(Departure departure) {
    return reattached.contains(departure);
  }

  Stream<Departure> from(TableName table) {
    return all.stream().filter(one -> one.table().equals(table));
  }

  Stream<Departure> of(long relation) {
    return all.stream().filter(one -> one.relation() == relation);
  }
}
