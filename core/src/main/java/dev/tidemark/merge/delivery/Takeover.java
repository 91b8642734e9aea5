package dev.tidemark.merge.delivery;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a shard's partitions with the offsets that its last commit has saved. */
public final class Takeover {
  /** A shard's partitions of output, for an owner that has just fenced all earlier ones. */
  public interface Partitions extends PartitionReader {
    /** All that an earlier owner can have written to. */
    Set<Destination> destinations();

    /** The tables whose rows are in this partition. */
    Set<String> tablesIn(Destination destination);

    /** The oldest offset of the partition of parked records, which is made if it is missing. */
    long parkedStart();

    /** Commits these in place of the last commit's. */
    void save(Offsets offsets);

    /** The transactions since the last commit that Kafka may have torn, and no marker shows it. */
    default List<Attempt> abortedAttempts() {
      return List.of();
    }

    /**
     * Those in which a write can have been made and have expired since the last commit, with no
     * trace in the checkpoints. That takes an outage as long as their retention, and a new leader
     * for the checkpoints, which may lack the write's intent.
     */
    default Set<Destination> mayHideAWrite(Set<Destination> destinations) {
      return Set.of();
    }

    /** What {@link FirstWrites} finds in the partitions with these ends. */
    default Map<Destination, Written> firstWrites(Map<Destination, Offsets.Next> unsaved) {
      return Map.of();
    }

    /**
     * Has the owner make these committed records again, leave them out, and commit nothing before
     * that. Returns false instead if the checkpoints may have gone back.
     */
    default boolean leaveOut(Map<Destination, Written> ahead) {
      return false;
    }

    /** Whether the partition's records do no harm if they come twice, as those of schemas. */
    default boolean takesRepeats(Destination destination) {
      return false;
    }

    /** A track's backlog comes before its new records, so it is the first to be left out. */
    default Optional<Backlog> undelivered(
        Track track, Backlog backlog, SortedMap<Long, Long> strays) {
      return Optional.of(backlog);
    }

    /**
     * The partition's present topic has had a commit, so it is none that a broker has just made.
     */
    default void trust(Destination destination) {}

    long journalEnd();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  private final Partitions partitions;
  private final Delivery<?> delivery;
  private final Destination parked;
  private final SortedMap<Destination, Offsets.Next> counted = new TreeMap<>();
  private final SortedMap<Track, Backlog> backlogs = new TreeMap<>();
  private final SortedMap<Long, Long> strays = new TreeMap<>();
  private final Map<Destination, Offsets.Next> ends = new TreeMap<>();
  private final Map<Destination, CommitScan> scans = new TreeMap<>();
  private final Set<Destination> wentBack = new TreeSet<>();
  private final Set<Destination> madeAgain = new TreeSet<>();
  private final Map<Destination, Written> ahead = new TreeMap<>();

  /** The tracks that have lost parked records. */
  private final Set<Track> cut = new TreeSet<>();

  public Takeover(Partitions partitions, Delivery<?> delivery) {
    this.partitions = partitions;
    this.delivery = delivery;
    parked = delivery.outlet().parked();
  }

  /** Call it once. {@code saved} is null if there is no checkpoint, or it has no offsets. */
  public Findings run(@Nullable Offsets saved) {
    if (saved != null) {
      counted.putAll(saved.next());
      backlogs.putAll(saved.backlogs());
      strays.putAll(saved.strays());
    }
    checkParkedStart();
    compareEnds();
    scan();
    doubtHiddenWrites();
    doubtExpiredParts();
    if (saved != null) {
      Map<Destination, Offsets.Next> unsaved = new TreeMap<>(ends);
      unsaved.keySet().removeAll(saved.next().keySet());
      unsaved.remove(parked);
      ahead.putAll(partitions.firstWrites(unsaved));
    }
    if (wentBack.contains(parked)) {
      cut.addAll(backlogs.keySet());
    }
    // What shows a hole, or that there is none, may be deleted before this owner's first commit.
    counted.replaceAll((one, at) -> wentBack.contains(one) ? at.outOfReach() : at);
    // But a save would hide from the next owner whose records are ahead, and why.
    if (saved != null && ahead.isEmpty() && !counted.equals(saved.next())) {
      partitions.save(new Offsets(new TreeMap<>(counted), new TreeMap<>(backlogs), saved.strays()));
    }
    Set<String> overtaken = overtaken();
    Holes holes = holes();
    handOver();
    return new Findings(holes, overtaken, partitions.journalEnd());
  }

  private void checkParkedStart() {
    long start = backlogs.isEmpty() ? 0 : partitions.parkedStart();
    backlogs.forEach((track, backlog) -> {
      if (backlog.from() < start) {
        cut.add(track);
      }
    });
  }

  private void compareEnds() {
    Set<Destination> watched = new TreeSet<>(partitions.destinations());
    watched.addAll(counted.keySet());
    watched.add(parked);
    ends.putAll(partitions.ends(watched));
    if (backlogs.isEmpty()) {
      counted.remove(parked);
    }
    new TreeMap<>(counted)
        .forEach((one, at) -> {
          Offsets.Next end = ends.getOrDefault(one, Offsets.Next.START);
          if (end.lacks(at)) {
            wentBack.add(one);
            if (!end.isInTopicOf(at)) {
              madeAgain.add(one);
            }
          } else if (end.isInTopicOf(at)) {
            scans.put(one, new CommitScan(at, end));
            partitions.trust(one);
          } else if (at.isReleased()) {
            // A table that was dropped and forgotten is watched for as long as its topic lasts.
            counted.remove(one);
          }
        });
  }

