package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Which of a relation's columns may leave the source, from some place in its log on.
 *
 * @param parents the tables that it is a partition of, the nearest first
 * @param cells its columns in their order, and then the denied ones that it has lost
 * @param newcomer whether it came after the config was written, and so may be a copy
 * @param shutUntil if not zero, the log may have hidden a change. No row passes until an edit above
 *     this position has compared the columns.
 */
public record Gate(
    TableName name, List<TableName> parents, List<Cell> cells, boolean newcomer, long shutUntil) {

  /**
   * One column.
   *
   * @param id as {@link Column#id}
   * @param unlogged whether the log's rows lack it
   * @param ungranted whether Tidemark may not read it
   */
  public record Cell(
      int id,
      String name,
      State state,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unlogged,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ungranted) {
    public Cell {
      name = name.intern();
    }

    public Cell(int id, String name, State state) {
      this(id, name, state, false, false);
    }

    public Cell with(State other) {
      return new Cell(id, name, other, unlogged, ungranted);
    }

    public Cell withUngranted(boolean lost) {
      return new Cell(id, name, state, unlogged, lost);
    }

    /** As a gate keeps it once its table lacks it, with the id zero if that was another table. */
    public Cell dropped(int keptId) {
      return new Cell(keptId, name, State.DROPPED, true, false);
    }

    public boolean recalled() {
      return state == State.DROPPED && id == 0;
    }

    /** Whether images leave it out. */
    public boolean denied() {
      return state == State.DENIED || state == State.UNLISTED;
    }

    /** Whether it is denied, or was when it was dropped. */
    public boolean withheld() {
      return denied() || state == State.DROPPED;
    }

    /** Whether images have it, unless the table waits. */
    public boolean captured() {
      return !unlogged && !denied();
    }

    /** Whether no row of its table may pass until an operator has decided. */
    public boolean waits() {
      return !unlogged && (state == State.SUSPECT || state == State.DOUBTED);
    }
  }

  /** Listing a column makes it {@code DENIED}, and {@code tidemark allow} {@code ALLOWED}. */
  public enum State {
    ALLOWED,
    DENIED,
    /** Denied, under a name that no config has listed. Its table is stopped, but has events. */
    UNLISTED,
    /** Denied and dropped. A failover can bring it back. */
    DROPPED,
    /** The config does not cover its table. A section that does lets it in. */
    SUSPECT,
    /** It may be a denied column under another name. */
    DOUBTED
  }

  /** For a relation whose columns nobody has recorded. */
  public static Gate blank(TableName name) {
    return new Gate(name, List.of(), List.of(), false, 0);
  }

  public Optional<Cell> cell(int id) {
    return cells.stream().filter(cell -> cell.id == id).findFirst();
  }

  /** The columns that the table has. */
  public List<Cell> present() {
    return cells.stream().filter(cell -> cell.state != State.DROPPED).toList();
  }

  /** The names that a row in the log must have. */
  public List<String> logged() {
    return cells.stream().filter(cell -> !cell.unlogged).map(Cell::name).toList();
  }

  public List<String> denied() {
    return cells.stream().filter(Cell::denied).map(Cell::name).toList();
  }

  /** What an earlier release stored has no ids, and goes by name. */
  public boolean denies(int id, String column) {
    return id == 0 ? denied().contains(column) : cell(id).filter(Cell::denied).isPresent();
  }

  public boolean shut() {
    return shutUntil != 0;
  }

  /** Whether it would matter if the table's columns changed unseen. */
  public boolean guards() {
    return cells.stream().anyMatch(cell -> cell.state != State.ALLOWED);
  }

  public boolean withholds() {
    return cells.stream().anyMatch(Cell::withheld);
  }

  public boolean withholdsOnlyDropped() {
    return withholds() && denied().isEmpty();
  }

  /** A captured column that Tidemark may not read. */
  public Optional<Cell> missingGrant() {
    return cells.stream().filter(cell -> cell.ungranted && cell.captured()).findFirst();
  }

  /** Whether it refuses all rows until a {@code GRANT} or an edit describes the table. */
  public boolean closed() {
    return shut() || missingGrant().isPresent();
  }

  /** Whether the rows that it lets through have just this shape. */
  public boolean passes(Shape shape) {
    List<Cell> wanted =
        shape.columns().stream().map(one -> new Cell(one.id(), one.name(), State.ALLOWED)).toList();
    return !shut()
        && name.equals(shape.name())
        && cells.stream().filter(Cell::captured).toList().equals(wanted)
        && logged().size() == wanted.size() + shape.omitted().size()
        && denied().containsAll(shape.omitted());
  }

  public Gate shutUntil(long pos) {
    return new Gate(name, parents, cells, newcomer, Math.max(shutUntil, pos));
  }

  /** With every column that it lets through waiting for an operator. */
  public Gate doubted() {
    return withCells(cell -> cell.captured() ? cell.with(State.DOUBTED) : cell);
  }

  /** With only the columns that it does not let through. */
  public Gate guarded() {
    return with(cells.stream().filter(cell -> cell.state != State.ALLOWED).toList());
  }

  /** As if all its columns had been dropped. */
  public Gate emptied() {
    List<Cell> gone = guarded().cells.stream().map(cell -> cell.dropped(cell.id)).toList();
    return new Gate(name, List.of(), gone, newcomer, 0);
  }

  /** With a dropped column for each name that only the other gate withholds. */
  public Gate recalling(Gate other) {
    List<Cell> all = new ArrayList<>(cells);
    for (Cell cell : other.cells) {
      if (cell.withheld()
          && all.stream().noneMatch(own -> own.withheld() && own.name.equals(cell.name))) {
        all.add(cell.dropped(0));
      }
    }
    return with(List.copyOf(all));
  }

  public Gate withCells(UnaryOperator<Cell> change) {
    return with(cells.stream().map(change).toList());
  }

  private Gate with(List<Cell> others) {
    return new Gate(name, parents, others, newcomer, shutUntil);
  }
}
