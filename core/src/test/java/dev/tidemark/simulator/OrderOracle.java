package dev.tidemark.simulator;

import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Checks that the numbers of a table's records, in all of its lanes, give the source's order. */
final class OrderOracle {
  private record Commit(TableName table, int history, long pos) {}

  private record Run(Oracle.LaneId lane, boolean early) {}

  private final World world;
  private final Database database;
  private final Map<Commit, SortedMap<Long, List<Database.Half>>> events = new HashMap<>();
  private final Map<Run, Oracle.Sent> latest = new HashMap<>();

  OrderOracle(World world, Database database) {
    this.world = world;
    this.database = database;
  }

  /** Takes each record when it is first sent. */
  void sent(Oracle.Sent sent) {
    Oracle.require((sent.number() > 0) == (sent.lanes() > 1), "a wrong number: %s", sent);
    if (sent.lanes() == 1) {
      return;
    }

    OutputRow row = sent.row();
    Oracle.Sent last = latest.put(new Run(sent.id(), sent.early()), sent);
    Oracle.require(
        last == null
            || !commitOf(last).equals(commitOf(sent))
            || last.row().seq() + 1 != row.seq()
            || last.number() <= sent.number(),
        "the number falls from %s to %s",
        last,
        sent);

    Commit commit = commitOf(sent);
    Database.Write write = database.writes(commit.history, commit.table).get(row.pos());
    if (write == null
        || row.origin() != null
        || row.op() == Op.READ
        || row.op() == Op.TRUNCATE
        || row.op() == Op.ALTER) {
      return;
    }

    SortedMap<Long, List<Database.Half>> told =
        events.computeIfAbsent(commit, _ -> new TreeMap<>());
    List<Database.Half> halves = Database.Half.of(row.before(), row.after());
    Oracle.require(
        told.computeIfAbsent(sent.number(), _ -> halves).equals(halves),
        "another event has the number of %s",
        sent);

    List<Database.Half> rest = write.halves();
    for (Database.Half half : told.values().stream().flatMap(List::stream).toList()) {
      int index = rest.indexOf(half);
      Oracle.require(index >= 0, "not in the source's order: %s", sent);
      rest = rest.subList(index + 1, rest.size());
    }
    if (told.size() > 1) {
      world.count("events ordered by number");
    }
  }

  private static Commit commitOf(Oracle.Sent sent) {
    return new Commit(
        sent.id().table(), Database.historyOf(sent.row().commitMicros()), sent.row().pos());
  }
}
