package dev.tidemark.follow.relay;

import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which new tables may reach the journal before the coordinator has heard of them, and what
 * holds for a table that goes before it has.
 */
public interface NewTableFilter {
  NewTableFilter NONE = _ -> Map.of();

  /** What the source says of a table that it has begun to log. */
  record Created(Shape shape, List<TableName> parents, long sibling, boolean late) {}

  /** How a table is captured, and what is left of an earlier one of its name. */
  record Admitted(Capture capture, @Nullable Tombstone namesake) {}

  /** Those that may, by relation. Their routes are in the catalog when this returns. */
  Map<Long, Admitted> admit(List<Created> tables);

  /** These tables, less those whose relations have lost their routes to a tombstone. */
  default List<Created> withoutForgotten(List<Created> tables) {
    return tables;
  }

  /** Whether this table's rows are to stay if it is dropped; empty to go by its last start. */
  default Optional<Boolean> keepsOnDrop(Placement table) {
    return Optional.empty();
  }
}
