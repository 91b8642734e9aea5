package dev.tidemark.source.gate;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.Gate.Cell;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.GateHistory.Step;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.LogGates.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction does to gates. The first relay to read it decides, and later ones follow
 * that word whatever their configs say. Grants count as they stand at its end, so that it can add a
 * column first and grant it afterwards.
 */
final class GateTransaction {
  private final GateRules rules;
  private final GateView view;
  private final long boot;
  private final long pos;
  private final long journaledPos;
  private final Map<Long, Optional<Gate>> before = new TreeMap<>();
  private final Set<Long> open = new HashSet<>();
  private final Set<Long> born = new HashSet<>();
  private final Set<Long> selectedBefore = new HashSet<>();
  private final Set<Long> leftOutBefore = new HashSet<>();
  private final Set<Long> regranted = new HashSet<>();
  private final Set<Long> shutOut = new HashSet<>();
  private final Set<Long> deniesMore = new HashSet<>();
  private final Map<Long, Refusal> hidden = new TreeMap<>();
  private final Map<Long, Refusal> refusals = new TreeMap<>();
  private final Map<Long, List<Function<Optional<String>, String>>> memoChanges = new HashMap<>();
  private LongPredicate revoked = _ -> false;

  /** It changes the view of {@code rules}. */
  GateTransaction(GateRules rules, long boot, long pos, long journaledPos) {
    this.rules = rules;
    this.boot = boot;
    this.pos = pos;
    this.journaledPos = journaledPos;
    view = rules.view();
  }

  /** Returns the table's gate from here on; null if it needs none. */
  @Nullable Gate define(TableColumns table, Occasion occasion, BooleanSupplier routed) {
    long relation = table.relation();
    if (table.columns().stream().anyMatch(column -> column.id() == 0)) {
      return defineByNames(table);
    }
    Gate old = touch(relation);
    if (old == null ? !needsGate(table, occasion, routed) : staysShut(old, occasion)) {
      return old;
    }
    if (old == null && (!rules.excludesAny() || routed.getAsBoolean())) {
      open.add(relation);
    }
    // Its birth would have given it a gate, had the log shown that. So this is no birth.
    boolean bornUnseen =
        old == null
            && !open.contains(relation)
            && (selectedBefore.contains(relation)
                || (leftOutBefore.contains(relation) && rules.concerns(table)));
    if (old == null && !bornUnseen && occasion == Occasion.Logged.ARRIVAL && !view.hasPast(table)) {
      born.add(relation);
    }
    Gate own =
        rules.next(table, bornUnseen ? Occasion.Edit.of(relation, List.of(), List.of()) : occasion);
    Gate next = asDecided(relation, keepingLosses(relation, own, occasion));
    if (next != null && rules.deniesMore(old, next, table, occasion)) {
      deniesMore.add(relation);
    }
    for (Cell cell : old == null ? List.<Cell>of() : old.cells()) {
      if (cell.ungranted() && cell.captured() && next != null && next.cell(cell.id()).isEmpty()) {
        refusals.put(relation, ungranted(table.name(), cell, false));
      }
    }
    var _ = table.shutOut() ? shutOut.add(relation) : shutOut.remove(relation);
    view.put(relation, next);
    return next;
  }

  /**
   * For what 0.4.0 and earlier logged. The gate may have got its ids only later, and so those of
   * whichever columns took the denied names.
   */
  private @Nullable Gate defineByNames(TableColumns table) {
    doubt(table.relation());
    Gate gate = view.gate(table.relation());
    if (gate != null && !table.names().containsAll(gate.denied())) {
      view.put(table.relation(), gate.doubted());
    }
    return view.gate(table.relation());
  }

  void doubt(long relation) {
    Gate gate = touch(relation);
    if (gate != null && gate.guards()) {
      view.put(relation, gate.shutUntil(pos));
    }
  }

  void lose(long relation, IntPredicate columns) {
    Gate gate = touch(relation);
    if (gate != null && !gate.shut()) {
      view.put(
          relation,
          gate.withCells(cell ->
              !cell.unlogged() && columns.test(cell.id()) ? cell.withUngranted(true) : cell));
    }
  }

