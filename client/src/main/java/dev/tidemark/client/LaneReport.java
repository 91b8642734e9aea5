package dev.tidemark.client;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What the reports have said of one lane.
 *
 * @param baseSeq what its seqs count from
 * @param sincePos the position of the first report with these seqs
 * @param stateSincePos the position of the first report since which it has had this state without a
 *     break
 * @param settledSeq its seq at the first report of this epoch. Records up to there can be from
 *     before a restore, so their positions say nothing.
 * @param gapPos zero if there has been no gap
 * @param rowsAreRetired whether all its records are of tables that are no longer captured
 * @param started whether its present table has had a start, without which it writes no row
 * @param parked whether it has records that wait for their topic. It then counts none since.
 * @param eventsTo changes above this position may have no events, and no gap covers them yet
 */
record LaneReport(
    LaneId id,
    TopicPartition partition,
    List<Integer> shards,
    TablePosition.State state,
    long generation,
    long baseSeq,
    long seq,
    long earlySeq,
    long firstSeq,
    long sincePos,
    long stateSincePos,
    long settledSeq,
    long settledEarlySeq,
    long gapPos,
    boolean readable,
    boolean rowsAreRetired,
    boolean started,
    boolean parked,
    long eventsTo,
    Optional<String> error) {
  private static final long EVERY_EVENT = Long.MAX_VALUE;

  /** {@code earlier} is the lane's last report in this epoch. */
  static LaneReport of(
      LaneId id, Json lane, long pos, boolean opensEpoch, @Nullable LaneReport earlier) {
    // A table with only an events topic has no rows here, as if it were not captured.
    TablePosition.State state =
        lane.text("state").equals("streaming")
            ? TablePosition.State.RETIRED
            : lane.label("state", TablePosition.State.class);
    long generation = lane.number("generation");
    // The report of a lane that has written nothing may give numbers below its base.
    long base = lane.has("base_seq") ? lane.number("base_seq") : 0;
    long seq = Math.max(base, lane.number("seq"));
    long earlySeq = Math.max(base, lane.number("early_seq"));
    return new LaneReport(
        id,
        new TopicPartition(lane.text("topic"), (int) lane.number("partition")),
        lane.list("shards", Long.class).stream().map(Long::intValue).toList(),
        state,
        generation,
        base,
        seq,
        earlySeq,
        Math.max(base + 1, lane.number("first_seq")),
        earlier != null && earlier.seq == seq && earlier.earlySeq == earlySeq
            ? earlier.sincePos
            : pos,
        earlier != null && earlier.generation == generation && earlier.state == state
            ? earlier.stateSincePos
            : pos,
        earlier != null ? earlier.settledSeq : opensEpoch ? seq : 0,
        earlier != null ? earlier.settledEarlySeq : opensEpoch ? earlySeq : 0,
        lane.has("gap") ? lane.object("gap").number("to") : 0,
        state == TablePosition.State.RETIRED || isReadable(lane),
        state == TablePosition.State.RETIRED,
        lane.has("format"),
        lane.has("parked"),
        eventsTo(lane, pos, lane.has("format") || Math.max(seq, earlySeq) > base),
        lane.has("error") ? Optional.of(lane.text("error")) : Optional.empty());
  }

  /**
   * No event is owed before a capture begins. A position above the report's is a former epoch's.
   */
  private static long eventsTo(Json lane, long pos, boolean hasBegun) {
    if (!lane.has("events_to") || lane.has("parked")) {
      return EVERY_EVENT;
    }
    long to = lane.number("events_to");
    return to == 0 && !hasBegun ? EVERY_EVENT : to > pos ? 0 : to;
  }

  /**
   * The later of this and a dropped table's last report. A lane that was forgotten is in no epoch's
   * first report, so only its last one tells which of its records are of a former history. A
   * namesake's reports know neither the gaps of the dropped table nor the rows that it has left,
   * which stand until the namesake starts.
   */
  LaneReport with(LaneReport ended) {
    LaneReport later = seq >= ended.seq && earlySeq >= ended.earlySeq ? this : ended;
    boolean sameRows = seq == ended.seq && later.isIdle();
    LaneReport counting = !sameRows ? later : countsRowsBetterThan(ended) ? this : ended;
    return new LaneReport(
        id,
        later.partition,
        later.shards,
        parked ? state : later.state,
        later.generation,
        baseSeq,
        later.seq,
        later.earlySeq,
        counting.firstSeq,
        later.sincePos,
        later.stateSincePos,
        Math.min(later.seq, Math.max(settledSeq, ended.settledSeq)),
        Math.min(later.earlySeq, Math.max(settledEarlySeq, ended.settledEarlySeq)),
        Math.max(gapPos, ended.gapPos),
        later.readable,
        later.rowsAreRetired || sameRows,
        later.started,
        parked,
        eventsTo,
        sameRows ? later.error.or(this::error).or(ended::error) : later.error);
  }

  /** For a last report, after which only its shard's gaps can take events from the name. */
  LaneReport withGap(long pos) {
    return new LaneReport(
        id,
        partition,
        shards,
        state,
        generation,
        baseSeq,
        seq,
        earlySeq,
        firstSeq,
        sincePos,
        stateSincePos,
        settledSeq,
        settledEarlySeq,
        pos,
        readable,
        rowsAreRetired,
        started,
        parked,
        EVERY_EVENT,
        error);
  }

  /** A lane that a new epoch has cut off is idle, with counts that may lack its last records. */
  boolean mayBeCutOff() {
    return isIdle() && (!isRetired() || error.isPresent());
  }

  /** Whether a gap that has no end yet reaches this position. */
  boolean lacksEventsAt(long pos) {
    return eventsTo < pos && !isRetired() && !isUndecidedAt(pos);
  }

  /** Whether it is yet to be said if it has a gap here, or has only lost its table to a drop. */
  boolean isUndecidedAt(long pos) {
    return eventsTo < pos
        && !isRetired()
        && state != TablePosition.State.FAILED
        && gapPos <= eventsTo;
  }

  boolean isIdle() {
    return isRetired()
        || state == TablePosition.State.FAILED
        || state == TablePosition.State.PENDING;
  }

  /** A table that has not started claims none of its lane's records, or else all of them. */
  private boolean countsRowsBetterThan(LaneReport other) {
    return firstSeq <= seq && (other.firstSeq > seq || firstSeq >= other.firstSeq);
  }

  /** Takes a lane's report or its schema. */
  static boolean isReadable(Json lane) {
    return !lane.has("format") || !lane.text("format").equals("debezium");
  }

  boolean isRetired() {
    return state == TablePosition.State.RETIRED;
  }

  /** The report may lie beyond the position, where the lane may still have been in any state. */
  TablePosition.State stateAt(long pos) {
    return isRetired() && stateSincePos > pos ? TablePosition.State.PENDING : state;
  }

  boolean isLiveAt(long pos) {
    return state == TablePosition.State.LIVE && stateSincePos <= pos;
  }
}
