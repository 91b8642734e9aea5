package dev.tidemark.status;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Throughput over the last ten seconds of the statuses it is shown. */
final class Rates {
  private static final long SPAN_MILLIS = 10_000;

  private final Deque<Sample> samples = new ArrayDeque<>();

  private record Sample(long timeMillis, long changes, Map<String, Status.Table> tables) {}

  void add(Status status) {
    Map<String, Status.Table> tables = new HashMap<>();
    status.tables().forEach(table -> tables.put(table.name(), table));
    samples.add(new Sample(status.timeMillis(), status.changes(), tables));
    while (samples.size() > 2
        && status.timeMillis() - samples.getFirst().timeMillis() > SPAN_MILLIS) {
      samples.removeFirst();
    }
  }

  boolean known() {
    return samples.size() > 1;
  }

  long changesPerSecond() {
    return perSecond(samples.getLast().changes() - samples.getFirst().changes());
  }

  long rowsPerSecond(String table) {
    return perSecond(copiedLately(table));
  }

  long rowsPerSecond() {
    return perSecond(
        samples.getLast().tables().keySet().stream().mapToLong(this::copiedLately).sum());
  }

  private long copiedLately(String table) {
    Status.Table now = requireNonNull(samples.getLast().tables().get(table));
    Status.Table before = samples.getFirst().tables().get(table);
    if (before == null || before.live()) {
      // What a live table gains is no copying, and a new copy counts from zero.
      return before != null && now.live() ? 0 : now.copiedRows();
    }
    return Math.max(0, now.copiedRows() - before.copiedRows());
  }

  private long perSecond(long amount) {
    long millis = samples.getLast().timeMillis() - samples.getFirst().timeMillis();
    return millis <= 0 ? 0 : Math.max(0, amount) * 1000 / millis;
  }
}
