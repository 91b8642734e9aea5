package dev.tidemark.source.gate;

import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What one node's config has in {@code exclude_columns}. A partition answers to its parents' lists
 * as well as to its own.
 *
 * @param section the list that holds for a name, if any section sets one
 * @param all the names in all lists
 */
public record ColumnLists(Function<TableName, Optional<Set<String>>> section, Set<String> all) {
  public static final ColumnLists NONE = new ColumnLists(_ -> Optional.empty(), Set.of());

  public Set<String> of(TableName name, List<TableName> parents) {
    Set<String> listed = new TreeSet<>();
    sections(name, parents).forEach(listed::addAll);
    return listed;
  }

  public Set<String> of(TableColumns table) {
    return of(table.name(), table.parents());
  }

  public boolean hasSection(TableName name, List<TableName> parents) {
    return sections(name, parents).findAny().isPresent();
  }

  /** The listed names that the table lacks. Each is misspelt, or its column has another now. */
  public Set<String> missing(TableColumns table) {
    Set<String> missing = of(table);
    table.names().forEach(missing::remove);
    return missing;
  }

  private Stream<Set<String>> sections(TableName name, List<TableName> parents) {
    return Stream.concat(Stream.of(name), parents.stream()).map(section).flatMap(Optional::stream);
  }
}
