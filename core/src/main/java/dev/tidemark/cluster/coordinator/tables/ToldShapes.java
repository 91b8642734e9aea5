package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.table.Dealing;
import dev.tidemark.output.ToldDealings;
import dev.tidemark.output.ToldKeys;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the schemas topic says of each table, for one batch. It is read only when needed. */
final class ToldShapes {
  private final TableTopics topics;
  private @Nullable ToldKeys keys;
  private @Nullable ToldDealings dealings;

  ToldShapes(TableTopics topics) {
    this.topics = topics;
  }

  ToldKeys keys() {
    if (keys == null) {
      keys = new ToldKeys();
      topics.readSchemas(keys::add);
    }
    return keys;
  }

  /** How the records of its name in its topic were dealt out, also those of an earlier table. */
  Optional<Dealing> dealingOf(PendingTable table) {
    if (dealings == null) {
      dealings = new ToldDealings();
      topics.readSchemas(dealings::add);
    }
    boolean isAnnounced =
        table.lanes().stream().anyMatch(lane -> lane.intake() != null && lane.settings() == null);
    return dealings.of(table.placement(), isAnnounced);
  }
}
