package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.SourceChange;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * What a table leaves in a topic when it is dropped, renamed, attached or detached: no row, or
 * under {@code on_drop = "ignore"} just those that it had then. Rows are compared by the sum of
 * their identities.
 */
record DepartureRules(String table, Causes causes, Consumer<String> broken) {
  void checkRowsLeft(List<Spool.Reader> lanes, Spool.Reader history, Stretch tenure) {
    OptionalLong left = ignored(history, tenure);
    if (lanes.stream().mapToLong(DepartureRules::sum).sum() != left.orElse(0)) {
      broken.accept(
          left.isPresent()
              ? "the rows that it left in its topic are not those that it had"
              : "it has left its topic, but rows of it stay there");
    }
  }

  /** No other rule sees a table that came and went without a lane. */
  void checkUnreported(Spool.Reader history) {
    for (var next = SourceChange.next(history); next != null; next = SourceChange.next(history)) {
      if (next.kind() == SourceChange.Kind.WRITE && next.pos() > causes.witnessedPos()) {
        broken.accept("it changed at pos " + next.pos() + ", but no report has named it");
        return;
      }
    }
  }

  /** In the history, a migration empties each table that it names. */
  private OptionalLong ignored(Spool.Reader history, Stretch tenure) {
    long sum = 0;
    for (var next = SourceChange.next(history); next != null; next = SourceChange.next(history)) {
      if (next.kind() != SourceChange.Kind.TRUNCATE) {
        sum += next.after() - next.before();
      } else if (Stretch.anyHolds(List.of(tenure), next.pos())
          && causes.declares(Causes.Kind.IGNORED, table, next.pos())) {
        return OptionalLong.of(sum);
      } else {
        sum = 0;
      }
    }
    return OptionalLong.empty();
  }

  private static long sum(Spool.Reader records) {
    long sum = 0;
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      sum = next.truncates() ? 0 : sum + next.count() * (next.after() - next.before());
    }
    return sum;
  }
}
