package dev.tidemark.source.gate;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.Gate.Cell;
import dev.tidemark.model.table.Gate.State;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.source.gate.Occasion.Edit;
import dev.tidemark.source.gate.TableColumns.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a table's next gate from its last one and a definition. A column keeps its state by its id.
 * The relay applies this to the log, and others to the present, to know what the relay will decide.
 */
public record GateRules(ColumnLists lists, GateView view) {

  /** Whether the pipeline has exclusions. Every table then gets a gate. */
  public boolean excludesAny() {
    return !lists.all().isEmpty() || view.deniesAny();
  }

  public Gate next(TableColumns table, Occasion occasion) {
    Gate stored = view.gate(table.relation());
    Gate old = stored == null ? first(table, occasion) : stored;
    Edit edit = occasion instanceof Edit given ? given : Edit.plain(table.relation());
    Set<String> listed = lists.of(table);
    boolean hasSection = lists.hasSection(table.name(), table.parents());
    boolean fits = lists.missing(table).stream().allMatch(name -> explains(old, name));
    // A backlog may be older than a listed column, so no mere alteration is held to the list.
    boolean misfit = !fits && occasion != Occasion.Logged.ALTERATION;
    // Once a listed name has been free, any new column may have had it meanwhile.
    boolean freed = old.shut() && old.cells().stream().anyMatch(cell -> hasLeft(cell, table));
    List<Cell> cells = new ArrayList<>();
    for (Member column : table.columns()) {
      State state =
          freed && old.cell(column.id()).isEmpty()
              ? State.DOUBTED
              : carried(old, column, hasSection);
      if (state == State.SUSPECT
          && hasSection
          && hasMoved(old, table)
          && (isUnlisted(column) || (!hasDeniedName(column) && standsAlone(table)))) {
        // The section that it has come under was not written for it.
        state = State.DOUBTED;
      }
      if (edit.allow().contains(column.id())
          || (state == State.SUSPECT && (edit.covered() || (hasSection && fits)))) {
        state = State.ALLOWED;
      }
      if (listed.contains(column.name()) || edit.deny().contains(column.id())) {
        state = State.DENIED;
      } else if (state == State.ALLOWED && misfit) {
        state = State.SUSPECT;
      }
      cells.add(new Cell(column.id(), column.name(), state, column.unlogged(), column.ungranted()));
    }
    denyGenerated(table, cells);
    for (Cell gone : old.cells()) {
      if (gone.withheld() && !has(table, gone.id())) {
        cells.add(gone.dropped(gone.id()));
      }
    }
    return new Gate(table.name(), table.parents(), List.copyOf(cells), old.newcomer(), 0);
  }

  /**
   * The records of what a pipeline's first start finds. A partition that comes after its siblings
   * gets none, as its fresh ids would hide what they show.
   */
  public List<GateHistory> sights(List<TableColumns> found) {
    List<TableColumns> tables =
        found.stream().filter(one -> !view.isUnderSightedRoot(one)).toList();
    return Stream.concat(
            tables.stream()
                .map(one ->
                    GateHistory.ofSight(one.relation(), next(one, Edit.plain(one.relation())))),
            tables.stream()
                .filter(one -> !one.parents().isEmpty())
                .map(one -> GateHistory.ofSightedRoot(one.parents().getLast()))
                .distinct())
        .toList();
  }

  /** Whether it matters what the table's columns were called before it was included. */
  boolean concerns(TableColumns table) {
    return !lists.of(table).isEmpty() || table.columns().stream().anyMatch(this::hasDeniedName);
  }

  /** Why the table must not be started or go on, with the remedy. */
  public Optional<String> objection(Gate gate) {
    return Objections.about(gate, lists);
  }

  /** Whether earlier records, of this table or of an ended one, may hold what it now denies. */
  boolean deniesMore(@Nullable Gate old, Gate next, TableColumns table, Occasion occasion) {
    Stream<Cell> denied = next.cells().stream().filter(Cell::denied);
    if (old != null) {
      return denied.anyMatch(cell -> old.cell(cell.id()).filter(Cell::denied).isEmpty());
    }
    GateHistory former = view.former(table.name()).orElse(null);
    Gate earlier = former == null ? null : former.latest();
    if (earlier != null) {
      return denied.anyMatch(cell -> !earlier.denied().contains(cell.name()));
    }
    if (occasion == Occasion.Logged.ARRIVAL) {
      // A new partition has no records, and its siblings answer for those of ended ones.
      denied = denied.filter(cell -> view.deniedBySiblings(table, cell.name()).isEmpty());
    }
    return !(occasion instanceof Edit edit && !edit.emitted()) && denied.findAny().isPresent();
  }

