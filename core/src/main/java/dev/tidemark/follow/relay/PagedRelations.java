package dev.tidemark.follow.relay;

import dev.tidemark.model.progress.LaneProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * The relations whose changes need their pages in the journal, as a lane may be copying them by
 * page. Only a start mark begins such a copy, so reports from above the last one can rule it out.
 */
final class PagedRelations {
  /** By relation, the position from which reports count. */
  private final Map<Long, Long> reportedFrom = new HashMap<>();

  void add(long relation, long pos) {
    reportedFrom.merge(relation, pos, Math::max);
  }

  boolean has(long relation) {
    return !reportedFrom.isEmpty() && reportedFrom.containsKey(relation);
  }

  /**
   * {@code lanesSince} gives a relation's lanes if all its shards have reported since a position.
   */
  void review(BiFunction<Long, Long, Optional<List<LaneProgress>>> lanesSince) {
    reportedFrom
        .entrySet()
        .removeIf(entry ->
            lanesSince
                .apply(entry.getKey(), entry.getValue())
                .filter(lanes -> lanes.stream().noneMatch(LaneProgress::byPage))
                .isPresent());
  }
}
