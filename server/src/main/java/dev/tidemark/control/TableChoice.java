package dev.tidemark.control;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.config.Spelling;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the tables that a user named on the command line. */
public final class TableChoice {
  private final Config config;
  private final Map<String, Placement> tables;
  private @Nullable Map<String, List<TableName>> listedParents;

  private TableChoice(Config config, Map<String, Placement> tables) {
    this.config = config;
    this.tables = tables;
  }

  /**
   * All tables if there are no names. A partitioned table's name stands for its partitions, and a
   * name may leave out the schema if that leaves no doubt.
   */
  public static List<Placement> among(
      Config config, Map<String, Placement> tables, List<String> names) {
    TableChoice choice = new TableChoice(config, tables);
    return names.isEmpty()
        ? List.copyOf(tables.values())
        : names.stream().flatMap(name -> choice.find(name).stream()).distinct().toList();
  }

  private List<Placement> find(String name) {
    // A table that was replaced by a partitioned one leaves its name behind in the catalog.
    if (tables.containsKey(name)
        && tables.values().stream()
            .flatMap(table -> table.parents().stream())
            .noneMatch(parent -> parent.toString().equals(name))) {
      return List.of(tables.get(name));
    }
    return meant(name, tables.values(), Placement::table, this::parents);
  }

  /** The table that the user means, or its partitions. */
  static <T> List<T> meant(
      String name,
      Collection<T> tables,
      Function<T, TableName> nameOf,
      Function<T, List<TableName>> parentsOf) {
    Map<TableName, List<T>> members = new TreeMap<>();
    for (T table : tables) {
      Stream.concat(Stream.of(nameOf.apply(table)), parentsOf.apply(table).stream())
          .forEach(one -> members.computeIfAbsent(one, _ -> new ArrayList<>()).add(table));
    }
    return requireNonNull(members.get(resolve(name, members.keySet())));
  }

  private static TableName resolve(String name, Set<TableName> names) {
    List<TableName> found = names.stream().filter(one -> one.toString().equals(name)).toList();
    if (found.isEmpty()) {
      found = names.stream().filter(one -> one.table().equals(name)).toList();
    }
    if (found.size() == 1) {
      return found.getFirst();
    }
    List<String> known = names.stream().map(TableName::toString).toList();
    throw new ConfigException(
        found.isEmpty()
            ? "no captured table is named "
                + name
                + Spelling.suggestion(name.contains(".") ? name : "public." + name, known)
            : name + " is in several schemas; name one, as in " + found.getFirst());
  }

  /** The source knows of later attaches and detaches, and the catalog of dropped partitions. */
  private List<TableName> parents(Placement table) {
    if (listedParents == null) {
      listedParents =
          Checks.allTables(config).stream()
              .collect(Collectors.toMap(one -> one.name().toString(), Session.Listing::parents));
    }
    return listedParents.getOrDefault(table.table().toString(), table.parents());
  }
}
