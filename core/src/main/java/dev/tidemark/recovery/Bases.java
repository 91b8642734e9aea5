package dev.tidemark.recovery;

import static java.util.Objects.requireNonNull;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Numbers above any that were used before a loss. They go by the clock, as that holds even if every
 * record of the earlier ones is gone.
 */
public final class Bases {
  /** Faster than any lane emits, and slow enough to stay below 2^53 until the 2090s. */
  private static final long SEQS_PER_MILLI = 4000;

  /** More than a lane sends between two commits. */
  static final long TAIL_SEQS = 250 * SEQS_PER_MILLI;

  /** Longer than the clock stays near a stored seq, where a base adds only a part of the time. */
  private static final long NEAR_MILLIS = 2000;

  private static final long ORIGIN_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  private Bases() {}

  /**
   * Chooses a base for seq, and has the source keep it. So the next one clears it even if Kafka has
   * been restored meanwhile, and the next clock is behind this one.
   *
   * @param note as {@code Session#noteSeqBase}
   */
  public static long choose(
      LongUnaryOperator note, Collection<LaneProgress> lanes, long lastBase, long wallMillis) {
    long base = seq(lanes, Math.max(lastBase, note.applyAsLong(0)), wallMillis);
    var _ = note.applyAsLong(base);
    return base;
  }

  /**
   * The last base may have gone by a faster clock. Then the time is added to what is stored, which
   * clears any uncommitted records and still gives each try its own base.
   */
  static long seq(Collection<LaneProgress> lanes, long lastBase, long wallMillis) {
    long stored =
        lanes.stream()
            .mapToLong(lane -> Math.max(lane.seq(), lane.earlySeq()))
            .reduce(lastBase, Math::max);
    long millis = Math.max(0, wallMillis - ORIGIN_MILLIS);
    long byTime = millis * SEQS_PER_MILLI;
    return stored > byTime + 4 * TAIL_SEQS
        ? stored + TAIL_SEQS + millis
        : Math.max(byTime, stored + TAIL_SEQS + millis % NEAR_MILLIS);
  }

  /**
   * The mark for a fresh copy of a table with these lanes, some of which may be damaged or parked.
   *
   * @param reportedPos how far all its shards had reported before the lanes were read. Any lane may
   *     have parked records above that by the time that it meets the mark.
   */
  public static Mark.FreshCopy freshCopy(
      Placement table, long reportedPos, List<LaneProgress> lanes, long seqBase, boolean emptied) {
    List<Long> failedAt = new ArrayList<>(Collections.nCopies(table.lanes(), 0L));
    lanes.stream()
        .filter(lane -> lane.state() == TableState.FAILED)
        .forEach(lane -> failedAt.set(lane.lane(), lane.generation()));
    Optional<Long> parkedPos =
        lanes.stream()
            .filter(lane -> lane.parked() != null)
            .map(lane -> Math.min(reportedPos, requireNonNull(lane.eventsTo())))
            .min(Long::compare);
    List<Tombstone.Kept> delivered =
        lanes.stream()
            .filter(_ -> parkedPos.isPresent())
            .map(
                lane -> new Tombstone.Kept(lane.lane(), lane.firstSeq(), lane.seq(), lane.digest()))
            .toList();
    return new Mark.FreshCopy(
        table, seqBase, emptied, failedAt, parkedPos.orElse(null), delivered, false);
  }

  /**
   * The mark, for a table whose topic has gone while no node runs. Its next merger finds that loss
   * before it meets the mark, so the base cannot have been used.
   */
  public static Mark.FreshCopy aheadOfALoss(Mark.FreshCopy fresh, long seqBase) {
    List<Long> always = Collections.nCopies(fresh.placement().lanes(), Long.MAX_VALUE);
    return new Mark.FreshCopy(
        fresh.placement(),
        seqBase,
        fresh.emptied(),
        always,
        fresh.parkedPos(),
        fresh.delivered(),
        false);
  }

  /**
   * Puts the jumps of these marks on record, so that a later move counts from above them. A mark
   * whose table has begun to move by then is returned as one for former lanes.
   */
  public static List<Mark> belowAnyMove(List<Mark> marks, Catalog catalog) {
    Map<Placement.Id, Long> jumps = new HashMap<>();
    for (Mark mark : marks) {
      if (mark instanceof Mark.FreshCopy fresh) {
        jumps.put(fresh.placement().id(), fresh.seqBase());
      }
    }
    Map<TableName, TableRecord> records =
        catalog.update(
            jumps.keySet().stream().map(Placement.Id::table).distinct().sorted().toList(),
            (_, last) ->
                last == null
                    ? null
                    : last.jumpingTo(jumps.getOrDefault(last.placement().id(), 0L)));
    Predicate<Placement> isFormer =
        table ->
            Optional.ofNullable(records.get(table.table()))
                .filter(now -> now.placement().version() > table.version())
                .isPresent();
    return marks.stream()
        .map(mark ->
            mark instanceof Mark.FreshCopy fresh && isFormer.test(fresh.placement())
                ? fresh.ofFormerLanes()
                : mark)
        .toList();
  }

  static int epoch(int highestFound, long wallMillis) {
    long minutes = TimeUnit.MILLISECONDS.toMinutes(wallMillis - ORIGIN_MILLIS);
    return Math.toIntExact(Math.max(highestFound + 1L, minutes));
  }
}
