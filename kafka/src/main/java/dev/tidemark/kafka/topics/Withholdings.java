package dev.tidemark.kafka.topics;

import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.model.table.Withholding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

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

  void bury(Tombstone dead) {
    dead.relations().forEach(byRelation::remove);
    byName.remove(dead.placement().table());
  }

  void forgetRelations() {
    byRelation.values().forEach(record -> byName.put(record.name(), record.withoutRelation()));
    byRelation.clear();
  }
}
