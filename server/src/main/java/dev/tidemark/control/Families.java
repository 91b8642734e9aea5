package dev.tidemark.control;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Groups the names that have stood for the same columns: a table's own, and its partitions'. */
final class Families {
  private final Map<TableName, TableName> links = new HashMap<>();

  void join(List<TableName> names) {
    for (TableName name : names) {
      TableName family = of(names.getFirst());
      if (!of(name).equals(family)) {
        links.put(of(name), family);
      }
    }
  }

  /** The name that stands for its whole family. */
  TableName of(TableName name) {
    TableName family = name;
    for (TableName next = links.get(name); next != null; next = links.get(next)) {
      family = next;
    }
    return family;
  }

  /** The chosen tables, and then the rest of their families. */
  List<Placement> widen(Collection<Placement> chosen, Collection<Placement> all) {
    Set<TableName> families =
        chosen.stream().map(one -> of(one.table())).collect(Collectors.toSet());
    return Stream.concat(
            chosen.stream(), all.stream().filter(one -> families.contains(of(one.table()))))
        .distinct()
        .toList();
  }
}
