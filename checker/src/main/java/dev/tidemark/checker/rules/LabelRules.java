package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Emptying;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.SourceChange;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What the records that empty one lane say about its rows. They are {@code dropped} only if those
 * were just the table's rows as it went, and they are if the test knows that it went while live.
 * Rows are compared by the sum of their identities.
 */
record LabelRules(
    String table, int lane, RowLanes rowLanes, Causes causes, Consumer<String> broken) {

  /**
   * What the table had at some point.
   *
   * @param unplaced the rows whose lane the output does not show
   */
  private record Content(long inLane, long unplaced) {}

  void check(Spool.Reader records, Spool.Reader history, Stretch tenure) {
    NavigableMap<Long, List<Content>> ends = contentsAtDdl(history);
    long sum = 0;
    long lastPos = Long.MIN_VALUE;
    Emptying last = Emptying.NONE;
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      if (next.emptying() != Emptying.NONE && next.emptying() != last && lastPos <= next.pos()) {
        judge(next, sum, ends.subMap(lastPos, true, next.pos(), true), tenure);
      }
      sum = next.truncates() ? 0 : sum + next.count() * (next.after() - next.before());
      lastPos = next.pos();
      last = next.truncates() ? Emptying.NONE : next.emptying();
    }
  }

  /** The lane's rows have this sum, and have not changed since before that DDL. */
  private void judge(
      Received first, long sum, NavigableMap<Long, List<Content>> ddl, Stretch tenure) {
    if (first.emptying() == Emptying.DROPPED) {
      if (ddl.values().stream()
          .flatMap(List::stream)
          .noneMatch(had -> had.inLane() == sum || had.unplaced() != 0)) {
        broken.accept("seq " + first.seq() + " says dropped, but those were not the table's rows");
      }
    } else if (sum != 0
        && ddl.keySet().stream()
            .filter(pos -> Stretch.anyHolds(List.of(tenure), pos))
            .anyMatch(pos -> causes.declares(Causes.Kind.DROPPED_LIVE, table, pos))) {
      broken.accept("seq " + first.seq() + " does not say dropped, though its table was live");
    }
  }

  /**
   * In the history, a migration empties each table that it names, after all its writes. Some of
   * those may be a namesake's, so the table may have gone before any of them.
   */
  private NavigableMap<Long, List<Content>> contentsAtDdl(Spool.Reader history) {
    NavigableMap<Long, List<Content>> contents = new TreeMap<>();
    Content now = new Content(0, 0);
    List<Content> inTransaction = new ArrayList<>();
    long pos = Long.MIN_VALUE;
    for (var next = SourceChange.next(history); next != null; next = SourceChange.next(history)) {
      if (next.pos() != pos) {
        pos = next.pos();
        inTransaction.clear();
      }
      inTransaction.add(now);
      if (next.kind() == SourceChange.Kind.TRUNCATE) {
        contents.putIfAbsent(pos, List.copyOf(inTransaction));
        now = new Content(0, 0);
      } else {
        now = add(add(now, next.after(), 1), next.before(), -1);
      }
    }
    return contents;
  }

  private Content add(Content content, long row, int sign) {
    return new Content(
        content.inLane() + (rowLanes.of(row) == lane ? sign * row : 0),
        content.unplaced() + (rowLanes.isPlaced(row) ? 0 : sign * row));
  }
}
