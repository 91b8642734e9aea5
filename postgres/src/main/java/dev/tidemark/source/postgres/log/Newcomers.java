package dev.tidemark.source.postgres.log;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.catalog.Definition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The tables that the present transaction has made, other than partitions. The relay admits one by
 * its first name and columns. If the transaction goes on to rename it, or to give it a column whose
 * name is excluded anywhere, those say nothing, and it is left to the coordinator.
 */
final class Newcomers {
  private record Traits(TableName name, List<String> excludedNames) {}

  private final Set<String> excludedNames = new HashSet<>();
  private final Map<Long, Traits> first = new HashMap<>();
  private final Set<Long> changed = new HashSet<>();

  Newcomers(SourceOptions.Patterns patterns) {
    patterns.excludedColumns().values().forEach(excludedNames::addAll);
  }

  void note(DdlChange change) {
    Definition table = change.definition();
    if (table == null) {
      return;
    }
    Traits known = first.get(change.relation());
    if (known == null && change.isCreation() && change.parents().isEmpty()) {
      first.put(change.relation(), traits(table));
    } else if (known != null && !known.equals(traits(table))) {
      changed.add(change.relation());
    }
  }

  /** The change as it is to be delivered, once the whole transaction has been noted. */
  DdlChange judge(DdlChange change) {
    return change.isCreation() && changed.contains(change.relation())
        ? new DdlChange(
            change.relation(), DdlChange.Cause.VALUES, change.definition(), change.parents(), 0)
        : change;
  }

  void clear() {
    first.clear();
    changed.clear();
  }

  private Traits traits(Definition table) {
    return new Traits(
        table.name(),
        table.attributes().stream().map(Attribute::name).filter(excludedNames::contains).toList());
  }
}
