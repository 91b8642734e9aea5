package dev.tidemark.upgrade;

import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.Gate.Cell;
import dev.tidemark.model.table.Gate.State;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.TableColumns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Makes one gate from what an earlier release knew. That numbered no captured column, so each gets
 * a negative id, and counts as new at its table's next definition.
 */
final class OldGates {
  private OldGates() {}

  /** For a table that had no exclusion. */
  static Gate open(Shape shape) {
    return unseen(shape, Set.of());
  }

  /** From 0.5.0's record of the withheld columns. {@code shape} is null if no lane has one. */
  static Gate recorded(JsonNode record, @Nullable Shape shape) {
    List<String> emitted = shape == null ? List.of() : names(shape);
    Set<String> names = new LinkedHashSet<>();
    record.path("order").forEach(name -> names.add(name.asString()));
    names.addAll(emitted);
    List<JsonNode> withheld =
        record.path("columns").valueStream().filter(one -> one.hasNonNull("listedAs")).toList();
    List<JsonNode> inForce =
        withheld.stream().filter(one -> one.path("untilPos").asLong(0) == 0).toList();
    List<Cell> cells = new ArrayList<>();
    for (String name : names) {
      boolean unlogged =
          shape != null && !emitted.contains(name) && !shape.omitted().contains(name);
      Cell cell =
          inForce.reversed().stream()
              .filter(one -> one.path("name").asString().equals(name))
              .findFirst()
              .map(one -> new Cell(id(one), name, state(one), unlogged, false))
              .orElse(new Cell(-1 - cells.size(), name, State.ALLOWED, unlogged, false));
      cells.add(cell);
    }
    for (JsonNode one : withheld) {
      // One in force has had names that the last look did not see. It is known by its id.
      if ((inForce.contains(one) || one.path("dropped").asBoolean(false))
          && cells.stream().noneMatch(cell -> cell.id() == id(one))) {
        cells.add(new Cell(id(one), one.path("name").asString(), State.DROPPED, true, false));
      }
    }
    return gate(Trees.as(record.get("name"), TableName.class), cells);
  }

  /** From the lists alone, if the table's columns are still what its shape and those make. */
  static Gate listed(Shape shape, TableColumns table, Set<String> listed) {
    List<String> emitted = names(shape);
    List<Cell> cells = new ArrayList<>();
    for (TableColumns.Member column : table.columns()) {
      boolean denied =
          !emitted.contains(column.name())
              && (listed.contains(column.name()) || !Collections.disjoint(column.inputs(), listed));
      State state = denied ? State.DENIED : State.ALLOWED;
      cells.add(new Cell(column.id(), column.name(), state, column.unlogged(), false));
    }
    Gate gate = gate(table.name(), cells);
    return cells.stream().filter(Cell::captured).map(Cell::name).toList().equals(emitted)
        ? gate
        : gate.doubted();
  }

  /**
   * For a table that the source no longer shows. Rows pass only if the listed columns come last.
   */
  static Gate unseen(Shape shape, Set<String> listed) {
    return unnumbered(shape.name(), names(shape), listed);
  }

  /** For a table of which no lane knows. If it is restricted, its other columns will wait. */
  static Gate unknown(TableName name, Set<String> listed) {
    return new Gate(name, List.of(), unnumbered(name, List.of(), listed).cells(), true, 1);
  }

  private static Gate unnumbered(TableName table, List<String> names, Set<String> listed) {
    List<Cell> cells = new ArrayList<>();
    names.forEach(name -> cells.add(new Cell(-1 - cells.size(), name, State.ALLOWED)));
    listed.stream()
        .filter(name -> !names.contains(name))
        .forEach(name -> cells.add(new Cell(-1 - cells.size(), name, State.DENIED)));
    return gate(table, cells);
  }

  private static State state(JsonNode withheld) {
    String cause = withheld.path("listedAs").asString();
    return cause.equals(withheld.path("name").asString())
            || withheld.path("generated").asBoolean(false)
        ? State.DENIED
        : State.UNLISTED;
  }

  private static int id(JsonNode withheld) {
    return withheld.path("number").asInt(0);
  }

  private static List<String> names(Shape shape) {
    return shape.columns().stream().map(Column::name).toList();
  }

  private static Gate gate(TableName name, List<Cell> cells) {
    return new Gate(name, List.of(), List.copyOf(cells), false, 0);
  }
}
