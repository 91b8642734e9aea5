package dev.tidemark.merge.delivery;

import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a shard's partitions with the offsets that its last commit has saved. */
public final class Takeover {
  /** A shard's partitions of output, for an owner that has just fenced all earlier ones. */
  public interface Partitions {
    /** All that an earlier owner can have written to. */
    Set<Destination> destinations();

    /** The tables whose rows are in this partition. */
    Set<String> tablesIn(Destination destination);

    /** Leaves out those that are missing or denied. */
    Map<Destination, Offsets.Next> ends(Set<Destination> destinations);

    /** The oldest offset of the partition of parked records, which is made if it is missing. */
    long parkedStart();

    /** Commits these in place of the last commit's. */
    void save(Offsets offsets);

    /** Reads each partition until its scan is done, unless it is missing or denied. */
    void read(Map<Destination, CommitScan> scans);

    /**
     * The partition's present topic has had a commit, so it is none that a broker has just made.
     */
    default void trust(Destination destination) {}

    long journalEnd();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  private final Partitions partitions;
  private final Delivery<?> delivery;
  private final Set<Destination> wentBack = new TreeSet<>();
  private final Map<Destination, CommitScan> scans = new TreeMap<>();

  public Takeover(Partitions partitions, Delivery<?> delivery) {
    this.partitions = partitions;
    this.delivery = delivery;
  }

  /** {@code saved} is null if there is no checkpoint, or it has no offsets. */
  public Findings run(@Nullable Offsets saved) {
    Set<Destination> all = partitions.destinations();
    SortedMap<Destination, Offsets.Next> counted =
        new TreeMap<>(saved == null ? Map.of() : saved.next());
    SortedMap<Track, Backlog> backlogs = saved == null ? new TreeMap<>() : saved.backlogs();
    Destination parked = delivery.outlet().parked();
    long parkedStart = backlogs.isEmpty() ? 0 : partitions.parkedStart();
    if (backlogs.values().stream().anyMatch(backlog -> backlog.from() < parkedStart)) {
      wentBack.add(parked);
    }
    Set<Destination> watched = new TreeSet<>(all);
    watched.addAll(counted.keySet());
    watched.add(parked);
    Map<Destination, Offsets.Next> ends = partitions.ends(watched);
    for (Destination one : watched) {
      Offsets.Next end = ends.getOrDefault(one, Offsets.Next.START);
      Offsets.Next at = counted.getOrDefault(one, Offsets.Next.START);
      if (one.equals(parked) && backlogs.isEmpty()) {
        counted.remove(one);
      } else if (end.lacks(at)) {
        wentBack.add(one);
      } else if (end.isInTopicOf(at)) {
        scans.put(one, new CommitScan(at, end.offset()));
        partitions.trust(one);
      } else if (at.isReleased()) {
        // A table that was dropped and forgotten is watched for as long as its topic lasts.
        counted.remove(one);
      }
    }
    partitions.read(scans);
    long abortedPos = saved == null ? Long.MAX_VALUE : abortedPos(all, counted, ends);
    Set<String> overtaken = new TreeSet<>();
    scans.forEach((one, scan) -> {
      if (scan.wentBack()) {
        wentBack.add(one);
      } else if (scan.isOvertaken()) {
        overtaken.add(one.topic());
      } else {
        counted.put(one, scan.checked());
      }
    });
    // What shows a hole, or that there is none, may be deleted before this owner's first commit.
    counted.replaceAll((one, at) -> wentBack.contains(one) ? outOfReach(at) : at);
    if (saved != null && !counted.equals(saved.next())) {
      partitions.save(new Offsets(new TreeMap<>(counted), backlogs));
    }
    counted.keySet().removeAll(wentBack);
    Map<Destination, LongPredicate> hidden = new TreeMap<>();
    counted.forEach((one, at) -> hidden.put(one, end -> agrees(one, at, end)));
    hidden.keySet().removeAll(ends.keySet());
    Holes holes = holes(wentBack.remove(parked) ? backlogs.keySet() : Set.of());
    // Nothing may follow a hole, and a fresh copy does not need what was parked before it.
    SortedMap<Track, Backlog> kept = new TreeMap<>(backlogs);
    kept.keySet().removeIf(track -> !counted.containsKey(parked) || wentBack.contains(track.to()));
    delivery.goOnFrom(
        new Offsets(counted, kept), hidden, ends.getOrDefault(parked, Offsets.Next.START).offset());
    return new Findings(
        holes.equals(Holes.NONE) ? abortedPos : Long.MAX_VALUE,
        holes,
        overtaken,
        partitions.journalEnd());
  }

  /** A topic that was made again, and may be, has nothing to agree with. */
  private boolean agrees(Destination one, Offsets.Next saved, long end) {
    Offsets.Next now = partitions.ends(Set.of(one)).getOrDefault(one, Offsets.Next.START);
    CommitScan scan = new CommitScan(saved, end);
    if (now.isInTopicOf(saved)) {
      partitions.read(Map.of(one, scan));
    }
    return now.topicId() != 0 && !scan.wentBack() && !scan.isOvertaken();
  }

  private long abortedPos(
      Set<Destination> all,
      Map<Destination, Offsets.Next> counted,
      Map<Destination, Offsets.Next> ends) {
    long lastPos = 0;
    for (Destination one : all) {
      Offsets.Next end = ends.get(one);
      CommitScan scan = scans.get(one);
      if (scan != null) {
        lastPos = Math.max(lastPos, scan.lastPos());
      } else if (end == null || end.offset() > 0 || counted.containsKey(one)) {
        lastPos = Long.MAX_VALUE;
      }
    }
    return lastPos;
  }

  /** A partition of the same topic ends before this, however it is filled. */
  private static Offsets.Next outOfReach(Offsets.Next at) {
    return new Offsets.Next(at.topicId(), Long.MAX_VALUE);
  }

  private Holes holes(Set<Track> unparked) {
    Set<String> topics = new TreeSet<>();
    Set<String> tables = new TreeSet<>();
    for (Destination one : wentBack) {
      LOG.warn("Partition {} of {} lacks records that it had", one.partition(), one.topic());
      topics.add(one.topic());
      tables.addAll(partitions.tablesIn(one));
    }
    Destination early = delivery.outlet().early();
    for (Track track : unparked) {
      LOG.warn("The parked records of {} have been lost", track.table());
      topics.add(track.to().topic());
      if (!track.to().equals(early)) {
        tables.add(track.table());
      }
    }
    boolean inEarly = topics.remove(early.topic());
    return new Holes(topics, tables, inEarly);
  }
}
