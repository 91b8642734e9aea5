package dev.tidemark.source.gate;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.Gate.Cell;
import dev.tidemark.model.table.Gate.State;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All gates as they stand at one place in the log. For one thread. */
public final class GateView {
  private final ColumnLists lists;
  private final Predicate<TableName> included;
  private final Map<Long, GateHistory> histories = new HashMap<>();
  private final Map<TableName, GateHistory> former = new HashMap<>();
  private final Map<Long, Gate> gates = new HashMap<>();
  private final Map<TableName, Map<Long, Gate>> byRoot = new HashMap<>();
  private final Map<TableName, List<Gate>> sightedByRoot = new HashMap<>();

  private final Map<TableName, GateHistory> sightedRoots = new HashMap<>();

  /** How many gates deny each name, and how many deny or doubt it without a list that says so. */
  private final Map<String, Integer> denied = new HashMap<>();

  private final Map<String, Integer> unlisted = new HashMap<>();
  private final Set<Long> shut = new HashSet<>();
  private final Set<Long> stopped = new HashSet<>();

  /** The names of withheld columns that an earlier epoch saw go. A restore may have undone that. */
  private final Set<String> dropped = new HashSet<>();

  private final Map<Long, List<String>> deniedEarlier = new HashMap<>();
  private final List<GateHistory> recalled = new ArrayList<>();

  /** After all transactions up to {@code pos}. */
  GateView(List<GateHistory> stored, long pos, ColumnLists lists, Predicate<TableName> included) {
    this.lists = lists;
    this.included = included;
    for (GateHistory history : stored) {
      Gate sighted = history.sighted();
      if (sighted != null && !sighted.parents().isEmpty()) {
        sightedByRoot
            .computeIfAbsent(sighted.parents().getLast(), _ -> new ArrayList<>())
            .add(sighted);
      }
      Gate gate = history.at(pos);
      if (history.relation() != 0) {
        histories.put(history.relation(), history);
        put(history.relation(), gate);
      } else if (history.isSightedRoot()) {
        sightedRoots.put(history.name(), history);
      } else {
        former.put(history.name(), history);
        count(gate, 1);
        Stream.ofNullable(gate)
            .flatMap(one -> one.cells().stream())
            .filter(cell -> cell.state() == State.DROPPED)
            .forEach(cell -> dropped.add(cell.name()));
        if (gate != null && gate.shut()) {
          deniedEarlier.put(history.formerRelation(), gate.denied());
        }
        if (gate != null && gate.shut() && gate.withholdsOnlyDropped()) {
          recalled.add(history);
        }
      }
    }
  }

  GateView of(List<GateHistory> stored, long pos) {
    return new GateView(stored, pos, lists, included);
  }

  public @Nullable Gate gate(long relation) {
    return gates.get(relation);
  }

  /** Whether no table has, or had in an earlier epoch, a gate. */
  public boolean isEmpty() {
    return gates.isEmpty() && former.isEmpty();
  }

  /**
   * False if its rows were held back until its first gate, and only then got their route. So it is
   * while an earlier epoch's gate may be its own, under whatever name.
   */
  boolean wasOpen(long relation, TableName name) {
    GateHistory history = histories.get(relation);
    return (history == null || history.steps().isEmpty())
        ? !former.containsKey(name) && unclaimed().isEmpty()
        : history.steps().getFirst().open();
  }

  /** Those of this epoch. */
  public Collection<GateHistory> histories() {
    return histories.values();
  }

  GateHistory history(long relation, TableName name) {
    return histories.getOrDefault(relation, GateHistory.blank(relation, name));
  }

  /** What an earlier epoch had under this name, or a table that was dropped while stopped. */
  public Optional<GateHistory> former(TableName name) {
    return Optional.ofNullable(former.get(name));
  }

  /** Whether its first gate takes over a record, which is then gone. */
  boolean hasPast(TableColumns table) {
    return former(table.name()).map(GateHistory::latest).isPresent()
        || history(table.relation(), table.name()).sighted() != null;
  }

  /** Those of an earlier epoch whose dropped columns a restore may have brought back unnoticed. */
  public List<GateHistory> recalled() {
    return recalled;
  }

