package dev.tidemark.merge.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shuts earlier owners out of a shard's partitions, reads their tails, and notices a partition that
 * lacks what they committed.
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

    /** The one of them that has early changes. */
    Destination early();

    /** The tables whose rows are in this partition. */
    Set<String> tablesIn(Destination destination);

    /** The present ids, as in {@link Offsets.Next}. */
    Map<Destination, Integer> topicIds(Set<Destination> destinations);

    /** Leaves out those that are missing or denied. */
    Map<Destination, Offsets.Next> ends(Set<Destination> destinations);

    /**
     * Commits a transaction that includes these partitions, and waits until its markers are sent.
     *
     * @param offsets to be saved with the last commit's place, unless null
     * @return those that are neither missing nor denied
     */
    Set<Destination> commitOver(Set<Destination> destinations, @Nullable Offsets offsets);

    /** Reads each partition until its scan is done, unless it is missing or denied. */
    void read(Map<Destination, ? extends Scan> scans);

    /** No commit is known in this partition's present topic, which a broker may have made. */
    default void distrust(Destination destination) {}

    long journalEnd();

    void pause(long millis);
  }

  /**
   * No marker can fence another producer id. So the last owners under an id keep to transactions,
   * and the first of them that gets through a takeover shuts out all who did not.
   */
  public static final int LAST_EPOCHS = 64;

  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  private final Partitions partitions;
  private final Delivery delivery;
  private final Set<Destination> wentBack = new TreeSet<>();

  public Takeover(Partitions partitions, Delivery delivery) {
    this.partitions = partitions;
    this.delivery = delivery;
  }

  /**
   * Returns once no earlier owner can write any more.
   *
   * @param saved the last commit's offsets; null if it has none, or if there is no checkpoint
   * @param plain whether the broker and the config allow plain batches
   */
  public Tails run(boolean hasCheckpoint, @Nullable Offsets saved, boolean plain) {
    Set<Destination> all = partitions.destinations();
    Map<Destination, Offsets.Next> counted = new TreeMap<>(saved == null ? Map.of() : saved.next());
    Set<Destination> watched = new TreeSet<>(all);
    watched.addAll(counted.keySet());
    Map<Destination, Offsets.Next> ends = partitions.ends(watched);
    // A table that was dropped and forgotten is watched for as long as its topic lasts.
    counted
        .entrySet()
        .removeIf(one ->
            !all.contains(one.getKey())
                && !ends.getOrDefault(one.getKey(), Offsets.Next.START)
                    .isInTopicOf(one.getValue()));
    counted.forEach((one, at) -> {
      if (ends.getOrDefault(one, at).isBefore(at)) {
        wentBack.add(one);
      }
    });
    for (Destination one : all) {
      Offsets.Next end = ends.getOrDefault(one, Offsets.Next.START);
      if (!end.isInTopicOf(counted.getOrDefault(one, Offsets.Next.START))) {
        partitions.distrust(one);
      }
    }
    if (saved != null && !saved.producers().isEmpty()) {
      Map<Destination, TailScan> scans =
          shutOut(hasCheckpoint, saved.producers(), counted, ends, plain);
      return new Tails(scans, holes(), partitions.journalEnd());
    }
    Map<Destination, CommitScan> scans = check(counted, ends);
    if (saved != null && !wentBack.isEmpty()) {
      saveHoles(saved);
    }
    if (!wentBack.isEmpty() || scans.values().stream().anyMatch(scan -> !scan.tables().isEmpty())) {
      // This owner keeps to transactions, as a fence would save other offsets before it has
      // answered.
      return new Tails(scans, holes(), partitions.journalEnd());
    }
    Aborted aborted = saved == null ? Aborted.UNKNOWN : aborted(all, counted, ends, scans);
    if (plain) {
      counted.keySet().removeAll(all);
      shutOut(hasCheckpoint, List.of(), counted, ends, true);
    }
    return Tails.of(aborted, partitions.journalEnd());
  }

  private static Aborted aborted(
      Set<Destination> all,
      Map<Destination, Offsets.Next> counted,
      Map<Destination, Offsets.Next> ends,
      Map<Destination, CommitScan> scans) {
    long lastPos = 0;
    Map<Destination, Aborted.Span> spans = new TreeMap<>();
    for (Destination one : all) {
      Offsets.Next end = ends.get(one);
      CommitScan scan = scans.get(one);
      if (scan != null) {
        lastPos = Math.max(lastPos, scan.lastPos());
      } else if (end == null || end.offset() > 0 || counted.containsKey(one)) {
        lastPos = Long.MAX_VALUE;
      }
      if (end != null) {
        long from = counted.getOrDefault(one, Offsets.Next.START).offset();
        spans.put(one, new Aborted.Span(from, end.offset()));
      }
    }
    return new Aborted(lastPos, spans);
  }

  /** After an owner that kept to transactions, which its successor's producer epoch has ended. */
  private Map<Destination, CommitScan> check(
      Map<Destination, Offsets.Next> counted, Map<Destination, Offsets.Next> ends) {
    Map<Destination, CommitScan> scans = new TreeMap<>();
    Map<Destination, Offsets.Next> next = new TreeMap<>();
    counted.forEach((one, at) -> {
      Offsets.Next end = ends.get(one);
      if (end == null) {
        next.put(one, at);
      } else if (end.isInTopicOf(at) && !wentBack.contains(one)) {
        scans.put(one, new CommitScan(at, end.offset()));
      }
    });
    partitions.read(scans);
    scans.forEach((one, scan) -> {
      if (scan.wentBack()) {
        wentBack.add(one);
      } else {
        next.put(one, scan.end());
      }
    });
    delivery.goOnFrom(next);
    return scans;
  }

  /** What shows a hole may be deleted before this owner has answered it, if it ever does. */
  private void saveHoles(Offsets saved) {
    SortedMap<Destination, Offsets.Next> next = new TreeMap<>(saved.next());
    next.replaceAll((one, at) -> wentBack.contains(one) ? outOfReach(at) : at);
    partitions.commitOver(Set.of(), new Offsets(saved.producers(), next));
  }

  /** A partition of the same topic ends before this, however it is filled. */
  private static Offsets.Next outOfReach(Offsets.Next at) {
    return new Offsets.Next(at.topicId(), Long.MAX_VALUE);
  }

  private Map<Destination, TailScan> shutOut(
      boolean hasCheckpoint,
      List<Long> earlierProducers,
      Map<Destination, Offsets.Next> counted,
      Map<Destination, Offsets.Next> ends,
      boolean plain) {
    long own = partitions.producerId();
    List<Long> producers = new ArrayList<>(earlierProducers);
    if (!producers.contains(own)) {
      if (!producers.isEmpty()) {
        // Earlier owners wrote under another producer id, which no marker of ours can fence. That
        // happens when an id expires. So we wait until their last plain batches must have arrived.
        partitions.pause(delivery.lease().lingerMillis());
      }
      producers.add(own);
    }
    Set<Destination> all = partitions.destinations();
    Offsets start = new Offsets(producers, new TreeMap<>(counted));
    SortedMap<Destination, TailScan> scans = new TreeMap<>();
    for (Destination one : all) {
      Offsets.Next from = counted.getOrDefault(one, Offsets.Next.START);
      // No plain batch has gone to a topic that no commit has named.
      if (from.topicId() == 0 || wentBack.contains(one)) {
        from = ends.getOrDefault(one, Offsets.Next.START);
      }
      scans.put(one, new TailScan(own, partitions.producerEpoch(), producers, from));
      // The markers of takeovers must not fill a hole.
      start.next().put(one, wentBack.contains(one) ? outOfReach(from) : from);
    }
    // The same offsets are saved again: until the tails are made anew, a successor needs them too.
    fenceAndRead(scans, hasCheckpoint ? start : null);
    boolean goesPlain = plain && partitions.epochsLeft() >= LAST_EPOCHS;
    Map<Destination, Offsets.Next> next = new TreeMap<>();
    if (goesPlain) {
      next.putAll(counted);
      next.keySet().removeAll(wentBack);
    }
    scans.forEach((destination, scan) -> {
      if (goesPlain || scan.isFenced()) {
        next.put(destination, scan.end());
      }
    });
    delivery.goOnFrom(next);
    if (goesPlain) {
      delivery.allowPlain(own);
    }
    return scans;
  }

  private Holes holes() {
    Set<String> topics = new TreeSet<>();
    Set<String> tables = new TreeSet<>();
    for (Destination one : wentBack) {
      LOG.warn("Partition {} of {} lacks records that it had", one.partition(), one.topic());
      topics.add(one.topic());
      tables.addAll(partitions.tablesIn(one));
    }
    boolean inEarly = topics.remove(partitions.early().topic());
    return new Holes(topics, tables, inEarly);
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