  private State carried(Gate old, Member column, boolean hasSection) {
    Cell was = old.cell(column.id()).orElse(null);
    if (was == null) {
      return judged(old, column, hasSection);
    }
    if (was.state() != State.DROPPED && was.name().equals(column.name())) {
      return was.state();
    }
    return switch (was.state()) {
      case DENIED, UNLISTED, DROPPED -> State.UNLISTED;
      // No section that it may come under was written for the new name of a denied column's copy.
      case SUSPECT -> isDenied(was.name()) ? State.DOUBTED : State.SUSPECT;
      case DOUBTED -> State.DOUBTED;
      // A failover can give a number to another column.
      case ALLOWED -> old.shut() && old.guards() ? State.DOUBTED : judged(old, column, hasSection);
    };
  }

  /** For a name that is new in its table. */
  private State judged(Gate gate, Member column, boolean hasSection) {
    if (!hasSection && !gate.denied().isEmpty() && lists.all().contains(column.name())) {
      // Its section may be under a name that the table has yet to take, further on in the log.
      return State.UNLISTED;
    }
    if (!gate.newcomer()) {
      return State.ALLOWED;
    }
    if (hasSection) {
      return isUnlisted(column) ? State.DOUBTED : State.ALLOWED;
    }
    return hasDeniedName(column) ? State.SUSPECT : State.ALLOWED;
  }

  private boolean hasDeniedName(Member column) {
    return names(column).anyMatch(this::isDenied);
  }

  private boolean isDenied(String name) {
    return lists.all().contains(name) || view.denies(name);
  }

  private boolean isUnlisted(Member column) {
    return names(column).anyMatch(view::isUnlisted);
  }

  private static Stream<String> names(Member column) {
    return Stream.concat(Stream.of(column.name()), column.fields().stream());
  }

  private static boolean hasMoved(Gate old, TableColumns table) {
    return !old.name().equals(table.name()) || !old.parents().equals(table.parents());
  }

  /** What stands in for the last gate of a table that has none. */
  private Gate first(TableColumns table, Occasion occasion) {
    Optional<GateHistory> earlier = view.former(table.name());
    Gate former = earlier.map(GateHistory::latest).orElse(null);
    if (former == null) {
      return withoutPast(table, occasion);
    }
    if (former.present().isEmpty() && (occasion == Occasion.Logged.ARRIVAL || !excludesAny())) {
      // A dropped table has left that gate, and this one is new.
      return withoutPast(table, occasion).recalling(former);
    }
    return earlier.orElseThrow().formerRelation() == table.relation() && isUnchanged(former, table)
        ? new Gate(table.name(), table.parents(), former.cells(), former.newcomer(), 0)
        : adopt(former, table).recalling(former);
  }

  /** For a table of which no earlier epoch has a gate. */
  private Gate withoutPast(TableColumns table, Occasion occasion) {
    boolean vetted =
        occasion instanceof Edit edit
            ? edit.vetted()
            : (occasion == Occasion.Logged.ALTERATION && view.unclaimed().isEmpty())
                || !excludesAny();
    // No log shows what the denied columns were called when such a table was made.
    boolean hasSection = lists.hasSection(table.name(), table.parents());
    boolean namesUnknown = view.isAnyShut() || !view.unclaimed().isEmpty();
    boolean unseen =
        hasSection
            ? (occasion == Occasion.Logged.ARRIVAL && namesUnknown)
                // It may just have left the name under which an earlier epoch has its gate.
                || (occasion == Occasion.Logged.ALTERATION && !vetted)
                || (occasion instanceof Edit edit
                    && !lists.of(table).isEmpty()
                    && (!view.unclaimed().isEmpty() || mayHaveOutgrownItsSection(table, edit)))
            : !vetted && (occasion instanceof Edit || namesUnknown || view.isAnyUnlisted());
    Gate sighted = view.history(table.relation(), table.name()).sighted();
    List<Cell> cells = new ArrayList<>();
    if (sighted != null && !unseen) {
      // As after a gap, its columns are compared by their ids.
      return new Gate(sighted.name(), sighted.parents(), sighted.cells(), !vetted, 1);
    }
    unseen |= view.differsFromSightedSiblings(table) || view.hasLostSightedSiblings(table);
    for (Member column : table.columns()) {
      Optional<State> state = view.deniedBySiblings(table, column.name()).map(Cell::state);
      if (state.isEmpty() && unseen) {
        state = Optional.of(hasSection ? State.DOUBTED : State.SUSPECT);
      } else if (state.isEmpty()
          && occasion instanceof Edit
          && (view.mayBeRestored(table.relation(), column.name())
              || view.isDoubtedBySiblings(table, column.name()))) {
        state = Optional.of(State.DOUBTED);
      } else if (state.isEmpty() && hasSection && isOnlyDoubtedElsewhere(table, column)) {
        state = Optional.of(State.ALLOWED);
      }
      state.ifPresent(found -> cells.add(new Cell(column.id(), column.name(), found)));
    }
    return new Gate(table.name(), table.parents(), cells, !vetted, 0);
  }