  /** The restricted tables of an earlier epoch that nobody has looked for in this one. */
  public List<GateHistory> unclaimed() {
    return former.values().stream().filter(GateView::isUnclaimed).toList();
  }

  /**
   * The record of a restricted table that may have any name. It stays {@link #unclaimed} until
   * every table has a gate.
   */
  GateHistory unfoundTable() {
    TableName none = new TableName("", "");
    Gate shut = new Gate(none, List.of(), List.of(new Cell(1, "", State.DENIED)), false, 1);
    return former(none)
        .orElse(GateHistory.blank(0, none))
        .next(0, List.of(new GateHistory.Step(0, shut)), 0);
  }

  /** Whether this relation's first gate would end the search for one that has left the name. */
  boolean endsAnothersSearch(long relation, TableName name) {
    return former(name)
        .filter(last -> last.formerRelation() != relation && isUnclaimed(last))
        .isPresent();
  }

  private static boolean isUnclaimed(GateHistory history) {
    Gate gate = history.latest();
    return gate != null && gate.shut() && !gate.denied().isEmpty();
  }

  boolean deniesAny() {
    return !denied.isEmpty() || !recalled.isEmpty() || !stopped.isEmpty();
  }

  /** Whether an earlier epoch withheld such a column until its drop, or in this very relation. */
  boolean mayBeRestored(long relation, String name) {
    return dropped.contains(name) || deniedEarlier.getOrDefault(relation, List.of()).contains(name);
  }

  /**
   * Whether its rows were held back wherever it has no gate: before its first, or as that has gone
   * with its drop. That holds for a log that is read again, though the exclusions have ended.
   */
  boolean wasHeldBack(long relation) {
    GateHistory history = histories.get(relation);
    return history != null
        && (history.ended() != null
            || (history.latest() != null && !history.steps().getFirst().open()));
  }

  boolean denies(String name) {
    return denied.containsKey(name);
  }

  boolean isUnlisted(String name) {
    return unlisted.containsKey(name);
  }

  /** Whether some denied column may have a name that nobody has seen. */
  boolean isAnyShut() {
    return !shut.isEmpty();
  }

  /** Whether one has, or may have, a name that the config lacks. */
  boolean isAnyUnlisted() {
    return !stopped.isEmpty();
  }

  /** Whether its gate makes new tables wait whatever their names. */
  public boolean holdsOthersBack(long relation) {
    return shut.contains(relation) || stopped.contains(relation);
  }

  /** The column, if all other partitions of the table's root deny it. */
  Optional<Cell> deniedBySiblings(TableColumns table, String name) {
    Optional<Cell> found = Optional.empty();
    if (denies(name)) {
      for (Gate sibling : siblings(table)) {
        Optional<Cell> own =
            sibling.present().stream().filter(cell -> cell.name().equals(name)).findFirst();
        if (own.isPresent() && !own.get().denied()) {
          return Optional.empty();
        }
        found = found.or(() -> own);
      }
    }
    return found;
  }

  /**
   * Whether its root has a partition with its names, whose gate keeps out no more than its lists
   * do.
   */
  boolean hasSettledSiblings(TableColumns table) {
    return settledSiblings(table).anyMatch(gate -> hasNamesOf(gate, table));
  }

  /**
   * Whether the partitions that were sighted under its root have all left it before any had a gate.
   * Their column ids were all that could show what its names mean.
   */
  boolean hasLostSightedSiblings(TableColumns table) {
    return isUnderSightedRoot(table) && siblings(table).isEmpty();
  }

  /** Whether partitions of its root were sighted, and may still lack gates. */
  boolean isUnderSightedRoot(TableColumns table) {
    return !table.parents().isEmpty() && sightedRoots.containsKey(table.parents().getLast());
  }

  /** The records of the sighted roots that have a partition with a gate by now. */
  public List<GateHistory> gatedRoots() {
    return sightedRoots.values().stream()
        .filter(root -> !byRoot.getOrDefault(root.name(), Map.of()).isEmpty())
        .sorted(Comparator.comparing(GateHistory::name))
        .toList();
  }

