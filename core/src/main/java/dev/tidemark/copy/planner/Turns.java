package dev.tidemark.copy.planner;

import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.model.table.TableName;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tasks go by a table's name, so a shard plans for one of the name's lanes at a time. That is one
 * of its earliest placement. There the copy comes last, as it waits for the lanes that delete their
 * rows.
 */
final class Turns {

  private Turns() {}

  /** {@code copies} are in the order of their placements and lanes. */
  static Collection<CopyView> among(List<CopyView> copies) {
    Map<TableName, CopyView> present = new LinkedHashMap<>();
    for (CopyView view : copies) {
      CopyView first = present.putIfAbsent(view.capture().name(), view);
      if (first != null
          && first.capture().placement().id().equals(view.capture().placement().id())) {
        boolean overtakes = view.retracting() && !first.retracting();
        present.put(view.capture().name(), overtakes ? view : first);
      }
    }
    return present.values();
  }
}
