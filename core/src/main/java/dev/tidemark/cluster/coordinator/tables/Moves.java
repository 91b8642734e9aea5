package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Moves tables. Each step follows from the catalog and the reports, so any coordinator can go on.
 *
 * <pre>
 * 1. the record gets the next placement, and says what becomes of the old rows
 * 2. one transaction retires the old lanes and creates the new, which take the events as early
 * 3. the old lanes take their rows back, and are forgotten
 * 4. the record lets go of the old placement, and the table is started like any other
 * </pre>
 */
final class Moves {
  private static final long REST_MILLIS = 200;

  private final Placements placements;
  private final ProgressView progress;
  private final Sightings sightings;
  private final Departures departures;
  private final Supplier<Retirements> retirements;
  private final int shards;

  /** Tables that are to move once the reports have caught up, or have only just begun to. */
  private final Set<TableName> due = new HashSet<>();

  private boolean isBusy;

  Moves(
      Placements placements,
      ProgressView progress,
      Sightings sightings,
      Departures departures,
      Supplier<Retirements> retirements,
      int shards) {
    this.retirements = retirements;
    this.departures = departures;
    this.placements = placements;
    this.progress = progress;
    this.sightings = sightings;
    this.shards = shards;
  }

  /**
   * Brings the records up to date with the list. A table moves only once its old and new shards
   * have passed its creation, as a relay that read that again would name the new lanes too.
   *
   * @param leastSeq what lanes count from in this epoch
   */
  void plan(Collection<Listing> tables, MovePlanner planner, long leastSeq) {
    due.clear();
    List<TableRecord> revised = new ArrayList<>();
    LeftRows leftRows = new LeftRows(placements, progress);
    for (Listing table : tables) {
      TableRecord record = placements.record(table.name());
      if (record == null || record.isBuried() || record.leaving() != null) {
        continue;
      }
      Optional<Placement> to =
          planner.destination(record, table, departures.isExposed(table.name()));
      if (to.isEmpty()) {
        revised.add(MovePlanner.updated(record, table));
        continue;
      }
      due.add(table.name());
      List<Integer> both =
          Stream.concat(record.placement().shards().stream(), to.get().shards().stream()).toList();
      if (sightings.isReported(table, both)) {
        revised.add(
            leftRows.inherit(
                record, planner.moved(record, table, to.get(), leastSeq), planner.config()));
      }
    }
    placements.offer(revised);
  }

  /** Whether the table can get no mark now. */
  boolean holds(TableName table, List<LaneProgress> lanes) {
    TableRecord record = placements.record(table);
    if (record == null || record.leaving() == null) {
      return due.contains(table);
    }
    return due.contains(table) || hasJoined(lanes) || departures.holds(record.earlier().getLast());
  }

  /** In place of a confirmed start, a table that is leaving gets the lanes that take its events. */
  Decision review(Decision decision, Function<Capture, Optional<Redirect>> redirects) {
    if (!(decision.mark() instanceof Mark.Start start)
        || !placements.isLeaving(start.placement().table())) {
      return decision;
    }
    // The move may have begun before a lost history, in which these lanes had early records.
    Tombstone base = NewTablePlacer.namesake(start.placement(), null, start.seqBase(), true);
    // DDL may have given it yet other parents since its move began.
    Optional<Redirect> redirect = redirects.apply(start.capture());
    Capture capture =
        redirect.map(Redirect::atOnce).map(start.capture()::withEvents).orElse(start.capture());
    boolean late = !continuesItsEvents(capture);
    EventsTopic awaited = redirect.map(Redirect::awaited).orElse(null);
    return new Decision(
        start.placement(),
        new Mark.Created(capture, late, false, false, base, start.describedAfter(), awaited),
        0);
  }

  /**
   * Whether the lane that the table is leaving has reported to write its events where the next one
   * will. Only there are its earlier changes or their gap records, and partitions have no order.
   */
  private boolean continuesItsEvents(Capture next) {
    Placement old = requireNonNull(placements.record(next.name())).earlier().getLast();
    EventsTopic former =
        progress.lanes(old).stream()
            .filter(lane -> lane.lane() == 0)
            .findFirst()
            .map(LaneProgress::events)
            .orElse(null);
    return EventsTopic.areSame(former, next.events())
        && (former == null || old.shards().getFirst().equals(next.placement().shards().getFirst()));
  }