  /**
   * A table that waits has all its names doubted, {@code id} too. That is no reason to doubt a name
   * that a partition must have, and under which its siblings are captured.
   */
  private boolean isOnlyDoubtedElsewhere(TableColumns table, Member column) {
    return isUnlisted(column)
        && names(column).noneMatch(view::denies)
        && view.isCapturedInSibling(table, column.name());
  }

  /**
   * Whether a listed name may have passed to another column with no gate to record it, as in a gap
   * or before the catalog was lost.
   */
  private boolean mayHaveOutgrownItsSection(TableColumns table, Edit edit) {
    return !edit.vetted() && edit.emitted() && standsAlone(table);
  }

  /** It is restricted, and no sibling shows what its names mean: partitions rename together. */
  private boolean standsAlone(TableColumns table) {
    return !lists.of(table).isEmpty() && !view.hasSettledSiblings(table);
  }

  /**
   * For a table of which only the names are left. They can keep a column out, but prove nothing of
   * the others, as a migration can move a secret and leave all names as they were.
   */
  private Gate adopt(Gate former, TableColumns table) {
    List<Cell> earlier = former.present();
    List<String> names = earlier.stream().map(Cell::name).toList();
    boolean doubted =
        names.equals(table.names())
            ? former.cells().stream().anyMatch(one -> one.withheld() && names.contains(one.name()))
            : former.guards();
    boolean hasSection = lists.hasSection(table.name(), table.parents());
    List<Cell> cells = new ArrayList<>();
    for (Member column : table.columns()) {
      int place = names.indexOf(column.name());
      State state = place < 0 ? State.SUSPECT : earlier.get(place).state();
      boolean denied = place >= 0 && earlier.get(place).denied();
      if (state == State.ALLOWED && !hasSection && hasDeniedName(column)) {
        // A restricted table may have taken this one's name.
        state = State.SUSPECT;
      }
      if (!denied && view.mayBeRestored(table.relation(), column.name())) {
        // A section may have been written for a namesake, with other values under that name.
        state = State.DOUBTED;
      }
      cells.add(new Cell(column.id(), column.name(), doubted && !denied ? State.DOUBTED : state));
    }
    return new Gate(table.name(), table.parents(), cells, former.newcomer(), 0);
  }

  private static boolean isUnchanged(Gate gate, TableColumns table) {
    return gate.present().stream()
        .map(cell -> new Member(cell.id(), cell.name()))
        .toList()
        .equals(table.columns().stream().map(one -> new Member(one.id(), one.name())).toList());
  }

  /** Whether the gate knows what became of a listed column that the table lacks. */
  private static boolean explains(Gate old, String name) {
    return old.cells().stream()
        .anyMatch(cell ->
            cell.state() == State.UNLISTED
                || (cell.name().equals(name) && cell.withheld() && !cell.recalled()));
  }

  /** One such as {@code lower(mail)} gives its input away. No input is itself generated. */
  private static void denyGenerated(TableColumns table, List<Cell> cells) {
    Set<String> denied =
        cells.stream().filter(Cell::denied).map(Cell::name).collect(Collectors.toSet());
    for (int place = 0; place < cells.size(); place++) {
      if (!Collections.disjoint(table.columns().get(place).inputs(), denied)) {
        cells.set(place, cells.get(place).with(State.DENIED));
      }
    }
  }

  private static boolean hasLeft(Cell cell, TableColumns table) {
    return cell.denied() && !table.ids(Set.of(cell.name())).contains(cell.id());
  }

  private static boolean has(TableColumns table, int id) {
    return table.columns().stream().anyMatch(column -> column.id() == id);
  }
}
