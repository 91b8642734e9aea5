package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells when the reports have caught up with what the source's list says of a table: when they lie
 * beyond a mark that was written after the table was first listed as it is now.
 */
final class Sightings {
  private record Sighting(Listing table, long pos) {
    boolean isOf(Listing other) {
      return table.relation() == other.relation()
          && table.parents().equals(other.parents())
          && table.attachment().equals(other.attachment());
    }
  }

  private final Session session;
  private final ProgressView progress;
  private final Map<TableName, Sighting> sightings = new HashMap<>();

  /** Of a mark that followed the latest list; zero until one is needed. */
  private long markPos;

  Sightings(Session session, ProgressView progress) {
    this.session = session;
    this.progress = progress;
  }

  void listed(Map<TableName, Listing> tables) {
    markPos = 0;
    sightings
        .values()
        .removeIf(seen -> {
          Listing now = tables.get(seen.table().name());
          return now == null || !seen.isOf(now);
        });
  }

  /** Read the reports after this call. */
  boolean isReported(Listing table, Collection<Integer> shards) {
    long pos = sightings.computeIfAbsent(table.name(), _ -> new Sighting(table, mark())).pos();
    return shards.stream().allMatch(shard -> progress.pos(shard) >= pos);
  }

  /** The position of a mark that has followed the latest list. */
  long mark() {
    if (markPos == 0) {
      markPos = session.heartbeat();
    }
    return markPos;
  }
}