  /**
   * Whether new lanes have had more than a watch. The old ones were retired in that transaction.
   */
  private static boolean hasJoined(List<LaneProgress> lanes) {
    return lanes.stream()
        .anyMatch(
            lane -> lane.state() != TableState.PENDING || !Objects.equals(lane.eventsTo(), 0L));
  }

  /** Whether a move awaits a look, which should then come soon. */
  boolean areDue() {
    return !due.isEmpty() || departures.areDue() || isBusy;
  }

  /** The marks that must share a transaction with the first mark of these placements' lanes. */
  List<Mark> retirements(List<Placement> marked) {
    return marked.stream()
        .flatMap(next ->
            Stream.ofNullable(placements.record(next.table()))
                .filter(record -> record.leaving() != null && record.placement().equals(next))
                .filter(_ -> !hasJoined(progress.lanes(next)))
                .map(record -> retire(record.earlier().getLast(), record)))
        .toList();
  }

  /**
   * The marks that the lanes of earlier placements need. It goes by the reports, as a late mark can
   * bring such a lane back.
   */
  List<Decision> finish(Cooldowns cooldowns) {
    List<Decision> decisions = new ArrayList<>();
    Set<TableName> unfinished = new HashSet<>();
    for (List<LaneProgress> lanes : formerLanes()) {
      Placement old = lanes.getFirst().placement();
      TableRecord record = placements.record(old.table());
      unfinished.add(old.table());
      if (record == null || cooldowns.held(old) || departures.holds(old) || isUnmarked(record)) {
        continue;
      }
      if (lanes.stream().allMatch(lane -> lane.state() == TableState.RETIRED)) {
        Tombstone dead = DroppedTableCleaner.withSeqs(Tombstone.of(old, List.of()), lanes);
        decisions.add(new Decision(old, new Mark.Forget(dead), REST_MILLIS));
      } else if (RequiredAction.mustRetire(lanes)) {
        decisions.add(new Decision(old, retire(old, record), REST_MILLIS));
      }
    }
    List<TableRecord> arrived =
        placements.records().stream()
            .filter(record -> record.leaving() != null && !unfinished.contains(record.name()))
            .filter(this::hasLeft)
            .map(TableRecord::arrived)
            .toList();
    // The next look says whether they must move on.
    arrived.forEach(record -> due.add(record.name()));
    placements.offer(arrived);
    isBusy = !decisions.isEmpty();
    return decisions;
  }

  private boolean isUnmarked(TableRecord record) {
    return record.leaving() != null && !hasJoined(progress.lanes(record.placement()));
  }

  /** A shard that has not come as far as the move may have yet to report an old lane. */
  private boolean hasLeft(TableRecord record) {
    List<LaneProgress> lanes = progress.lanes(record.placement());
    Placement old = record.earlier().getLast();
    return hasJoined(lanes)
        && old.shards().stream().allMatch(shard -> progress.pos(shard) >= PendingTable.basis(lanes))
        // A shard that starts blank shows its debts only once a merger has run it.
        && old.shards().stream()
            .flatMap(shard -> progress.shard(shard).stream())
            .noneMatch(ShardProgress::isBlank)
        && progress.lanes(old).isEmpty();
  }

  private Collection<List<LaneProgress>> formerLanes() {
    Map<Placement.Id, List<LaneProgress>> found = new TreeMap<>();
    progress
        .allLanes(shards)
        .filter(lane -> placements.hasLeft(lane.placement()))
        .forEach(
            lane -> found.computeIfAbsent(lane.placement().id(), _ -> new ArrayList<>()).add(lane));
    return found.values();
  }

  private Mark retire(Placement old, TableRecord record) {
    return retirements.get().ofMove(record, old, progress.lanes(old));
  }
}
