package dev.tidemark.merge.shard;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.merge.merger.MergerState;
import java.util.List;
import java.util.Optional;

/** Where a shard's tables live, by its checkpoint. A lost catalog can be rebuilt from these. */
public record SavedRoutes(int epoch, List<Route> routes) {
  /** Empty if the checkpoint is damaged. */
  public static Optional<SavedRoutes> of(ShardLog.Saved saved) {
    try {
      MergerState state = Checkpoint.decode(saved.state()).merger();
      // Every table is about to start again, which gives it a route with its relation.
      List<Route> routes = state.started().stream().map(table -> new Route(0, table)).toList();
      return Optional.of(new SavedRoutes(state.epoch(), routes));
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }
}
