package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.source.gate.Occasion.Edit;
import dev.tidemark.source.gate.TableColumns;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the coordinator's edits. For a table with no gate, they say whether the config was written
 * with it in view. If not, and no log shows its birth, it may be a copy of anything.
 */
final class FirstGates {

  private final Config config;
  private final ColumnLists lists;

  /** The relations that were there when no table had a gate yet. */
  private final Set<Long> inView = new HashSet<>();

  private LongPredicate isRouted = _ -> false;
  private Set<TableName> firstNames = Set.of();
  private List<Listing> listed = List.of();
  private @Nullable Set<String> strayColumns;

  FirstGates(Config config) {
    this.config = config;
    lists = config.gates().lists();
  }

  void look(List<Listing> tables, boolean noGates, LongPredicate routed, Set<TableName> first) {
    listed = tables;
    strayColumns = null;
    isRouted = routed;
    firstNames = first;
    if (noGates && inView.isEmpty() && !lists.all().isEmpty()) {
      tables.forEach(table -> inView.add(table.relation()));
    }
  }

  Edit edit(TableColumns table) {
    boolean routed = isRouted.test(table.relation());
    boolean first = !routed && firstNames.contains(table.name());
    boolean namesNone = Collections.disjoint(table.names(), lists.all());
    boolean vetted =
        routed
            || (first && (namesNone || Collections.disjoint(table.names(), strays())))
            || (namesNone && inView.contains(table.relation()));
    return new Edit(
        table.relation(),
        table.ids(lists.of(table)),
        List.of(),
        vetted,
        !first,
        lists.hasSection(table.name(), table.parents()) && lists.missing(table).isEmpty());
  }

  /** The columns of the sections that are misspelt, or whose table has children by inheritance. */
  private Set<String> strays() {
    if (strayColumns != null) {
      return strayColumns;
    }
    Map<String, Set<String>> sections = config.excludedColumns();
    for (Listing table : listed) {
      if (!sections.isEmpty() && !table.hasChildren()) {
        config.excludingSection(table.name()).ifPresent(sections::remove);
        table.parents().forEach(one -> config.excludingSection(one).ifPresent(sections::remove));
      }
    }
    strayColumns = sections.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
    return strayColumns;
  }
}
