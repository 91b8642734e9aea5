package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes start marks safe to act on. A table can be altered or refused between its description and
 * its start mark, and a lane that does not follow it yet would not hear of that. So the lanes are
 * first told to watch the relation, and then the source is asked once more.
 *
 * <p>The first start of a new pipeline's table announces no gap. But a transaction that wrote to
 * the table before it was logged can still commit, so that start waits for all such to end.
 */
final class StartMarkGuard {
  /** The table has been logged since {@code pos}, when every transaction was below {@code txid}. */
  private record Logged(long pos, long txid) {}

  private final Session session;
  private final Predicate<TableName> isFirst;
  private final Map<TableName, Logged> waiting = new HashMap<>();
  private Token latest = new Token(0, List.of());

  /** {@code isFirst} tells the tables that a new pipeline has found. */
  StartMarkGuard(Session session, Predicate<TableName> isFirst) {
    this.session = session;
    this.isFirst = isFirst;
  }

  /** Asks the source which transactions have ended, if a start waits for any. */
  void refresh() {
    if (waiting.values().stream().anyMatch(since -> !latest.seesAllBelow(since.txid()))) {
      latest = session.token();
    }
  }

  /** The next starts are decided by a list that is made after this token was taken. */
  void listsAfter(Token token) {
    latest = token;
  }

  /** Whether its start would only be held back again. Each try writes marks, so none is made. */
  boolean holds(TableName table, List<LaneProgress> lanes) {
    Logged since = waiting.get(table);
    return since != null && !latest.seesAllBelow(since.txid()) && PendingTable.basis(lanes) == 0;
  }

  /**
   * Returns the decisions, with each start confirmed or withdrawn. Their routes must exist.
   *
   * @param revivals the marks that give forgotten tables their seqs back. A watch would make such a
   *     table a lane that counts from 0, so these share its transaction, in which no gap can end.
   */
  List<Decision> confirm(List<Decision> decisions, List<byte[]> revivals) {
    List<Mark.Start> starts =
        decisions.stream()
            .map(Decision::mark)
            .filter(Mark.Start.class::isInstance)
            .map(Mark.Start.class::cast)
            .toList();
    if (starts.isEmpty()) {
      return decisions;
    }
    List<byte[]> marks = new ArrayList<>(revivals);
    starts.forEach(
        start -> marks.add(new Mark.Watch(start.placement(), start.relation(), latest).encode()));
    session.mark(marks);
    // A mark's own position is unknown, but the result of the next one lies above it.
    long pos = session.heartbeat();
    Logged logged = new Logged(pos, session.token().end());
    Map<TableName, Description> now =
        byName(session.capture(starts.stream().map(start -> start.placement().table()).toList()));
    Token token = session.token();
    List<Decision> confirmed = new ArrayList<>();
    for (Decision decision : decisions) {
      if (decision.mark() instanceof Mark.Start start) {
        TableName name = start.placement().table();
        boolean first = !isLate(start);
        Logged since = first ? waiting.computeIfAbsent(name, _ -> logged) : logged;
        Mark mark = confirm(start, now.get(name), since.pos());
        if (first && mark instanceof Mark.Start && !token.seesAllBelow(since.txid())) {
          confirmed.add(new Decision(decision.placement(), null, 0));
        } else {
          waiting.remove(name);
          confirmed.add(new Decision(decision.placement(), mark, decision.restMillis()));
        }
      } else {
        confirmed.add(decision);
      }
    }
    return confirmed;
  }

  /** Leaves out the tables that no longer exist. */
  static Map<TableName, Description> byName(List<Description> described) {
    Map<TableName, Description> descriptions = new HashMap<>();
    for (Description description : described) {
      description.table().ifPresent(name -> descriptions.put(name, description));
    }
    return descriptions;
  }

  private @Nullable Mark confirm(Mark.Start start, @Nullable Description now, long pos) {
    if (now instanceof Description.Refused refused) {
      return new Mark.Refuse(start.placement(), start.basis(), refused.reason(), true);
    }
    // No lane need have heard of DDL before the watch. A row or a read would show other columns
    // only at the cost of a gap, and no row shows another key.
    Shape described = start.capture().shape();
    return now instanceof Description.Usable(Shape shape)
            && shape.relation() == start.relation()
            && shape.layout() == described.layout()
            && shape.columns().equals(described.columns())
            && shape.key().equals(described.key())
            && Objects.equals(shape.attachment(), described.attachment())
        ? start.confirmed(pos, isLate(start))
        : null;
  }

  /** Once any lane has moved, the start does not wait, so the others must announce a gap too. */
  private boolean isLate(Mark.Start start) {
    return !isFirst.test(start.placement().table()) || start.basis() != 0;
  }
}
