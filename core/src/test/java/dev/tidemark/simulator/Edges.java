package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks that a table's records in a topic end where it is attached or detached. */
final class Edges {
  private record Truncate(TableName table, long pos, boolean attached) {}

  /** Whether each change was made to a partition. One that was made to both kinds is left out. */
  private final Map<Database.Half, Boolean> changes = new HashMap<>();

  private final Set<Truncate> truncates = new HashSet<>();
  private final Map<TableName, Set<Slice>> kept = new HashMap<>();

  /** The leaves whose move within their family was decided before their detach was seen. */
  final Set<TableName> rejoined = new HashSet<>();

  /** The leaves that have lost rows which were to stay. */
  final Set<TableName> lacking = new HashSet<>();

  /** The leaves that have been retired with an error since their detach. */
  final Set<TableName> reported = new HashSet<>();

  void changed(Database.Half half, boolean attached) {
    changes.merge(half, attached, (one, other) -> one.equals(other) ? one : null);
  }

  void truncated(TableName table, long pos, boolean attached) {
    truncates.add(new Truncate(table, pos, attached));
  }

  /** These rows, in place of any others of this name, must stay in the root's topic. */
  void keep(TableName table, Collection<Slice> rows) {
    kept.put(table, Set.copyOf(rows));
    rejoined.remove(table);
    lacking.remove(table);
    reported.remove(table);
  }

  /** For a record of a table's topic, which takes these rows from a sink. */
  void check(Oracle.Sent sent, Collection<Slice> removed, boolean mayNotBeLive) {
    OutputRow row = sent.row();
    TableName table = sent.id().table();
    boolean ofRoot = !sent.placement().topic().equals("simulated." + table);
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
    if (ofRoot && removed.stream().anyMatch(kept.getOrDefault(table, Set.of())::contains)) {
      require(
          mayNotBeLive || rejoined.contains(table),
          "it removes rows that a detached partition was to leave: %s",
          sent);
      lacking.add(table);
    }
  }
}
