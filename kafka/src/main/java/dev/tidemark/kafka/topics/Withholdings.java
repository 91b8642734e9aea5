package dev.tidemark.kafka.topics;

import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.model.table.Withholding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of the catalog's state that says which columns are withheld. */
final class Withholdings {
  private final Map<Long, Withholding> byRelation = new LinkedHashMap<>();

  /** Those of earlier histories, each until a table of its name has taken it over. */
  private final Map<TableName, Withholding> byName = new LinkedHashMap<>();

  List<Withholding> all() {
    return Stream.concat(byName.values().stream(), byRelation.values().stream()).toList();
  }

  boolean has(Withholding record) {
    return record.equals(byRelation.get(record.relation()));
  }

  /** From a snapshot. */
  void restore(Withholding record) {
    if (record.relation() == 0) {
      byName.put(record.name(), record);
    } else {
      byRelation.put(record.relation(), record);
    }
  }

  void revise(Withholding record) {
    Withholding last = byRelation.get(record.relation());
    if (record.version() == (last == null ? 0 : last.version()) + 1) {
      byName.remove(record.name());
      byRelation.remove(record.relation());
      byRelation.put(record.relation(), record);
    }
  }

  /**
   * A copy of the table may outlive it, so the last record that has an alias stays, as does any
   * with a suspect.
   */
  void bury(Tombstone dead) {
    for (long relation : dead.relations()) {
      if (!stays(byRelation.get(relation))) {
        byRelation.remove(relation);
      }
    }
    if (!stays(byName.get(dead.placement().table()))) {
      byName.remove(dead.placement().table());
    }
  }

  private boolean stays(@Nullable Withholding record) {
    return record != null
        && (hasOwnAlias(record)
            || record.traces().stream().anyMatch(Withholding.Withheld::isSuspect));
  }

  private boolean hasOwnAlias(Withholding record) {
    return aliases(record)
        .anyMatch(alias ->
            all().stream()
                .filter(other -> !other.equals(record))
                .flatMap(Withholdings::aliases)
                .noneMatch(alias::equals));
  }

  private static Stream<String> aliases(Withholding record) {
    return record.traces().stream()
        .filter(Withholding.Withheld::isAlias)
        .map(column -> column.listedAs() + '\0' + column.name());
  }

  void forgetRelations() {
    byRelation.values().forEach(record -> byName.put(record.name(), record.withoutRelation()));
    byRelation.clear();
  }
}
