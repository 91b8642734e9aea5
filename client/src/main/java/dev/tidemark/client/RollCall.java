package dev.tidemark.client;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Every table that the source had at {@code pos} has a lane in the reports, unless it is named
 * here. The log does not tell of each new table, so the pipeline has to look for them afterwards.
 */
record RollCall(long pos, long commitMicros, List<String> absent) {
  private static final int MOST_NAMES = 10;

  /** Nodes before 0.5.0 hold none, so their reports have to be taken for complete. */
  static RollCall of(Json report) {
    if (!report.has("roll_call")) {
      return new RollCall(report.number("pos"), report.number("ts"), List.of());
    }
    Json call = report.object("roll_call");
    return new RollCall(call.number("pos"), call.number("ts"), call.list("absent", String.class));
  }

  /** What the latest roll calls of all shards say together. */
  static RollCall of(List<RollCall> calls) {
    RollCall earliest = Collections.min(calls, Comparator.comparingLong(RollCall::pos));
    return new RollCall(
        earliest.pos,
        earliest.commitMicros,
        calls.stream().flatMap(call -> call.absent.stream()).distinct().toList());
  }

  /** Whether the source had no such table, given that it has no lane. */
  boolean rulesOut(String table) {
    return pos > 0 && !mayLackNames() && !absent.contains(table);
  }

  boolean mayLackNames() {
    return absent.size() >= MOST_NAMES;
  }
}
