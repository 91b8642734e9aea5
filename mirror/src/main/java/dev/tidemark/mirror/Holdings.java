package dev.tidemark.mirror;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that the target holds for one name. It is saved as JSON.
 *
 * @param storage null until the name has had rows, or an exact cut
 * @param lanes the oldest first. A stored row counts only if one of these claims its lane.
 * @param lastRoot the latest root that a table of this name has had
 * @param releasedNames by name, the latest position at which a column was dropped, or renamed from
 *     it. A root has those of its partitions.
 * @param heritage null unless its table is a child by {@code INHERITS}
 */
record Holdings(
    @Nullable Storage storage,
    List<LaneRows> lanes,
    @Nullable Name lastRoot,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Long> releasedNames,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Heritage heritage) {
  static final Holdings NONE = new Holdings(null, List.of(), null, Map.of(), null);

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
                    && rows.undescribed() == null
                    && rows.fits(table.layout()));
  }

  boolean haveEndedLanes() {
    return lanes.stream().anyMatch(rows -> rows.end() != null);
  }

  Holdings with(@Nullable Storage other) {
    return new Holdings(other, lanes, lastRoot, releasedNames, heritage);
  }

  Holdings withLanes(List<LaneRows> others) {
    return new Holdings(storage, others, lastRoot, releasedNames, heritage);
  }

  Holdings under(@Nullable Name root) {
    return root == null ? this : new Holdings(storage, lanes, root, releasedNames, heritage);
  }

  Holdings inheriting(@Nullable Heritage other) {
    return new Holdings(storage, lanes, lastRoot, releasedNames, other);
  }

  List<Name> ancestors() {
    return heritage == null ? List.of() : heritage.ancestors();
  }

  Holdings releasing(Collection<String> names, long pos) {
    Map<String, Long> all = new TreeMap<>(releasedNames);
    names.forEach(name -> all.merge(name, pos, Math::max));
    return new Holdings(storage, lanes, lastRoot, all, heritage);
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
