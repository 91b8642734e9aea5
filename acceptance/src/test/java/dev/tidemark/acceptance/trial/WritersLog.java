package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.Model;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.source.Scope;
import dev.tidemark.checker.source.SourceLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The source's history as the writers sent it, for the checker. Unlike a second decoding of the
 * log, it outlives failovers and discarded log, and it knows what DDL did to the rows. The source
 * gives only each commit's id, position and time, and only once the writers have stopped.
 */
final class WritersLog implements SourceLog {
  private static final List<String> TYPES =
      List.of("bigint", "bigint", "text", "numeric", "boolean");

  private final Map<Long, Long> keys = new ConcurrentHashMap<>();
  private volatile NavigableMap<Long, Sent> commits = new TreeMap<>();
  private volatile boolean closed;

  void complete(NavigableMap<Long, Sent> allCommits) {
    commits = allCommits;
  }

  @Override
  public long start() {
    return 0;
  }

  @Override
  public void baseline(Writes rows) {
    // The tables began empty.
  }

  @Override
  public void follow(long after, Sink sink) {
    while (commits.isEmpty() && !closed) {
      Deadline.nap();
    }
    Model model = new Model();
    for (Sent sent : commits.values()) {
      for (Step step : sent.steps()) {
        model.apply(step);
        tell(step, model, sink);
      }
      sink.commit(sent.stamp().pos(), sent.stamp().txid(), sent.stamp().commitMicros());
    }
    while (!closed) {
      Deadline.nap();
    }
  }

  private void tell(Step step, Model model, Sink sink) {
    Table table = step.table();
    if (step instanceof Step.Change change) {
      long before = identity(table, change.before());
      long after = identity(table, change.after());
      for (int copy = 0; copy < change.count(); copy++) {
        sink.write(table.toString(), before, after);
      }
    } else if (step.altersRows()) {
      sink.write(table.toString(), RowIdentity.NONE, RowIdentity.NONE);
      model
          .rows(table)
          .counts()
          .forEach((row, count) -> {
            long identity = identity(table, row);
            for (long copy = 0; copy < count; copy++) {
              sink.rewritten(table.toString(), identity);
            }
          });
    }
  }

  private long identity(Table table, Row row) {
    long identity = Row.identity(table.published(row));
    if (row != null && table.keyed() && table.lanes > 1) {
      keys.put(identity, Long.parseLong(row.get("id")));
    }
    return identity;
  }

  @Override
  public long keyOf(long row) {
    return keys.getOrDefault(row, row);
  }

  @Override
  public long touch() {
    return commits.lastKey();
  }

  @Override
  public Map<String, Columns> tables() {
    Map<String, Columns> tables = new HashMap<>();
    for (Table table : Table.values()) {
      Map<String, String> types = new LinkedHashMap<>();
      for (String name : columns(table, commits.values())) {
        types.put(name, types.size() < TYPES.size() ? TYPES.get(types.size()) : "text");
      }
      Set<String> excluded = table == Table.PEOPLE ? Set.of("note") : Set.of();
      tables.put(
          table.toString(),
          new Scope.Captured(table.toString(), excluded)
              .columns(table.keyed() ? List.of("id") : List.of(), types));
    }
    return tables;
  }

  static List<String> columns(Table table, Collection<Sent> commits) {
    List<String> columns = new ArrayList<>(Table.COLUMNS);
    for (Sent sent : commits) {
      if (sent.steps().getFirst() instanceof Step.AddColumn added && added.table() == table) {
        columns.add(added.name());
      }
    }
    return columns;
  }

  @Override
  public void close() {
    closed = true;
  }
}
