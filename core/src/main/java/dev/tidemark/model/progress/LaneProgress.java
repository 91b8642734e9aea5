package dev.tidemark.model.progress;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One lane's committed output.
 *
 * @param relation zero until the table has been started, as is {@code layout}; also zero while a
 *     repair only deletes what was emitted
 * @param settings null until the table has been started
 * @param generation the position of the latest start, or of a later event that ended its copy
 * @param seq of the last record; the first is 1
 * @param firstSeq records below this one add up to nothing, and may have another shape or format
 * @param frozen what a repair subtracts; null outside one
 * @param retry whether a failure ends by itself once the source accepts the table
 * @param waiting whether the copy waits for transactions that were open when it started
 * @param gap the latest stretch of the log that was lost, or in which the table was not followed
 * @param eventsTo changes above this position may have no events; null while every change has one
 * @param map a {@link dev.tidemark.model.chunk.CopyMap}; empty outside a copy or a repair
 * @param scanPercent how much of a scan has been read, while that goes on; else zero
 * @param refusedRelation the one for which it has failed, started or not; else zero
 * @param alteredBy the latest transaction that made or altered its table, or zero. A commit is in
 *     the log before the source's catalog shows it.
 * @param freshSeq as in its records
 * @param disowned whether its table was truncated or renamed, and its rows await their deletes
 * @param parked null unless it is shown as failed because a topic has yet to take some records
 * @param doubted whether a sink may hold keys of records that Kafka has lost, or has been emptied
 *     of keyless rows that the lane still counts
 * @param intake null unless it is one of several lanes and heeds only the changes of its own rows
 * @param deliveredSeq null unless its seq is about to jump. Later records may have been given up.
 * @param ownSeq a release before 0.8.0 has kept the rows of earlier tables below this; or zero
 * @param closed whether its rows have stayed when their table ceased to be captured
 * @param owedRelation that of the rows which it has yet to delete, while {@code relation} is zero
 * @param byPage whether its copy goes by page, so that the journal must have its changes' pages
 * @param recopy why it has ceased to be live, or has begun its first copy anew; else null
 * @param events null unless its table has an events topic, whose records the first lane's {@code
 *     earlySeq} then counts
 */
