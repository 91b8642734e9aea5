package dev.tidemark.merge.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Shuts earlier owners out of a shard's partitions, and then reads their tails.
 *
 * <p>A new producer epoch is known only to the transaction coordinator, which plain batches never
 * pass. A partition learns it from the marker of a commit. Kafka skips the marker of a partition
 * that has no leader just then, so only a marker that has been read counts.
 */
public final class Takeover {
  /** A shard's partitions of output, for an owner that has just been given its producer epoch. */
  public interface Partitions {
    long producerId();

    int producerEpoch();

    /** How many more owners there can be before the producer id changes. */
    int epochsLeft();

    /** All that an earlier owner can have written to. */
    Set<Destination> destinations();

    /** The present ids, as in {@link Offsets.Next}. */
    Map<Destination, Integer> topicIds(Set<Destination> destinations);

    /** Leaves out those that are missing or denied. */
    Map<Destination, Long> ends(Set<Destination> destinations);

    /**
     * Commits a transaction that includes these partitions, and waits until its markers are sent.
     *
     * @param offsets to be saved with the last commit's place, unless null
     * @return those that are neither missing nor denied
     */
    Set<Destination> commitOver(Set<Destination> destinations, @Nullable Offsets offsets);

    /** Reads each partition until its scan is fenced or it ends, unless it is missing or denied. */
    void read(Map<Destination, TailScan> scans);

    long journalEnd();

    void pause(long millis);
  }

  /**
   * No marker can fence another producer id. So the last owners under an id keep to transactions,
   * and the first of them that gets through a takeover shuts out all who did not.
   */
  public static final int LAST_EPOCHS = 64;

  private final Partitions partitions;
  private final Delivery delivery;

  public Takeover(Partitions partitions, Delivery delivery) {
    this.partitions = partitions;
    this.delivery = delivery;
  }

  /**
   * Returns once no earlier owner can write any more.
   *
   * @param saved the last commit's offsets; null if its owner wrote no plain batches, or if there
   *     is no checkpoint
   * @param plain whether the broker and the config allow plain batches
   */
  public Tails run(boolean hasCheckpoint, @Nullable Offsets saved, boolean plain) {
    if (saved == null && !plain) {
      return Tails.none();
    }
    long own = partitions.producerId();
    List<Long> producers = new ArrayList<>(saved == null ? List.of() : saved.producers());
    if (!producers.contains(own)) {
      if (!producers.isEmpty()) {
        // Earlier owners wrote under another producer id, which no marker of ours can fence. That
        // happens when an id expires. So we wait until their last plain batches must have arrived.
        partitions.pause(delivery.lease().lingerMillis());
      }
      producers.add(own);
    }
    Set<Destination> all = partitions.destinations();
    Offsets start = new Offsets(producers, saved == null ? presentEnds(all) : saved.next());
    SortedMap<Destination, TailScan> scans = new TreeMap<>();
    for (Destination one : all) {
      Offsets.Next from = start.next().getOrDefault(one, Offsets.Next.START);
      scans.put(one, new TailScan(own, partitions.producerEpoch(), producers, from));
    }
    // The same offsets are saved again: until the tails are made anew, a successor needs them too.
    fenceAndRead(scans, hasCheckpoint ? start : null);
    if (plain && partitions.epochsLeft() >= LAST_EPOCHS) {
      Map<Destination, Offsets.Next> ends = new TreeMap<>();
      scans.forEach((destination, scan) -> ends.put(destination, scan.end()));
      delivery.allowPlain(own, ends);
    }
    return saved == null ? Tails.none() : new Tails(scans, partitions.journalEnd());
  }

  private SortedMap<Destination, Offsets.Next> presentEnds(Set<Destination> all) {
    Map<Destination, Integer> ids = partitions.topicIds(all);
    SortedMap<Destination, Offsets.Next> ends = new TreeMap<>();
    partitions
        .ends(all)
        .forEach((one, end) -> ends.put(one, new Offsets.Next(ids.getOrDefault(one, 0), end)));
    return ends;
  }

  private void fenceAndRead(SortedMap<Destination, TailScan> scans, @Nullable Offsets offsets) {
    SortedMap<Destination, TailScan> left = new TreeMap<>(scans);
    do {
      long askedMillis = delivery.lease().nowMillis();
      left.keySet().retainAll(partitions.commitOver(left.keySet(), offsets));
      delivery.lease().prove(askedMillis, offsets);
      Map<Destination, Integer> ids = partitions.topicIds(left.keySet());
      left.forEach((destination, scan) -> scan.inTopic(ids.getOrDefault(destination, 0)));
      partitions.read(left);
      left.values().removeIf(scan -> scan.isFenced() || !scan.hasBegun());
    } while (!left.isEmpty());
  }
}
