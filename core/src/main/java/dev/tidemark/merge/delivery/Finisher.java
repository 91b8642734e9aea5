package dev.tidemark.merge.delivery;

import static java.util.Objects.requireNonNull;

import dev.tidemark.merge.delivery.PartScan.Ending;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes a torn commit, which has commit markers in some partitions and abort markers in others.
 * Kafka can leave one when a transaction's coordinator is killed, or a marker comes late.
 *
 * <p>An owner asks to commit only when every record is replicated, so one commit marker proves that
 * the aborted records exist. They are written again, in a transaction with a {@link Manifest} of
 * its own, which can be finished in the same way. See journal/torn-commits.md.
 */
public final class Finisher {
  /** A shard's partitions, for an owner that has just fenced all earlier ones. */
  public interface Reader {
    /** Leaves out those that are missing or denied. */
    Map<Destination, Offsets.Next> ends(Set<Destination> destinations);

    /** Reads each partition until its scan is done, unless it is missing or denied. */
    void find(Map<Destination, ? extends BatchScan> scans);

    /** Throws if Kafka lets this user read one of these no longer. */
    void requireReadable(Set<Destination> destinations);
  }

  /** The same partitions, for one that may also write to them. */
  public interface Log extends Reader {
    /** The partition of parked records. */
    Destination parked();

    /** Stores these aborted records again. Throws unless it finds them all below {@code end}. */
    Written copy(Destination in, Manifest.Producer producer, Manifest.Part part, long end);

    /** Commits the copies, with these offsets and the torn commit's place and state. */
    void commit(Offsets offsets, Attempt torn);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Finisher.class);

  private final Reader log;
  private final Attempt attempt;
  private final Manifest manifest;
  private final Map<Destination, Offsets.Next> ends;
  private final Map<Destination, PartScan> parts;
  private final Set<Destination> lacking;

  private Finisher(Reader log, Attempt attempt) {
    this.log = log;
    this.attempt = attempt;
    manifest = attempt.manifest();
    ends = log.ends(manifest.parts().keySet());
    // Where nothing else shows a commit, a marker after any of the records does.
    parts = scan(ends.keySet(), attempt.isCommitted() ? Manifest.Part::last : Manifest.Part::from);
    lacking = new TreeSet<>(manifest.parts().keySet());
    lacking.removeIf(one -> parts.containsKey(one) && parts.get(one).ending() == Ending.COMMITTED);
  }

  /**
   * Returns whether one was torn.
   *
   * @param attempts as {@link Attempt#addTo} leaves them
   */
  public static boolean run(Log log, List<Attempt> attempts) {
    Optional<Finisher> torn = torn(log, attempts);
    torn.ifPresent(found -> found.finish(log));
    return torn.isPresent();
  }

  /** Whether {@link #run} would have one to finish. */
  public static boolean findsATear(Reader log, List<Attempt> attempts) {
    return torn(log, attempts).isPresent();
  }

  private static Optional<Finisher> torn(Reader log, List<Attempt> attempts) {
    // A denial passes, and going on would lose what it hides. One may also end during a look.
    return look(log, attempts).flatMap(_ -> look(log, attempts)).filter(Finisher::isTorn);
  }

  /** Finds a commit that may be torn. Throws if a part that it may lack is denied. */
  private static Optional<Finisher> look(Reader log, List<Attempt> attempts) {
    for (Attempt attempt : attempts.reversed()) {
      Finisher finisher = new Finisher(log, attempt);
      if (finisher.hasPart(Ending.OVERTAKEN)) {
        break;
      }
      if (attempt.isCommitted()
          || finisher.parts.values().stream().anyMatch(PartScan::hasCommitted)) {
        if (!finisher.isTorn() && !finisher.hasSignsOfATear()) {
          break;
        }
        log.requireReadable(finisher.lacking);
        return Optional.of(finisher);
      }
    }
    return Optional.empty();
  }

  private boolean hasPart(Ending ending) {
    return parts.values().stream().anyMatch(scan -> scan.ending() == ending);
  }

  private boolean isTorn() {
    return !attempt.isCommitted() || hasPart(Ending.ABORTED);
  }

  private boolean hasSignsOfATear() {
    return attempt.markers() == Attempt.Markers.BOTH
        && parts.values().stream().noneMatch(PartScan::rulesOutAnAbort);
  }

  private Map<Destination, PartScan> scan(
      Set<Destination> partitions, ToLongFunction<Manifest.Part> from) {
    Map<Destination, PartScan> scans = new TreeMap<>();
    for (Destination one : partitions) {
      long end = requireNonNull(ends.get(one)).offset();
      scans.put(
          one, new PartScan(manifest.producer(), part(one), from.applyAsLong(part(one)), end));
    }
    log.find(scans);
    return scans;
  }

  /** What can no longer be copied is left as a hole, for the {@link Takeover} to find. */
  private void finish(Log log) {
    lacking.retainAll(ends.keySet());
    LOG.warn(
        "Kafka committed only part of a transaction; finishing it in {} partitions",
        lacking.size() + (attempt.isCommitted() ? 0 : 1));
    SortedMap<Destination, Offsets.Next> next = new TreeMap<>(attempt.offsets().next());
    SortedMap<Track, Backlog> backlogs = new TreeMap<>(attempt.offsets().backlogs());
    Ledger ledger = new Ledger();
    scan(lacking, Manifest.Part::from)
        .forEach((one, scan) -> {
          Offsets.Next end = requireNonNull(ends.get(one));
          Manifest.Part aborted = scan.aborted().orElse(null);
          if (aborted != null) {
            Written copy = log.copy(one, manifest.producer(), aborted, end.offset());
            if (next.containsKey(one)) {
              ledger.note(one, copy);
            }
            if (one.equals(log.parked())) {
              backlogs.replaceAll((_, backlog) -> moved(backlog, aborted.from(), copy.first()));
            }
          } else {
            next.computeIfPresent(one, (_, at) -> end.isInTopicOf(at) ? at.outOfReach() : at);
          }
        });
    log.requireReadable(lacking);
    ledger.goOnFrom(next, Map.of());
    log.commit(new Offsets(ledger.close(), backlogs, attempt.offsets().strays()), attempt);
  }

  /** The parked records that began at {@code from} now begin at {@code to}. */
  private static Backlog moved(Backlog backlog, long from, long to) {
    return new Backlog(
        backlog.from() + (backlog.from() >= from ? to - from : 0),
        backlog.end() + (backlog.end() > from ? to - from : 0),
        backlog.bytes(),
        backlog.reason());
  }

  private Manifest.Part part(Destination in) {
    return requireNonNull(manifest.parts().get(in));
  }
}