  /** Whether a partition of its root has no gate yet, and had other names when it was sighted. */
  boolean differsFromSightedSiblings(TableColumns table) {
    return sightedSiblings(table).stream().anyMatch(gate -> !hasNamesOf(gate, table));
  }

  /**
   * Whether only a sibling's first gate can show what its names mean. A migration may have moved a
   * secret since the siblings were sighted and left all names as they were, and only their column
   * ids show that.
   */
  boolean awaitsFirstGates(TableColumns table) {
    return !hasPast(table)
        && siblings(table).isEmpty()
        && sightedSiblings(table).stream().anyMatch(gate -> included.test(gate.name()));
  }

  /** Whether a partition of its root doubts a column of this name, and none lets it through. */
  boolean isDoubtedBySiblings(TableColumns table, String name) {
    if (!isUnlisted(name)) {
      return false;
    }
    List<State> states =
        siblings(table).stream()
            .flatMap(gate -> gate.present().stream())
            .filter(cell -> cell.name().equals(name))
            .map(Cell::state)
            .toList();
    return states.contains(State.DOUBTED) && !states.contains(State.ALLOWED);
  }

  private List<Gate> sightedSiblings(TableColumns table) {
    return table.parents().isEmpty()
        ? List.of()
        : sightedByRoot.getOrDefault(table.parents().getLast(), List.of());
  }

  private static boolean hasNamesOf(Gate gate, TableColumns table) {
    return Set.copyOf(gate.present().stream().map(Cell::name).toList())
        .equals(Set.copyOf(table.names()));
  }

  /** Whether such a partition lets a column of this name through. */
  boolean isCapturedInSibling(TableColumns table, String name) {
    return settledSiblings(table)
        .flatMap(gate -> gate.cells().stream())
        .anyMatch(cell -> cell.name().equals(name) && cell.state() == State.ALLOWED);
  }

  private Stream<Gate> settledSiblings(TableColumns table) {
    return siblings(table).stream()
        .filter(gate -> !gate.shut() && gate.cells().stream().noneMatch(Cell::waits))
        .filter(gate -> lists.of(table).containsAll(gate.denied()));
  }

  /** Whether such a partition may yet be found, once the gates that a gap has shut are open. */
  boolean awaitsSiblings(TableColumns table) {
    return isAnyShut()
        && !hasSettledSiblings(table)
        && siblings(table).stream().anyMatch(gate -> gate.shut() && !gate.denied().isEmpty());
  }

  private Collection<Gate> siblings(TableColumns table) {
    return table.parents().isEmpty()
        ? List.of()
        : byRoot.getOrDefault(table.parents().getLast(), Map.of()).values();
  }

  void put(long relation, @Nullable Gate gate) {
    Gate old = gate == null ? gates.remove(relation) : gates.put(relation, gate);
    count(old, -1);
    count(gate, 1);
    stopped.remove(relation);
    shut.remove(relation);
    if (old != null && !old.parents().isEmpty()) {
      byRoot.computeIfAbsent(old.parents().getLast(), _ -> new TreeMap<>()).remove(relation);
    }
    if (gate != null && !gate.parents().isEmpty()) {
      byRoot.computeIfAbsent(gate.parents().getLast(), _ -> new TreeMap<>()).put(relation, gate);
    }
    if (gate != null
        && included.test(gate.name())
        && gate.cells().stream()
            .anyMatch(cell -> cell.state() == State.UNLISTED || cell.state() == State.DOUBTED)) {
      stopped.add(relation);
    }
    if (gate != null && gate.shut() && !gate.denied().isEmpty()) {
      shut.add(relation);
    }
  }

  private void count(@Nullable Gate gate, int step) {
    if (gate == null || !gate.guards()) {
      return;
    }
    Set<String> listed = lists.of(gate.name(), gate.parents());
    for (Cell cell : gate.cells()) {
      if (cell.denied()) {
        denied.merge(cell.name(), step, GateView::sum);
      }
      if ((cell.denied() || cell.state() == State.DOUBTED) && !listed.contains(cell.name())) {
        unlisted.merge(cell.name(), step, GateView::sum);
      }
    }
  }

  private static @Nullable Integer sum(int one, int other) {
    return one + other == 0 ? null : one + other;
  }
}