  private void scan() {
    partitions.read(scans);
    scans.forEach((one, scan) -> {
      if (scan.wentBack()) {
        wentBack.add(one);
      } else if (scan.ahead().isPresent() && partitions.takesRepeats(one)) {
        goOnAfter(one, scan.ahead().get());
      } else {
        scan.ahead()
            .ifPresentOrElse(at -> ahead.put(one, at), () -> counted.put(one, scan.checked()));
      }
    });
  }

  /**
   * Such a write may have filled a hole exactly, which would leave just what an idle table does.
   */
  private void doubtHiddenWrites() {
    Map<Destination, CommitScan> expired = new TreeMap<>(scans);
    expired.values().removeIf(scan -> !scan.agrees() || !scan.hasExpiredAcrossAnElection());
    if (!expired.isEmpty()) {
      wentBack.addAll(partitions.mayHideAWrite(expired.keySet()));
    }
  }

  /**
   * A part that has expired may have had the only commit marker of a torn transaction. Consumers
   * may then have read it, so its records can be neither sent again nor left out.
   */
  private void doubtExpiredParts() {
    for (Attempt attempt : partitions.abortedAttempts()) {
      SortedMap<Destination, Manifest.Part> parts = new TreeMap<>(attempt.manifest().parts());
      parts.keySet().retainAll(ends.keySet());
      parts.remove(parked);
      Map<Destination, Long> starts = partitions.starts(parts.keySet());
      parts.forEach((one, part) -> {
        if (starts.getOrDefault(one, 0L) > part.from()) {
          counted.putIfAbsent(one, requireNonNull(ends.get(one)));
          ahead.remove(one);
          wentBack.add(one);
        }
      });
    }
  }

  /** A late copy of a marker commits what the next transaction has stored so far. */
  private Set<String> overtaken() {
    Set<String> topics = new TreeSet<>();
    Map<Destination, Written> delivered = new TreeMap<>(ahead);
    Written parkedAhead = delivered.remove(parked);
    if (parkedAhead != null) {
      // No consumer reads those, so the merger's next records can take their place.
      long from = backlogs.values().stream().mapToLong(Backlog::end).max().orElseThrow();
      strays.tailMap(from).clear();
      strays.put(from, parkedAhead.end());
    }
    if (!delivered.isEmpty() && !partitions.leaveOut(delivered)) {
      delivered.keySet().forEach(one -> topics.add(one.topic()));
    } else {
      ahead.forEach(this::goOnAfter);
      for (Track track : List.copyOf(backlogs.keySet())) {
        if (delivered.containsKey(track.to()) && !cut.contains(track)) {
          backlogs.computeIfPresent(
              track, (_, all) -> partitions.undelivered(track, all, strays).orElse(null));
        }
      }
    }
    return topics;
  }

  private void goOnAfter(Destination one, Written committed) {
    Offsets.Next end = requireNonNull(ends.get(one));
    counted.put(one, committed.in(end.topicId(), end.elections()).committed().seenTo(end.offset()));
  }

  /** Nothing may follow a hole, and a fresh copy does not need what was parked before it. */
  private void handOver() {
    counted.keySet().removeAll(wentBack);
    Set<Destination> anew = newEventsTopics();
    backlogs
        .keySet()
        .removeIf(track ->
            cut.contains(track) || (wentBack.contains(track.to()) && !anew.contains(track.to())));
    Map<Destination, LongPredicate> hidden = new TreeMap<>();
    counted.forEach((one, at) -> hidden.put(one, end -> agrees(one, at, end)));
    hidden.keySet().removeAll(ends.keySet());
    delivery.goOnFrom(
        new Offsets(counted, backlogs, strays),
        hidden,
        ends.getOrDefault(parked, Offsets.Next.START).offset());
  }

  /**
   * No copy brings events back, so those that are parked begin a topic that was made again. That
   * has no hole for them to follow, and its gap record comes behind them.
   */
  private Set<Destination> newEventsTopics() {
    if (backlogs.isEmpty() || madeAgain.isEmpty()) {
      return Set.of();
    }

    Outlet<?> outlet = delivery.outlet();
    return outlet.lastReport().stream()
        .flatMap(report -> report.lanes().stream())
        .flatMap(lane -> outlet.events(lane).stream())
        .filter(madeAgain::contains)
        .collect(Collectors.toSet());
  }

  /** A topic that was made again, and may be, has nothing to agree with. */
  private boolean agrees(Destination one, Offsets.Next saved, long end) {
    Offsets.Next now = partitions.ends(Set.of(one)).getOrDefault(one, Offsets.Next.START);
    CommitScan scan =
        new CommitScan(saved, new Offsets.Next(now.topicId(), end).after(now.elections()));
    if (now.isInTopicOf(saved)) {
      partitions.read(Map.of(one, scan));
    }
    return now.topicId() != 0 && scan.agrees();
  }

  private Holes holes() {
    Set<String> topics = new TreeSet<>();
    Set<String> tables = new TreeSet<>();
    for (Destination one : wentBack) {
      LOG.warn(
          "Partition {} of {} lacks records that it had, or may have had",
          one.partition(),
          one.topic());
      topics.add(one.topic());
      tables.addAll(partitions.tablesIn(one));
    }
    Destination early = delivery.outlet().early();
    for (Track track : cut) {
      LOG.warn("The parked records of {} have been lost", track.table());
      topics.add(track.to().topic());
      if (!track.to().equals(early)) {
        tables.add(track.table());
      }
    }
    topics.remove(parked.topic());
    boolean inEarly = topics.remove(early.topic());
    return new Holes(topics, tables, inEarly);
  }
}
