package dev.tidemark.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that the target holds for one name. It is saved as JSON.
 *
 * @param storage null until the name has had rows, or an exact cut
 * @param lanes the oldest first. A stored row counts only if one of these claims its lane.
 * @param lastRoot the latest root that a table of this name has had
 */
record Holdings(@Nullable Storage storage, List<LaneRows> lanes, @Nullable Name lastRoot) {
  static final Holdings NONE = new Holdings(null, List.of(), null);

  Optional<LaneRows> open(int lane) {
    return lanes.stream().filter(rows -> rows.lane() == lane && rows.end() == null).findFirst();
  }

  /** Whether the stored table can be seen, and has all the rows under their present columns. */
  boolean areAllVisible() {
    Storage table = storage;
    return table != null
        && !table.hidden()
        && lanes.size() == table.layout().lanes()
        && lanes.stream()
            .allMatch(rows ->
                rows.stored()
                    && rows.pending() == 0
                    && rows.end() == null
                    && rows.fits(table.layout()));
  }

  boolean haveEndedLanes() {
    return lanes.stream().anyMatch(rows -> rows.end() != null);
  }

  Holdings with(@Nullable Storage other) {
    return new Holdings(other, lanes, lastRoot);
  }

  Holdings withLanes(List<LaneRows> others) {
    return new Holdings(storage, others, lastRoot);
  }

  Holdings under(@Nullable Name root) {
    return root == null ? this : new Holdings(storage, lanes, root);
  }

  /** Null stands for no lane, in order to add or remove one. */
  Holdings replace(@Nullable LaneRows old, @Nullable LaneRows next) {
    List<LaneRows> all = new ArrayList<>(lanes);
    if (old != null) {
      all.remove(old);
    }
    if (next != null) {
      all.add(next);
    }
    return withLanes(List.copyOf(all));
  }
}
