package dev.tidemark.source.gate;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A pipeline's gates, as one node's config sees them. Safe to share between threads.
 *
 * @param included whether a table is captured
 */
public record Gates(ColumnLists lists, Predicate<TableName> included, GateStore store) {

  public Gates in(GateStore other) {
    return new Gates(lists, included, other);
  }

  /** With the latest gates that are stored now. */
  public GateRules latest() {
    return new GateRules(lists, new GateView(store.gates(), Long.MAX_VALUE, lists, included));
  }

  /**
   * For tables as they are now, the names of the columns that their gates deny, or will once the
   * relay has come so far.
   */
  public Function<TableColumns, Set<String>> denied() {
    GateRules rules = latest();
    return table -> rules.excludesAny() ? denied(rules, table) : Set.of();
  }

  /**
   * Records that an excluded column may have any name, as the gates are lost. It stands for a
   * restricted table that nobody finds, so tables are doubted until each has a gate again.
   */
  public void noteLoss() {
    if (!store.reviseGates(List.of(latest().view().unfoundTable()))) {
      throw new GatesChangedException();
    }
  }

  /** For one tail, which follows this run of the source. */
  public LogGates inLog(long boot) {
    return new LogGates(this, boot);
  }

  /** A caller that gives no parents is taken not to know them. */
  private static Set<String> denied(GateRules rules, TableColumns table) {
    Gate gate = rules.view().gate(table.relation());
    TableColumns placed =
        gate == null || !table.parents().isEmpty()
            ? table
            : new TableColumns(
                table.relation(), table.name(), gate.parents(), table.columns(), false);
    return Set.copyOf(rules.next(placed, Occasion.Edit.plain(table.relation())).denied());
  }
}
