package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Checks that a table's records in a topic end where it is attached or detached. */
final class Edges {
  private record Truncate(TableName table, long pos, boolean attached) {}

  /** Whether each change was made to a partition. One that was made to both kinds is left out. */
  private final Map<Database.Half, Boolean> changes = new HashMap<>();

  private final Set<Truncate> truncates = new HashSet<>();
  private final Map<TableName, Set<Slice>> kept = new HashMap<>();

  /** Each leaf's rows in its root's topic, by its own records. */
  private final Map<TableName, Set<Slice>> held = new HashMap<>();

  /** The rows that were to stay, and have been removed since the detach and not put back. */
  private final Map<TableName, Set<Slice>> taken = new HashMap<>();

  /** The leaves that have said since their detach that they lack rows. */
  final Set<TableName> reported = new HashSet<>();

  /** The names under which a table has been detached. */
  final Set<TableName> detached = new HashSet<>();

  /** By name and position, how many halves an earlier table had before another took the name. */
  final Map<List<Object>, Integer> halvesBeforeAnArrival = new HashMap<>();

  void changed(Database.Half half, boolean attached) {
    changes.merge(half, attached, (one, other) -> one.equals(other) ? one : null);
  }

  void truncated(TableName table, long pos, boolean attached) {
    truncates.add(new Truncate(table, pos, attached));
  }

  /** These rows, in place of any others of this name, must stay in the root's topic. */
  void keep(TableName table, Collection<Slice> rows) {
    kept.put(table, Set.copyOf(rows));
    taken.remove(table);
    reported.remove(table);
  }

  /** For a record of a table's topic, which takes these rows from a sink. */
  void check(Oracle.Sent sent, Collection<Slice> removed, boolean mayBeCopiedAgain) {
    OutputRow row = sent.row();
    TableName table = sent.id().table();
    boolean ofRoot =
        !sent.placement().topic().replace(Growing.WIDER, "simulated.").equals("simulated." + table);
    if (row.origin() == null && row.op() == Op.TRUNCATE) {
      require(
          truncates.contains(new Truncate(table, row.pos(), ofRoot)),
          "a truncate in another's topic: %s",
          sent);
    } else if (row.origin() == null && row.op() != Op.READ) {
      for (Database.Half half : Database.Half.of(row.before(), row.after())) {
        require(
            changes.getOrDefault(half, ofRoot) == ofRoot, "a change in another's topic: %s", sent);
      }
    }
    if (ofRoot) {
      Set<Slice> present = held.computeIfAbsent(table, _ -> new HashSet<>());
      Set<Slice> gone = taken.computeIfAbsent(table, _ -> new HashSet<>());
      removed.forEach(present::remove);
      removed.stream().filter(kept.getOrDefault(table, Set.of())::contains).forEach(gone::add);
      require(
          gone.isEmpty() || mayBeCopiedAgain,
          "it removes rows that a detached partition was to leave: %s",
          sent);
      if (row.after() != null) {
        present.add(row.after());
        gone.remove(row.after());
      }
    }
  }

  /**
   * A leaf may lack only rows that its topic did not have at its detach, and must say so. A second
   * lost history can take the stored copy that the first called for, which must be said too.
   */
  void settled(Predicate<TableName> hasLastReport, boolean hasLostTwice) {
    taken.forEach((table, rows) ->
        require(
            rows.isEmpty()
                || (hasLostTwice && (reported.contains(table) || hasLastReport.test(table))),
            "%d rows are gone that %s was to leave",
            rows.size(),
            table));
    kept.forEach((table, rows) ->
        require(
            reported.contains(table)
                || hasLastReport.test(table)
                || held.getOrDefault(table, Set.of()).containsAll(rows),
            "%s has left only some of its rows, and has not said so",
            table));
  }
}
