package dev.tidemark.control;

import dev.tidemark.config.ConfigException;
import dev.tidemark.config.Spelling;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.Map;

/** Finds the tables that a user named on the command line. */
public final class TableChoice {
  private TableChoice() {}

  /** All tables if there are no names. A name may leave out the schema if that leaves no doubt. */
  public static List<Placement> among(Map<String, Placement> tables, List<String> names) {
    return names.isEmpty()
        ? List.copyOf(tables.values())
        : names.stream().map(name -> find(tables, name)).distinct().toList();
  }

  private static Placement find(Map<String, Placement> tables, String name) {
    Placement exact = tables.get(name);
    if (exact != null) {
      return exact;
    }
    List<Placement> found =
        tables.values().stream().filter(table -> table.table().table().equals(name)).toList();
    if (found.size() == 1) {
      return found.getFirst();
    }
    throw new ConfigException(
        found.isEmpty()
            ? "no captured table is named "
                + name
                + Spelling.suggestion(name.contains(".") ? name : "public." + name, tables.keySet())
            : name + " is in several schemas; name one, as in " + found.getFirst().table());
  }
}
