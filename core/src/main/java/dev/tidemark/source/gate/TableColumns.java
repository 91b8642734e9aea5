package dev.tidemark.source.gate;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All the columns that a table has at one time, in their order.
 *
 * @param parents the tables that it is a partition of, the nearest first
 * @param shutOut whether Tidemark may not use its schema
 */
public record TableColumns(
    long relation, TableName name, List<TableName> parents, List<Member> columns, boolean shutOut) {

  /**
   * One column.
   *
   * @param id as in a shape; zero in what 0.4.0 and earlier logged
   * @param inputs the names of the columns that it is generated from
   * @param fields the names inside its values, as when its type is the row of another table
   */
  public record Member(
      int id,
      String name,
      Set<String> inputs,
      Set<String> fields,
      boolean unlogged,
      boolean ungranted) {
    public Member(int id, String name) {
      this(id, name, Set.of(), Set.of(), false, false);
    }
  }

  public TableColumns(long relation, TableName name, List<Member> columns) {
    this(relation, name, List.of(), columns, false);
  }

  /** As the gate has them. */
  public static TableColumns of(long relation, Gate gate) {
    List<Member> columns =
        gate.present().stream()
            .map(cell ->
                new Member(
                    cell.id(), cell.name(), Set.of(), Set.of(), cell.unlogged(), cell.ungranted()))
            .toList();
    return new TableColumns(relation, gate.name(), gate.parents(), columns, false);
  }

  /** The gate's columns with these grants. Unchanged if a missing grant has no cell to go to. */
  TableColumns grantsOn(Gate gate) {
    if (columns.stream()
        .anyMatch(one -> one.id == 0 || (one.ungranted && gate.cell(one.id).isEmpty()))) {
      return this;
    }
    Map<Integer, Boolean> lacking = new HashMap<>();
    columns.forEach(one -> lacking.put(one.id, one.ungranted));
    Gate told =
        gate.withCells(
            cell -> cell.withUngranted(lacking.getOrDefault(cell.id(), cell.ungranted())));
    return new TableColumns(
        relation, gate.name(), gate.parents(), of(relation, told).columns, shutOut);
  }

  public boolean lacksGrant() {
    return shutOut || columns.stream().anyMatch(Member::ungranted);
  }

  public List<String> names() {
    return columns.stream().map(Member::name).toList();
  }

  /** The ids of the columns that have these names. */
  public List<Integer> ids(Set<String> names) {
    return columns.stream().filter(one -> names.contains(one.name)).map(Member::id).toList();
  }
}
