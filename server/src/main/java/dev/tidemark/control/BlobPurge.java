package dev.tidemark.control;

import dev.tidemark.kafka.Blobs;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.Purge;
import dev.tidemark.model.table.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Chooses the blobs that a purge deletes. Nothing says which column a blob is of, so a table loses
 * each to which none of its remaining records refers. A blob is stored before its record, so the
 * blobs are listed first, and the records are read once those on their way have arrived.
 */
record BlobPurge(Pipeline pipeline, Purge purge) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Returns those of the {@code owners} that lose any. The purge must have all its other cuts. */
  Set<String> include(Set<String> owners, Collection<Placement> living) {
    Map<Blobs.Stored, LongSummaryStatistics> stored = purge.storedBlobs();
    Set<Blobs.Stored> going = new HashSet<>(stored.keySet());
    going.removeIf(blob -> !owners.contains(blob.table()));
    Set<String> names = tablesOf(going);
    List<Placement> users = new ArrayList<>();
    for (Placement table : living) {
      String name = table.table().toString();
      if (!names.contains(name)) {
        continue;
      }
      if (pipeline.progress().lanes(table).stream().anyMatch(PurgePlan::isCopying)) {
        going.removeIf(blob -> blob.table().equals(name));
        purge.leaveStaged();
      } else {
        awaitJournal(table);
        users.add(table);
        pipeline.catalog().eventsTopics().stream()
            .filter(events -> events.table().equals(table.table()))
            .forEach(users::add);
      }
    }
    Set<String> inUse = purge.blobsInUse(users);
    going.removeIf(blob -> inUse.contains(blob.sha256()));
    purge.includeBlobs(stored, going);
    return tablesOf(going);
  }

  private void awaitJournal(Placement table) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    for (int shard : table.shards()) {
      long head = purge.journaledPos(shard);
      while (pipeline.progress().pos(shard) < head) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "the output of %s lags, so it does not show yet which blobs are needed; see tidemark status, and purge again"
                  .formatted(table.table()));
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private static Set<String> tablesOf(Set<Blobs.Stored> blobs) {
    return blobs.stream().map(Blobs.Stored::table).collect(Collectors.toCollection(TreeSet::new));
  }
}