  /** All but the columns that still bear on this transaction's rows, or on other tables. */
  void forgetCaptured(long relation) {
    Gate gate = touch(relation);
    if (gate != null) {
      List<Cell> rest =
          gate.cells().stream()
              .filter(cell -> cell.state() != Gate.State.ALLOWED || cell.ungranted())
              .toList();
      view.put(
          relation, new Gate(gate.name(), gate.parents(), rest, gate.newcomer(), gate.shutUntil()));
    }
  }

  /**
   * A gate from before this transaction is that of a dropped table, whose id has come round again.
   */
  void wasBorn(long relation) {
    if (!before.containsKey(relation) && touch(relation) != null) {
      view.put(relation, null);
    }
  }

  void wasSelected(long relation) {
    selectedBefore.add(relation);
  }

  void wasLeftOut(long relation) {
    leftOutBefore.add(relation);
  }

  void revoked(LongPredicate tables) {
    revoked = tables;
  }

  void hidden(long relation, TableName name) {
    hidden.put(relation, new Refusal(name, Objections.revoked(name), false));
  }

  /** Whether a grant that the table's gate lacks now was missing before this transaction too. */
  boolean lackedGrant(long relation) {
    Optional<Gate> earlier =
        before.getOrDefault(relation, Optional.ofNullable(view.gate(relation)));
    return earlier.flatMap(Gate::missingGrant).isPresent();
  }

  Optional<String> memo(long relation) {
    return before
        .getOrDefault(relation, Optional.ofNullable(view.gate(relation)))
        .filter(Gate::closed)
        .map(gate -> view.history(relation, gate.name()).memoAt(pos - 1));
  }

  void remember(long relation, Function<Optional<String>, String> change) {
    memoChanges.computeIfAbsent(relation, _ -> new ArrayList<>()).add(change);
  }

  private @Nullable String nextMemo(long relation) {
    Optional<String> memo = memo(relation);
    for (Function<Optional<String>, String> change :
        memoChanges.getOrDefault(relation, List.of())) {
      memo = Optional.of(change.apply(memo));
    }
    return memo.filter(text -> !text.isEmpty()).orElse(null);
  }

  Map<Long, Refusal> refusals() {
    for (long relation : before.keySet()) {
      Gate gate = view.gate(relation);
      if (gate != null) {
        gate.missingGrant()
            .ifPresent(cell -> refusals.put(relation, ungranted(gate.name(), cell, true)));
      }
    }
    hidden.forEach((relation, refusal) -> {
      if (revoked.test(relation)) {
        refusals.putIfAbsent(relation, refusal);
      }
    });
    return refusals;
  }

  /** What must be stored. */
  List<GateHistory> records(long confirmedPos) {
    return records(view, confirmedPos);
  }

  /** The same, after others have written. They may have made this very step, or have purged. */
  List<GateHistory> recordsAfter(List<GateHistory> stored, long confirmedPos) {
    return records(view.of(stored, pos - 1), confirmedPos);
  }

  private List<GateHistory> records(GateView stored, long confirmedPos) {
    List<GateHistory> records = new ArrayList<>();
    Map<Long, Optional<Gate>> touched = new TreeMap<>(before);
    memoChanges
        .keySet()
        .forEach(
            relation -> touched.putIfAbsent(relation, Optional.ofNullable(view.gate(relation))));
    touched.forEach((relation, earlier) -> {
      Gate gate = before.containsKey(relation) ? outcome(relation) : earlier.orElse(null);
      if (gate == null || isDecided(relation, gate.name())) {
        return;
      }
      if (gate.equals(earlier.orElse(null))
          && !(gate.closed() && memoChanges.containsKey(relation))) {
        return;
      }
      GateHistory history = stored.history(relation, gate.name());
      if (history.lastPos() >= pos && gate.equals(history.at(pos))) {
        return;
      }
      if (history.lastPos() >= pos
          || !Objects.equals(history.latest(), earlier.orElse(null))
          || (!history.steps().isEmpty() && history.boot() != boot)) {
        throw new GatesChangedException();
      }
      boolean owed =
          history.steps().isEmpty()
              && stored.former(gate.name()).filter(one -> one.purgeBelow() != 0).isPresent();
      if (history.steps().isEmpty()
          && stored.endsAnothersSearch(relation, gate.name())
          && !records.contains(stored.unfoundTable())) {
        records.addFirst(stored.unfoundTable());
      }
      Step origin = Step.origin(open.contains(relation), born.contains(relation));
      Step step = new Step(pos, gate, false, false, gate.closed() ? nextMemo(relation) : null);
      records.add(
          history.next(
              boot,
              history.stepsWith(step, confirmedPos, origin),
              owed || deniesMore.contains(relation) ? pos : history.purgeBelow()));
    });
    return records;
  }

