package dev.tidemark.copy.planner;

import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tasks go by a table's name, so a shard plans for one of the name's lanes at a time. That is one
 * of its earliest placement. There the copy comes last, as it waits for the lanes that delete their
 * rows or must finish a stored copy.
 *
 * @param keepRuns whether a lane that waits for another of its placement has a finished scan
 */
record Turns(Collection<CopyView> present, boolean keepRuns) {
  private static final Comparator<CopyView> URGENCY =
      Comparator.comparing(CopyView::retracting).thenComparing(CopyView::finishing);

  /** {@code copies} are in the order of their placements and lanes. */
  static Turns among(List<CopyView> copies) {
    Map<TableName, CopyView> present = new LinkedHashMap<>();
    List<CopyView> waiting = new ArrayList<>();
    for (CopyView view : copies) {
      CopyView first = present.putIfAbsent(view.capture().name(), view);
      if (first != null
          && first.capture().placement().id().equals(view.capture().placement().id())) {
        boolean overtakes = URGENCY.compare(view, first) > 0;
        present.put(view.capture().name(), overtakes ? view : first);
        waiting.add(overtakes ? first : view);
      }
    }
    return new Turns(
        present.values(),
        waiting.stream().anyMatch(view -> view.holdsRuns() || !view.scans().isEmpty()));
  }
}
