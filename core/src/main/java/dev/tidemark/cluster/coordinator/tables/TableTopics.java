package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The topics that tables are written to. */
public interface TableTopics {
  /** Tells how large the tables are whose topics may be asked for next. */
  default void expect(List<Listing> tables) {}

  /** Tells how tables are about to be captured, before their topics are asked for. */
  default void expectStarts(List<Capture> captures) {}

  /** Begins to create the topics that are missing, after those asked for earlier. */
  CompletableFuture<Void> create(List<Placement> placements);

  /** Visits the values in the schemas topic, each shard's in order. */
  default void readSchemas(Consumer<Slice> visitor) {}

  /** Why the table's topic could not be made, or must not be written to, when it was last seen. */
  default Optional<String> refusal(Placement table) {
    return Optional.empty();
  }
}