  /** A table that is moved out of Tidemark's reach owes the changes that it had until then. */
  private @Nullable Gate outcome(long relation) {
    Gate gate = recalling(relation, view.gate(relation));
    return gate != null && shutOut.contains(relation)
        ? gate.withCells(cell -> cell.withUngranted(!cell.unlogged()))
        : gate;
  }

  /** A first gate replaces the record of its last name, which may not be the one it began with. */
  private @Nullable Gate recalling(long relation, @Nullable Gate gate) {
    if (gate == null || before.getOrDefault(relation, Optional.empty()).isPresent()) {
      return gate;
    }
    return view.former(gate.name()).map(GateHistory::latest).map(gate::recalling).orElse(gate);
  }

  private boolean needsGate(TableColumns table, Occasion occasion, BooleanSupplier routed) {
    if (occasion instanceof Occasion.Edit edit) {
      // The coordinator may have sent it before it knew of a gap, and will send it again.
      return !edit.allow().isEmpty()
          || routed.getAsBoolean()
          || !(view.awaitsSiblings(table) || view.awaitsFirstGates(table));
    }
    if (view.awaitsFirstGates(table) && !routed.getAsBoolean()) {
      // Its rows are refused, and the coordinator will ask for its gate.
      return false;
    }
    // Only a gate of its own replaces the stored one of a dropped table with its id.
    return before.getOrDefault(table.relation(), Optional.empty()).isPresent()
        || view.former(table.name()).map(GateHistory::latest).isPresent()
        || (rules.excludesAny()
            ? occasion == Occasion.Logged.ARRIVAL || routed.getAsBoolean()
            : table.lacksGrant());
  }

  private boolean staysShut(Gate gate, Occasion occasion) {
    return gate.shut() && !(occasion instanceof Occasion.Edit && pos > gate.shutUntil());
  }

  /** A mere alteration gives no right back, as moving a table makes it seem to have them all. */
  private Gate keepingLosses(long relation, Gate next, Occasion occasion) {
    if (occasion != Occasion.Logged.ALTERATION) {
      // The grants are told once more at the commit, as an alteration.
      regranted.add(relation);
    }
    Gate earlier = before.getOrDefault(relation, Optional.empty()).orElse(null);
    return earlier == null || regranted.contains(relation)
        ? next
        : next.withCells(cell ->
            !cell.unlogged() && earlier.cell(cell.id()).filter(Cell::ungranted).isPresent()
                ? cell.withUngranted(true)
                : cell);
  }

  /** Only the transaction's outcome is stored, so that settles what has not changed again in it. */
  private @Nullable Gate asDecided(long relation, Gate own) {
    if (!isDecided(relation, own.name())) {
      return own;
    }
    Gate word = view.history(relation, own.name()).at(pos);
    if (word == null || word.shut()) {
      return word;
    }
    return own.withCells(cell ->
        word.cell(cell.id())
            .filter(last -> word.name().equals(own.name()) && last.name().equals(cell.name()))
            .filter(last -> last.state() != Gate.State.DROPPED)
            .map(last -> cell.with(last.state()))
            .orElse(cell));
  }

  /** The journal's last transaction may be there in part, from before its gates were stored. */
  private boolean isDecided(long relation, TableName name) {
    return pos < journaledPos || pos <= view.history(relation, name).lastPos();
  }

  private @Nullable Gate touch(long relation) {
    Gate gate = view.gate(relation);
    before.putIfAbsent(relation, Optional.ofNullable(gate));
    return gate;
  }

  private static Refusal ungranted(TableName name, Cell cell, boolean lasts) {
    return new Refusal(name, Objections.ungranted(name, cell), lasts);
  }
}
