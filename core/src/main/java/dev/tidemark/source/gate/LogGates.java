package dev.tidemark.source.gate;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.Gate.Cell;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.GateHistory.Step;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The gates along one tail of the log. For each transaction a source calls {@link #begin}, then
 * {@link #rows} and {@link #define} in the log's order, and {@link #commit} before it delivers a
 * definition. For one thread.
 */
public final class LogGates {
  /**
   * Why all of a transaction's changes to a table must be delivered as refusals.
   *
   * @param lasts whether later ones will be refused too
   */
  public record Refusal(TableName name, String reason, boolean lasts) {}

  private final Gates gates;
  private final long boot;
  private @Nullable GateRules rules;
  private @Nullable Map<Long, Set<TableName>> routed;
  private @Nullable GateTransaction changes;

  /** The relations that were followed before this config's lists; null if it has none. */
  private @Nullable Set<Long> openAtFirst;

  private BooleanSupplier inEpoch = () -> true;
  private int epoch;
  private long pos;
  private long pastPos;
  private long journaledPos;
  private long confirmedPos;
  private long loggedPos;

  /** What has been read of the catalog was read after every commit below this. */
  private long readAfterPos;

  private long revision;
  private boolean skims;
  private boolean followsGap;

  LogGates(Gates gates, long boot) {
    this.gates = gates;
    this.boot = boot;
  }

  /**
   * Shuts the gates that the log may have passed unseen, before anything is journaled.
   *
   * @param stored as read before the tail opened, so that a relay which was held up changes nothing
   * @param inEpoch whether the catalog still has {@code epoch}, which is that of this tail
   */
  public void open(
      List<GateHistory> stored, LogStretch stretch, int epoch, BooleanSupplier inEpoch) {
    this.epoch = epoch;
    this.inEpoch = inEpoch;
    skims = false;
    changes = null;
    followsGap = stretch.followsGap();
    journaledPos = stretch.sharedPos();
    confirmedPos = stretch.startPos();
    List<GateHistory> revised = new ArrayList<>();
    for (GateHistory history : stored) {
      List<Step> steps = stretch.stepsOf(history, boot);
      // With this run's boot, the record refuses a relay that is still at work on an earlier one.
      if (history.relation() != 0
          && !steps.isEmpty()
          && (history.boot() != boot || !steps.equals(history.steps()))) {
        revised.add(history.next(boot, steps, history.purgeBelow()));
      }
    }
    store(revised);
    openAtFirst = gates.lists().all().isEmpty() ? null : Set.copyOf(routed().keySet());
    if (stretch.followsGap() && gates.latest().excludesAny()) {
      GateView view = gates.latest().view();
      shut(
          routed().keySet().stream().filter(relation -> mayBeListed(view.gate(relation))).toList(),
          stretch.startPos(),
          Map.of());
    }
  }

  /** A gap can hide that a table has become a partition, and its rows do not say whose. */
  private boolean mayBeListed(@Nullable Gate gate) {
    return gate == null || !Collections.disjoint(gate.logged(), gates.lists().all());
  }

  /**
   * Until {@link #open}, the tail is read only for its commits: nothing passes or changes. It must
   * still deliver every commit that it otherwise could, if need be with no entry.
   */
  public void skim() {
    skims = true;
  }

  public boolean skims() {
    return skims;
  }

  /** Whether the log before this tail has been passed over. */
  public boolean followsGap() {
    return followsGap;
  }

  /** The relations that have a way into the journal. */
  public Set<Long> followed() {
    return followedNames().keySet();
  }

  /** The same, with the names under which they have it. */
  public Map<Long, Set<TableName>> followedNames() {
    reload();
    return routed();
  }

  /** Whether any column is excluded, by this node's config or by a gate. */
  public boolean excludesAny() {
    return rules().excludesAny() || gates.latest().excludesAny();
  }

  /**
   * For rights that were lost at an unknown place below {@code untilPos}. It concerns the {@link
   * #followed} tables that are {@code gone}, and those with a captured column that has no grant.
   *
   * @param memos for some of them, what makes the {@link #memo} of the shut gate
   */
  public void shutUnreadable(
      List<TableColumns> tables,
      List<Long> gone,
      long untilPos,
      Map<Long, Function<Gate, String>> memos) {
    GateView view = gates.latest().view();
    List<Long> unreadable = new ArrayList<>(gone);
    for (TableColumns table : tables) {
      Gate gate = Objects.requireNonNullElse(view.gate(table.relation()), Gate.blank(table.name()));
      if (table.shutOut()
          || table.columns().stream()
              .anyMatch(one -> one.ungranted() && !gate.denies(one.id(), one.name()))) {
        unreadable.add(table.relation());
      }
    }
    shut(unreadable, untilPos, memos);
  }

  private void shut(List<Long> relations, long untilPos, Map<Long, Function<Gate, String>> memos) {
    GateRules stored = gates.latest();
    GateView view = stored.view();
    List<GateHistory> revised = new ArrayList<>();
    for (long relation : relations) {
      TableName name = Collections.min(routed().getOrDefault(relation, Set.of()));
      GateHistory history = view.history(relation, name);
      Gate latest = history.latest();
      if (latest == null
          && stored.excludesAny()
          && view.former(name).map(GateHistory::latest).isPresent()) {
        // Its rows are refused until it takes that gate over, which a blank one would replace.
        continue;
      }
      Gate shut = (latest == null ? Gate.blank(name) : latest).shutUntil(untilPos);
      Function<Gate, String> memo = memos.get(relation);
      Step step = new Step(0, shut, false, false, memo == null ? null : memo.apply(shut));
      revised.add(history.next(boot, List.of(step), history.purgeBelow()));
    }
    store(revised);
  }

  /** The source has been told that it need not send the log up to here again. */
  public void confirmed(long upToPos) {
    confirmedPos = upToPos;
  }

  /** The source has logged everything below this by now. */
  public void logged(long belowPos) {
    loggedPos = belowPos;
  }

  /** Rises whenever an earlier answer of {@link #rows} may no longer hold. */
  public long revision() {
    return revision;
  }

  /** {@code place} lies above the last transaction's position, and not above this one's. */
  public void begin(long place) {
    pos = place;
    pastPos = place - 1;
  }

  /** Whether the transaction that has begun commits above this position. */
  public boolean commitsAfter(long place) {
    return pos > place;
  }

  /** The transaction that has begun will not reach its commit, and may be read again. */
  public void abandon() {
    changes = null;
    reload();
  }

  /** For rows that the log gives with these columns. */
  public Passage rows(long relation, TableName name, List<String> columns) {
    if (skims) {
      return Passage.refused(Objections.unseen(name));
    }
    if (!gates.included().test(name) && !isRouted(relation, name)) {
      return Passage.refused(name + " is not included; name it in source.include");
    }
    Gate gate = rules().view().gate(relation);
    if (gate == null) {
      // An exclusion holds from its edit, and only for a table that was captured before it.
      return !needsGate(relation) || (isRouted(relation, name) && wasOpen(relation, name))
          ? Passage.WHOLE
          : Passage.refused(Objections.unseen(name));
    }
    Passage passage = passage(relation, gate, false);
    boolean sameColumns = gate.logged().equals(columns);
    if (passage.refusal() != null || (sameColumns && name.equals(gate.name()))) {
      return passage;
    }
    boolean harmless =
        (sameColumns
                || (!(gate.guards() || gate.newcomer())
                    && Collections.disjoint(columns, gates.lists().all())))
            && gates.lists().of(name, gate.parents()).stream()
                .noneMatch(one -> columns.contains(one) && !passage.denied().contains(one));
    return harmless ? passage : Passage.refused(Objections.unseen(name));
  }

  /** The log defines a table here. */
  public Passage define(TableColumns table, Occasion occasion) {
    if (skims) {
      return Passage.refused(Objections.unseen(table.name()));
    }
    if (occasion == Occasion.Logged.ALTERATION && !table.lacksGrant() && isKnownToHaveNoGates()) {
      return Passage.WHOLE;
    }
    GateTransaction open = changes();
    Gate old = rules().view().gate(table.relation());
    BooleanSupplier followed =
        () -> routed().containsKey(table.relation()) && wasOpen(table.relation(), table.name());
    Gate next = open.define(table, occasion, followed);
    revision++;
    if (next == null
        && occasion == Occasion.Logged.ARRIVAL
        && needsGate(table.relation())
        && !followed.getAsBoolean()) {
      // The log is read again, and its gate has gone with its drop. A route would let its rows
      // pass.
      return Passage.refused(Objections.unseen(table.name()));
    }
    return next == null
        ? Passage.WHOLE
        : passage(
            table.relation(), next, old == null ? !next.denied().isEmpty() : flips(old, next));
  }

  /**
   * The table as its gate has it, with the grants of this description. A transaction that changes
   * only grants holds no lock, so its columns may be older than DDL that has committed since.
   */
  public TableColumns withGrantsOf(TableColumns described) {
    Gate gate = skims ? null : rules().view().gate(described.relation());
    return gate == null || gate.shut() ? described : described.grantsOn(gate);
  }

  /** Whether the table's gate has just this name and these columns. */
  public boolean hasColumnsOf(TableColumns table) {
    Gate gate = rules().view().gate(table.relation());
    return gate != null
        && gate.name().equals(table.name())
        && gate.present().stream()
            .map(cell -> Map.entry(cell.id(), cell.name()))
            .toList()
            .equals(table.columns().stream().map(one -> Map.entry(one.id(), one.name())).toList());
  }

  /** Tidemark may not read the columns with these ids, whatever this transaction has described. */
  public void lose(long relation, IntPredicate columns) {
    changes().lose(relation, columns);
  }

  /**
   * How to {@link #define} a table on which Tidemark has been given a right, as described at {@code
   * place}. Empty unless that can let rows pass which were refused before this transaction.
   */
  public Optional<Occasion> regrant(long relation, long place) {
    if (skims) {
      return Optional.empty();
    }
    boolean lackedGrant = changes().lackedGrant(relation);
    Gate gate = rules().view().gate(relation);
    if (gate != null && gate.shut()) {
      return place > gate.shutUntil()
          ? Optional.of(Occasion.Edit.plain(relation))
          : Optional.empty();
    }
    return gate != null && lackedGrant && gate.missingGrant().isPresent()
        ? Optional.of(Occasion.Logged.ARRIVAL)
        : Optional.empty();
  }

  /**
   * What the source had it {@link #remember} of the table before this transaction, which is the
   * empty text if nothing. There is none unless its gate was {@link Gate#closed}.
   */
  public Optional<String> memo(long relation) {
    return skims ? Optional.empty() : changes().memo(relation);
  }

  /** Changes the table's {@link #memo} at the commit, if its gate is closed then. */
  public void remember(long relation, Function<Optional<String>, String> change) {
    Gate gate = skims ? null : rules().view().gate(relation);
    if (!skims && (changes != null || (gate != null && gate.closed()))) {
      changes().remember(relation, change);
    }
  }

  /** The table's arrival follows, and this transaction has made it. */
  public void wasBorn(long relation) {
    if (!skims) {
      changes().wasBorn(relation);
    }
  }

  /** The table's arrival follows, but it had a selected name before that. */
  public void wasSelected(long relation) {
    changes().wasSelected(relation);
  }

  /** The table's arrival follows, but it may have had rows while it was not selected. */
  public void wasLeftOut(long relation) {
    changes().wasLeftOut(relation);
  }

  /** A dropped partition vouches for no other, as another table may take its root's name. */
  public void dropped(long relation) {
    Gate gate = skims ? null : rules().view().gate(relation);
    if (gate != null && !gate.parents().isEmpty() && gate.guards()) {
      changes().forgetCaptured(relation);
    }
  }

  /** The log says that the table may have changed, but not how. */
  public void doubt(long relation) {
    changes().doubt(relation);
    revision++;
  }

  /**
   * This transaction has taken some right on these from Tidemark, of which its end may show
   * nothing.
   */
  public void revoked(LongPredicate tables) {
    changes().revoked(tables);
  }

  /** Columns of the table's earlier rows are out of sight: dropped, or moved with the table. */
  public void hidden(long relation, TableName name) {
    changes().hidden(relation, name);
  }

  /** Stores what the transaction has changed, and returns the tables whose changes are refused. */
  public Map<Long, Refusal> commit() {
    GateTransaction open = changes;
    if (open == null) {
      return Map.of();
    }
    changes = null;
    pastPos = pos;
    Map<Long, Refusal> refusals = open.refusals();
    List<GateHistory> records = skims ? List.of() : open.records(confirmedPos);
    while (!stand(records)) {
      requireEpoch();
      records = open.recordsAfter(gates.store().gates(), confirmedPos);
    }
    reload();
    return refusals;
  }

  /**
   * Whether the mark may enter the journal. A start must not have a denied column read, nor make a
   * table live whose next row would be refused.
   */
  public boolean passes(Mark mark) {
    if (mark instanceof Mark.Watch) {
      // The coordinator has gone by the catalog as it is now.
      reload();
    }
    if (!(mark instanceof Mark.Start start)) {
      return true;
    }
    Shape shape = start.capture().shape();
    Gate gate = rules().view().gate(shape.relation());
    return gate == null
        || (!gate.shut()
            && shape.columns().stream().noneMatch(one -> gate.denies(one.id(), one.name())));
  }

  private Passage passage(long relation, Gate gate, boolean reshapes) {
    String refusal = null;
    if (gate.shut()) {
      refusal = Objections.unseen(gate.name());
    } else if (gate.cells().stream().anyMatch(Cell::waits)) {
      refusal = rules().objection(gate).orElseThrow();
    } else if (changes == null || changes.lackedGrant(relation)) {
      refusal = gate.missingGrant().map(one -> Objections.ungranted(gate.name(), one)).orElse(null);
    }
    return new Passage(Set.copyOf(gate.denied()), refusal, reshapes);
  }

  private boolean needsGate(long relation) {
    return rules().excludesAny() || rules().view().wasHeldBack(relation);
  }

  private static boolean flips(Gate old, Gate next) {
    return next.present().stream()
        .anyMatch(
            cell -> old.cell(cell.id()).filter(was -> was.denied() != cell.denied()).isPresent());
  }

  /**
   * Publishing thousands of tables takes hundreds of transactions. A relay that read the catalog
   * for each would fall minutes behind, so one read serves for all that were committed before it.
   */
  private boolean isKnownToHaveNoGates() {
    return changes == null
        && pos < readAfterPos
        && !rules().excludesAny()
        && rules().view().isEmpty()
        && rules().view().histories().isEmpty();
  }

  private GateTransaction changes() {
    if (changes == null) {
      reload();
      changes = new GateTransaction(rules(), boot, pos, journaledPos);
    }
    return changes;
  }

  private GateRules rules() {
    if (rules == null) {
      if (!gates.lists().all().isEmpty()) {
        // A new table's route is stored after its gate, so it must not be seen without it.
        var _ = routed();
      }
      GateRules read =
          new GateRules(
              gates.lists(),
              new GateView(gates.store().gates(), pastPos, gates.lists(), gates.included()));
      if (read.excludesAny()) {
        requireEpoch();
      }
      rules = read;
    }
    return rules;
  }

  /** A coordinator that was held up may add a route by a gate that a new epoch has voided. */
  private boolean wasOpen(long relation, TableName name) {
    return rules().view().wasOpen(relation, name)
        && (openAtFirst == null || openAtFirst.contains(relation));
  }

  private boolean isRouted(long relation, TableName name) {
    return routed().getOrDefault(relation, Set.of()).contains(name);
  }

  private Map<Long, Set<TableName>> routed() {
    if (routed == null) {
      routed = gates.store().routedNames();
    }
    return routed;
  }

  private void store(List<GateHistory> records) {
    if (!stand(records)) {
      throw new GatesChangedException();
    }
    reload();
  }

  private boolean stand(List<GateHistory> records) {
    return records.isEmpty()
        || gates.store().reviseGates(records.stream().map(one -> one.in(epoch)).toList());
  }

  private void requireEpoch() {
    if (!inEpoch.getAsBoolean()) {
      throw new GatesChangedException();
    }
  }

  private void reload() {
    rules = null;
    routed = null;
    readAfterPos = loggedPos;
    revision++;
  }
}
