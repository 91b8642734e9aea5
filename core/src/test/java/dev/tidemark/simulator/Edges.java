package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks that a table's records in a topic end where it is attached or detached. */
final class Edges {
  private record Truncate(TableName table, long pos, boolean attached) {}

  /** Whether each change was made to a partition. One that was made to both kinds is left out. */
  private final Map<Database.Half, Boolean> changes = new HashMap<>();

  private final Set<Truncate> truncates = new HashSet<>();

  /** By name and position, how many halves an earlier table had before another took the name. */
  final Map<List<Object>, Integer> halvesBeforeAnArrival = new HashMap<>();

  /** A half of a change to a partition. */
  record InRoot(TableName table, Database.Half half, TableName root) {}

  /** By position, until roots swap their names, of which the log does not tell. */
  final NavigableMap<Long, List<InRoot>> inRoots = new TreeMap<>();

  void changed(Database.Half half, boolean attached) {
    changes.merge(half, attached, (one, other) -> one.equals(other) ? one : null);
  }

  void truncated(TableName table, long pos, boolean attached) {
    truncates.add(new Truncate(table, pos, attached));
  }

  /** For a record of a table's topic. */
  void check(Oracle.Sent sent) {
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
  }
}