public record LaneProgress(
    Placement placement,
    int lane,
    TableState state,
    long relation,
    int layout,
    @Nullable Settings settings,
    long generation,
    long seq,
    long earlySeq,
    long firstSeq,
    Digest digest,
    @Nullable Frozen frozen,
    long copiedRows,
    long copiedBytes,
    long estimatedRows,
    boolean paused,
    boolean waiting,
    @Nullable String error,
    boolean retry,
    @Nullable Gap gap,
    @Nullable Long eventsTo,
    String map,
    int scanPercent,
    long refusedRelation,
    long alteredBy,
    long freshSeq,
    boolean disowned,
    @Nullable Parked parked,
    boolean doubted,
    @Nullable Intake intake,
    @Nullable Long deliveredSeq,
    long ownSeq,
    boolean closed,
    long owedRelation,
    boolean byPage,
    @Nullable Recopy recopy,
    @Nullable EventsTopic events) {

  /**
   * Whether its repair is over if the table turns out to have its digest. Only a gap casts no doubt
   * on the topic itself, and a table that is being written to can hardly have it.
   */
  public boolean mayMatchItsTable() {
    return frozen != null
        && recopy == Recopy.GAP
        && !retracting()
        && !frozen.changed()
        && frozen.digest().alterations() == 0;
  }

  /** The relation whose rows it has or owes; zero if that is not known. */
  public long owner() {
    return relation == 0 ? owedRelation : relation;
  }

  /** Where it writes its table's events, as {@link EventsTopic#placement}. */
  public Optional<Placement> eventsPlacement() {
    return Optional.ofNullable(events).filter(_ -> lane == 0).map(own -> own.placement(placement));
  }

  /** The seq up to which consumers are to expect records. */
  public long shownSeq() {
    return deliveredSeq == null ? seq : deliveredSeq;
  }

  public LaneProgress deliveredTo(long lastSeq) {
    return new LaneProgress(
        placement,
        lane,
        state,
        relation,
        layout,
        settings,
        generation,
        seq,
        earlySeq,
        firstSeq,
        digest,
        frozen,
        copiedRows,
        copiedBytes,
        estimatedRows,
        paused,
        waiting,
        error,
        retry,
        gap,
        eventsTo,
        map,
        scanPercent,
        refusedRelation,
        alteredBy,
        freshSeq,
        disowned,
        parked,
        doubted,
        intake,
        lastSeq,
        ownSeq,
        closed,
        owedRelation,
        byPage,
        recopy,
        events);
  }

  /** Whether it has no events until the coordinator starts it, for which it needs no operator. */
  public boolean awaitsStart() {
    return parked != null
        ? parked.awaitsStart()
        : eventsTo != null && (state == TableState.PENDING || state == TableState.RETIRED || retry);
  }

  /** In this state and with this error, and with no word of what came after {@code pos}. */
  public LaneProgress cutOff(long pos, TableState last, String why, boolean doubt) {
    return ended(last, why, gap, eventsTo == null ? pos : eventsTo, doubted || doubt);
  }

  public Placement.Slot slot() {
    return placement.slot(lane);
  }

  /** For a lane of which nothing else is known. */
  public static LaneProgress ofDoubt(Placement table, int lane) {
    return new LaneProgress(
        table,
        lane,
        TableState.PENDING,
        0,
        0,
        null,
        0,
        0,
        0,
        1,
        Digest.EMPTY,
        null,
        0,
        0,
        0,
        false,
        false,
        null,
        false,
        null,
        0L,
        "",
        0,
        0,
        0,
        0,
        true,
        null,
        true,
        null,
        null,
        0,
        false,
        0,
        false,
        null,
        null);
  }

  /** For a lane that has ended. */
  public LaneProgress withGap(Gap lost) {
    return ended(state, error, lost, eventsTo, doubted);
  }

  private LaneProgress ended(
      TableState last,
      @Nullable String why,
      @Nullable Gap lost,
      @Nullable Long lastEventPos,
      boolean doubt) {
    return new LaneProgress(
        placement,
        lane,
        last,
        relation,
        layout,
        settings,
        generation,
        seq,
        earlySeq,
        firstSeq,
        digest,
        null,
        copiedRows,
        copiedBytes,
        estimatedRows,
        paused,
        false,
        why,
        false,
        lost,
        lastEventPos,
        "",
        scanPercent,
        refusedRelation,
        alteredBy,
        freshSeq,
        disowned && last != TableState.RETIRED,
        null,
        doubt,
        null,
        null,
        ownSeq,
        closed || (last == TableState.RETIRED && owesOldKeys()),
        owedRelation,
        byPage,
        recopy,
        events);
  }

  /**
   * As failed, counting only the records that an earlier report has, or none if that is null.
   *
   * @param deliveredPos up to here, those include all its events
   */
  public LaneProgress parkedSince(
      @Nullable LaneProgress before, long deliveredPos, long bytes, String why) {
    return new LaneProgress(
        placement,
        lane,
        TableState.FAILED,
        relation,
        layout,
        settings,
        generation,
        before == null ? 0 : before.seq,
        before == null ? 0 : before.earlySeq,
        before == null ? 1 : before.firstSeq,
        before == null ? Digest.EMPTY : before.digest,
        null,
        copiedRows,
        copiedBytes,
        estimatedRows,
        paused,
        false,
        error == null ? why : why + ". Also: " + error,
        false,
        gap,
        eventsTo == null ? deliveredPos : Math.min(eventsTo, deliveredPos),
        "",
        0,
        refusedRelation,
        alteredBy,
        before == null ? 0 : before.freshSeq,
        // Its deletes may be among the parked records, which a new epoch drops.
        disowned || (before != null && before.owesOldKeys()),
        new Parked(bytes, state, awaitsStart()),
        doubted || (before != null && before.doubted),
        intake,
        before == null ? null : before.deliveredSeq,
        ownSeq,
        closed,
        owedRelation,
        byPage,
        recopy,
        events);
  }

  public boolean asksFor(Ask ask) {
    return failsWith(ask.option);
  }

  /** A parked lane's error begins with what its topic has refused, and ends with its own. */
  public boolean failsWith(String reason) {
    return error != null && error.endsWith(reason);
  }

  /** Whether it is known to have failed for this relation, and not for a namesake. */
  public boolean hasFailedFor(long table) {
    return state == TableState.FAILED && (relation == table || refusedRelation == table);
  }

  /** Whether it has rows from before a lost history, and no mark has said what becomes of them. */
  public boolean inherited() {
    return disowned && layout == 0;
  }

  /**
   * Whether it may have yet to delete keys that only its topic knows, which can lie in any range.
   */
  public boolean owesOldKeys() {
    return inherited() || (disowned && (freshSeq != 0 || parked != null));
  }

  /** Whether the lane is deleting what it has emitted, row by row. */
  public boolean retracting() {
    return state == TableState.REPAIRING && relation == 0;
  }

  public boolean beingRead() {
    return state.hasCopy() && !paused;
  }

  /** Whether consumers may hold rows of it, or may yet get them, if it ends now. */
  public boolean leavesRows() {
    return closed || !digest.holdsNoRows() || owesOldKeys() || parked != null;
  }

  /** The tombstone with this lane counted. What a fresh copy has given up is in no digest. */
  public Tombstone raise(Tombstone table) {
    return raise(table, false);
  }

  /** The same for a last report. A lane that a lost history did not retire owes its rows. */
  public Tombstone raiseAsEnded(Tombstone table) {
    return raise(table, state != TableState.RETIRED);
  }

  private Tombstone raise(Tombstone table, boolean owed) {
    Tombstone raised = table.raised(lane, seq, earlySeq, leavesRows() || freshSeq != 0);
    return leavesRows()
        ? raised.keeping(new Tombstone.Kept(lane, firstSeq, seq, digest, owed))
        : raised;
  }

  /** The name that its debezium records give. */
  public Optional<String> sourceName() {
    return Optional.ofNullable(settings).map(Settings::pipeline);
  }

  /** Whether it has been started, and has not ended since. */
  @JsonIgnore
  public boolean isCaptured() {
    return settings != null && state != TableState.RETIRED;
  }

  /** Whether it has been started in its table's own topic, or owes rows there. */
  public boolean usesItsTopic() {
    return settings != null || inherited();
  }

  public boolean hasRowsInKeyedSinks() {
    return digest.rows() != 0 && settings != null && settings.format().hasKeyedSinks();
  }

  public boolean ignoresDrops() {
    return settings != null && settings.ignoresDrops();
  }

  /**
   * The lane follows this relation in this layout, and these cells say which rows are its own.
   *
   * @param kept the columns of those cells, if the lane keeps them through DDL; else null
   */
  public record Intake(
      long relation,
      int layout,
      RowHasher.Cells cells,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RowHashes kept) {
    /** What it is after DDL, if the lane goes on following. Empty if only the lane can tell. */
    public Optional<Intake> after(Shape now, Placement placement) {
      return Optional.ofNullable(kept)
          .filter(_ -> now.name().equals(placement.table()))
          .filter(_ -> now.parents().equals(placement.parents()))
          .flatMap(own -> own.laneCellsIn(now))
          .map(next -> new Intake(relation, now.layout(), next, kept));
    }
  }

  /**
   * The records from {@code firstSeq} to {@code lastSeq} add up to {@code digest}.
   *
   * @param changed whether an unrepaired row has changed since the repair began
   */
  public record Frozen(
      long lastSeq,
      Digest digest,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean changed) {
    public Frozen(long lastSeq, Digest digest) {
      this(lastSeq, digest, false);
    }
  }

  /** {@code state} is the one that the lane has once these records have been delivered. */
  public record Parked(long bytes, TableState state, boolean awaitsStart) {}

  /**
   * Commits above {@code from} and up to {@code to} were never captured one by one.
   *
   * @param earlier these cover the gaps before it, the oldest first
   */
  public record Gap(
      long from,
      long to,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Gap> earlier) {

    public Gap(long from, long to) {
      this(from, to, List.of());
    }

    /** The earlier ones, and then this one by itself. */
    public Stream<Gap> stretches() {
      return Stream.concat(earlier.stream(), Stream.of(new Gap(from, to)));
    }

    public Gap endingAt(long pos) {
      return new Gap(from, pos, earlier);
    }

    public boolean covers(Gap other) {
      return from <= other.from && other.to <= to;
    }
  }
}
