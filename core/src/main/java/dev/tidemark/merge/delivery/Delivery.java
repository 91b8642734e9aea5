package dev.tidemark.merge.delivery;

import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Puts each of an owner's records into the transaction that saves its place: into its topic or, if
 * that refuses it, among the parked ones. For one thread, unless a method says otherwise.
 *
 * @param <R> as in {@link Outlet}
 */
public final class Delivery<R> {
  /** Records that are ready to go, and perhaps a commit of all records up to their end. */
  public interface Turn<R> {
    /**
     * Stores its records in the open transaction, in bulk. It leaves out these partitions, and the
     * rest of each that refuses something.
     */
    Map<Destination, Written> write(Set<Destination> leftOut);

    /** Gives the records that {@link #write} has left out, in order, and few enough at a time. */
    void takeRest(Consumer<List<Outlet.Item<R>>> portions);

    boolean commits();

    /**
     * Stores its reports as {@link #correct} gives them, and commits. Returns once the next
     * transaction may begin.
     */
    void commit(Offsets offsets);
  }

  private final Outlet<R> outlet;
  private final Ledger ledger = new Ledger();
  private final Parking<R> parking;
  private final IdleWatch idleWatch;
  private final GivenUpLanes givenUpLanes;

  /** The partitions of the lanes in the latest full report, until the ledger has heard of it. */
  private final AtomicReference<@Nullable Set<Destination>> used = new AtomicReference<>();

  private volatile ParkedLanes parkedLanes;
  private boolean inTransaction;

  public Delivery(Outlet<R> outlet) {
    this.outlet = outlet;
    parking = new Parking<>(outlet, ledger);
    givenUpLanes = new GivenUpLanes(outlet::lastReport);
    idleWatch = new IdleWatch(outlet::aside, ledger);
    parkedLanes = new ParkedLanes(outlet, Map.of(), Optional.empty());
  }

  /** Whether parked records wait only because others were at work on large rows. For any thread. */
  public boolean isPutOff() {
    return parking.isPutOff();
  }

  /** Begins a transaction with the parked records that are due, unless one is open. */
  public void begin() {
    if (!inTransaction) {
      inTransaction = true;
      idleWatch.step(outlet.nowMillis());
      parking.drain();
    }
  }

  public void deliver(Turn<R> turn) {
    begin();
    turn.write(parking.backlogs().keySet().stream().map(Track::to).collect(Collectors.toSet()))
        .forEach(ledger::note);
    turn.takeRest(parking::route);
    if (turn.commits()) {
      Set<Destination> inUse = used.getAndSet(null);
      if (inUse != null) {
        ledger.release(to -> !inUse.contains(to));
      }
      parkedLanes = parkedLanes.with(parking.backlogs());
      turn.commit(parking.offsets(ledger.close()));
      inTransaction = false;
      parking.trim();
    }
  }

  /**
   * Gives up what is parked of this track and of its table's early changes, as of the next commit.
   * Call it between turns.
   */
  public void discard(Track track) {
    parking.discard(track);
    parking.discard(new Track(outlet.early(), track.table()));
  }

  /** The report that consumers are to get for the merger's. For any thread, during a commit. */
  public ShardProgress correct(ShardProgress report) {
    ShardProgress corrected = givenUpLanes.correct(parkedLanes.correct(report));
    if (corrected.full()) {
      Set<Destination> inUse = new HashSet<>(Set.of(outlet.early(), outlet.parked()));
      corrected.lanes().stream()
          .filter(lane -> lane.state() != TableState.RETIRED)
          .forEach(lane -> {
            inUse.add(outlet.destination(lane));
            outlet.events(lane).ifPresent(inUse::add);
          });
      used.set(inUse);
    }
    return corrected;
  }

  /**
   * The offset after the last commit's marker, or zero. A write to a partition that starts below it
   * needs an intent first, as {@link CommitScan} explains.
   */
  public long committedEnd(Destination in) {
    return ledger.committedEnd(in);
  }

  /** The tables that had parked records at the last commit. For any thread. */
  public Set<String> parkedTables() {
    return parkedLanes.tables();
  }

  /** Call before the first turn. A {@code hidden} partition is checked once it takes a write. */
  void goOnFrom(Offsets saved, Map<Destination, LongPredicate> hidden, long parkedEnd) {
    ledger.goOnFrom(saved.next(), hidden);
    parking.goOnFrom(saved, parkedEnd);
    parkedLanes = parkedLanes.with(saved.backlogs());
  }

  Outlet<R> outlet() {
    return outlet;
  }
}
