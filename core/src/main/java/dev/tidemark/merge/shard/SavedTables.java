package dev.tidemark.merge.shard;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.model.table.Placement;
import java.util.List;

/** Where a shard's tables live, by its checkpoint. A lost catalog can be rebuilt from that. */
public final class SavedTables {
  private SavedTables() {}

  /** Those that were started. Throws if the state is damaged. */
  public static List<Placement> of(Slice state) {
    return PartialStates.decode(state).merger().started();
  }

  /** How far their output had come at the commit with this place. */
  public static Cursor cursorOf(Slice place) {
    return Checkpoint.Place.decode(place).at().cursor();
  }
}
