package dev.tidemark.model.mark;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message to mergers. Any mark may be written twice or late by a node that was taken for dead, so
 * each says what it was based on, and a merger ignores one that has been overtaken.
 *
 * <p>A table's generation is the position at which its current copy began.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "mark")
public sealed interface Mark {
  int VERSION = 2;

  /**
   * Moves every table's position on, and tells mergers which commits are no longer doubtful.
   *
   * @param token taken on the same session, just before this mark was written
   * @param since what {@code Session.mark} returned for this session's previous mark, or zero. This
   *     mark's transaction id is a barrier for all commits below that position.
   * @param fingerprints taken after the token; before it by releases before 0.8.0
   * @param absent what a roll call found after the token was taken; null if there was none. The
   *     roll calls of earlier releases miss tables, and under their other name they count as none.
   */
  record Heartbeat(
      Token token,
      long since,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Fingerprint> fingerprints,
      @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("unstarted")
          @Nullable List<String> absent)
      implements Mark {

    public Heartbeat(Token token, long since) {
      this(token, since, List.of(), null);
    }
  }

  /**
   * The source could not send the rows and truncates of a transaction above this position, and up
   * to here. All DDL is there. A tail puts this in their place.
   *
   * @param except the relations that lack nothing, in rising order
   */
  record Unsent(
      long above,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Long> except)
      implements Mark {

    public boolean concerns(long relation) {
      return Collections.binarySearch(except, relation) < 0;
    }
  }

  /**
   * The source has passed over whole transactions above this position, with their DDL. Later
   * changes come, but a table may have ceased to be logged. A tail puts this in the next commit.
   *
   * @param ended the names that their relations may have lost there
   */
  record Undecoded(long above, List<Name> ended) implements Mark {
    /** A name that this relation has had. */
    public record Name(long relation, TableName table) {}
  }

  /** Pauses or resumes the copying of every table, future ones included. */
  record PauseAll(boolean paused) implements Mark {}

  /** A mark for the lanes of one table. Those of a retraction name only their own lane's shard. */
  sealed interface ForTable extends Mark {
    Placement placement();
  }

  /**
   * A table has taken this name, and the log has each of its changes from here on. They go to
   * {@code early} until it is started. The relay puts this in the journal, in place of the source's
   * own word of it.
   *
   * @param late whether it may have had changes under this name that the log lacks
   * @param renamed whether it comes from another name. With neither, it has never had a row.
   * @param afterALoss whether the name had a table when a history was lost, or its events are
   *     leaving another shard. A lane that has heard of no table then announces a gap from 0.
   * @param namesake what is left of an earlier table of this name
   * @param describedAfter as in a {@link Start}, if the coordinator wrote it for a table that moves
   * @param awaited its parents' events topic, if that is for the lanes of a later move
   */
  record Created(
      Capture capture,
      boolean late,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean renamed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean afterALoss,
      @Nullable Tombstone namesake,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long describedAfter,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventsTopic awaited)
      implements ForTable {
    /** One that awaits no events topic. */
    public Created(
        Capture capture,
        boolean late,
        boolean renamed,
        boolean afterALoss,
        @Nullable Tombstone namesake,
        long describedAfter) {
      this(capture, late, renamed, afterALoss, namesake, describedAfter, null);
    }

    public Created(
        Capture capture,
        boolean late,
        boolean renamed,
        boolean afterALoss,
        @Nullable Tombstone namesake) {
      this(capture, late, renamed, afterALoss, namesake, 0);
    }

    @Override
    public Placement placement() {
      return capture.placement();
    }
  }

  /**
   * As {@link Created}, for a table that cannot be followed yet. Its lane has an open gap.
   *
   * @param awaitsGrant whether it lacks a grant and has had no row, so that it may yet miss nothing
   */
  record Blocked(
      Placement placement,
      long relation,
      String reason,
      boolean afterALoss,
      @Nullable Tombstone namesake,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsGrant)
      implements ForTable {}

  /**
   * This transaction has described the relation under a name at which the relay has not seen it
   * arrive. A lane that has heard that description learns nothing from it.
   *
   * @param moving as in {@link Revive}
   */
  record Named(Placement placement, long relation, @Nullable Tombstone namesake, boolean moving)
      implements ForTable {}

  /**
   * A list has shown this leaf under its parents, and the log would show a detach since.
   *
   * @param attachment null if another table in its topic may have keys in its range
   */
  record Attached(Placement placement, long relation, @Nullable Attachment attachment)
      implements ForTable {}

  /**
   * A start will follow. It is void if the log shows DDL on this relation, or a gap, before it.
   *
   * @param listedAfter a token from before the list that had the relation under this name
   */
  record Watch(
      Placement placement,
      long relation,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Token listedAfter)
      implements ForTable {
    public Watch(Placement placement, long relation) {
      this(placement, relation, null);
    }
  }

  /**
   * Begins a generation: a copy, or a repair if rows have been emitted.
   *
   * @param epoch the source's, as the writer knew it. A restored log may hold starts of earlier
   *     ones.
   * @param basis the highest generation that the writer saw in any lane; zero for a new table
   * @param written whether the writer saw rows in any lane. After a gap, lanes may not agree.
   * @param estimatedBytes for planning only, as is {@code estimatedRows}
   * @param describedAfter the relation had this name, and was being logged, at some time after this
   *     position. Zero if the mark holds without a {@link Watch}.
   * @param late whether the pipeline was running without this table
   * @param replacesDropped whether the relation that the lanes last had is gone
   * @param seqBase a lane that knows no table yet jumps there, and is copied afresh
   * @param onlyEvents whether it only gives the table the capture's events topic, and ends no
   *     generation
   */
  record Start(
      Capture capture,
      int epoch,
      long basis,
      boolean written,
      long estimatedBytes,
      long estimatedRows,
      long describedAfter,
      boolean late,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean replacesDropped,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long seqBase,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean onlyEvents)
      implements ForTable {
    /** One that begins a generation. */
    public Start(
        Capture capture,
        int epoch,
        long basis,
        boolean written,
        long estimatedBytes,
        long estimatedRows,
        long describedAfter,
        boolean late,
        boolean replacesDropped,
        long seqBase) {
      this(
          capture,
          epoch,
          basis,
          written,
          estimatedBytes,
          estimatedRows,
          describedAfter,
          late,
          replacesDropped,
          seqBase,
          false);
    }

    public Start confirmed(long pos, boolean isLate) {
      return new Start(
          capture,
          epoch,
          basis,
          written,
          estimatedBytes,
          estimatedRows,
          pos,
          isLate,
          replacesDropped,
          seqBase,
          onlyEvents);
    }

    public long relation() {
      return capture.shape().relation();
    }

    @Override
    public Placement placement() {
      return capture.placement();
    }
  }

  /**
   * The table cannot be captured. With {@code retry}, the coordinator keeps asking the source.
   *
   * @param relation the one that had the name; zero if the writer does not say
   */
  record Refuse(
      Placement placement,
      long basis,
      String reason,
      boolean retry,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long relation)
      implements ForTable {
    public Refuse(Placement placement, long basis, String reason, boolean retry) {
      this(placement, basis, reason, retry, 0);
    }
  }

  /**
   * The table is no longer captured.
   *
   * @param listedAfter a token from before the list that lacked the table; null if it was listed
   */
  record Retire(
      Placement placement,
      long basis,
      boolean written,
      Cause cause,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Token listedAfter)
      implements ForTable {

    /** What has become of the table, from which a lane decides what becomes of its rows. */
    public enum Cause {
      /** The config leaves it out. Its rows stay, though a later mark may take them back. */
      EXCLUDED,
      /** The config has given its topic up, or a release before 0.8.0 was to keep its rows. */
      KEPT,
      /** It was dropped or detached. */
      GONE,
      /** It is copied again under another name, or into another topic. */
      RECOPY,
      /** It is copied again into other lanes of the same topic. */
      REJOIN;

      public boolean takesRows() {
        return this != EXCLUDED && this != KEPT;
      }
    }

    public Retire(Placement placement, long basis, boolean written, Cause cause) {
      this(placement, basis, written, cause, null);
    }

    /** For a placement that its table has left. That never comes back, so nothing overtakes it. */
    public static Retire ofMove(Placement old, boolean written, Cause cause) {
      return new Retire(old, Long.MAX_VALUE, written, cause);
    }

    /** A release before 0.8.0 gave no cause, and said only whether the rows go. */
    @JsonCreator
    static Retire read(
        @JsonProperty("placement") Placement placement,
        @JsonProperty("basis") long basis,
        @JsonProperty("written") boolean written,
        @JsonProperty("cause") @Nullable Cause cause,
        @JsonProperty("listedAfter") @Nullable Token listedAfter,
        @JsonProperty("dropped") boolean dropped) {
      Cause stays = basis != Long.MAX_VALUE && listedAfter == null ? Cause.EXCLUDED : Cause.KEPT;
      return new Retire(
          placement,
          basis,
          written,
          requireNonNullElse(cause, dropped ? Cause.GONE : stays),
          listedAfter);
    }

    public boolean moves() {
      return basis == Long.MAX_VALUE;
    }
  }

  /**
   * The catalog has this tombstone, so a retired lane that has gone no further need not be kept.
   */
  record Forget(Tombstone tombstone) implements ForTable {
    @Override
    public Placement placement() {
      return tombstone.placement();
    }
  }

  /**
   * A table has taken the name of one that may have been forgotten, and goes on from its seqs.
   *
   * @param moving whether the lanes of its former placement still take its changes
   */
  record Revive(Tombstone tombstone, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean moving)
      implements ForTable {
    public Revive(Tombstone tombstone) {
      this(tombstone, false);
    }

    @Override
    public Placement placement() {
      return tombstone.placement();
    }
  }

  /** An operator wants the table read again. Also clears a failure. */
  record Resnapshot(Placement placement) implements ForTable {}

  /**
   * As {@link Resnapshot}, but every row is emitted again, whatever the topic holds.
   *
   * @param seqBase a lane whose seq is below this jumps there. A damaged lane heeds no other.
   * @param emptied whether the operator has confirmed that the sinks hold none of its rows
   * @param failedAt by lane, the generation at which the writer saw it failed, or else zero; empty
   *     if it does not say. A base from before a lane's damage may have been used since.
   * @param parkedPos if not null, its parked records are given up, and so its events above this
   * @param delivered if so, how each lane was last reported. Any may have parked records since.
   */
  record FreshCopy(
      Placement placement,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long seqBase,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean emptied,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Long> failedAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long parkedPos,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Tombstone.Kept> delivered,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean former)
      implements ForTable {
    public FreshCopy(
        Placement placement,
        long seqBase,
        boolean emptied,
        List<Long> failedAt,
        @Nullable Long parkedPos) {
      this(placement, seqBase, emptied, failedAt, parkedPos, List.of(), false);
    }

    /** For lanes that their table is leaving, whose seqs must stay below the next placement's. */
    public FreshCopy ofFormerLanes() {
      return new FreshCopy(placement, seqBase, emptied, failedAt, parkedPos, delivered, true);
    }
  }

  /** Pauses or resumes the copying of one table. Every shard gets it, as the table may move. */
  record Pause(Placement placement, boolean paused) implements Mark {}

  /**
   * A reader found that the table does not have this shape.
   *
   * @param lacksOnlyLabels whether an enum has more labels, which makes no event wrong
   */
  record Stale(
      Placement placement,
      long generation,
      Shape shape,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lacksOnlyLabels)
      implements ForTable {}

  /** A reader found that the table no longer has the pages by which it is being copied. */
  record Rewritten(Placement placement, long generation) implements ForTable {}

  /** A reader found that the retained output is not what was emitted, so it cannot be repaired. */
  record OutputLost(Placement placement, long generation) implements ForTable {}

  /**
   * Stands for the marks of earlier releases that ask for nothing any more. A backlog may hold
   * them.
   */
  @JsonSubTypes(
      @JsonSubTypes.Type(
          value = Obsolete.class,
          names = {"Restate", "KeysChecked", "Reclaim"}))
  record Obsolete() implements Mark {}

  /** Bounds that cut the table into regions, which can be read side by side. */
  record Regions(Placement placement, long generation, List<List<String>> bounds)
      implements ForTable {}

  /** Opens the window of a read inside {@code range}. Written before the read's token is taken. */
  record Low(Placement placement, long generation, long read, Range range) implements ForTable {}

  /**
   * Offers a chunk. Written once the rows are staged durably, and on the session that took the
   * token unless the token is in the log already.
   *
   * @param staged one entry per lane
   * @param repair whether the rows emitted before this generation have been subtracted
   * @param closes whether this is the read's last chunk
   * @param partCopies zero, or the size of a part: the mark then covers nothing, and asks only for
   *     this many copies of each row of its {@code chunk} that has more. Others may be staged too.
   */
  record High(
      Placement placement,
      long generation,
      long read,
      Token token,
      Chunk chunk,
      List<Staged> staged,
      boolean repair,
      boolean closes,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long partCopies)
      implements ForTable {
    public High(
        Placement placement,
        long generation,
        long read,
        Token token,
        Chunk chunk,
        List<Staged> staged,
        boolean repair,
        boolean closes) {
      this(placement, generation, read, token, chunk, staged, repair, closes, 0);
    }

    /** Any number of these may come before this mark, each for some of its chunk's hashes. */
    public High part(long fromHash, long toHash, long copies) {
      Chunk some = new Chunk(chunk.range(), fromHash, toHash);
      return new High(placement, generation, read, token, some, staged, repair, false, copies);
    }

    /** What each of this shard's lanes gets, in order. */
    public List<Staged> stagedFor(int shard) {
      return placement.lanesIn(shard).stream().map(staged::get).toList();
    }
  }

  /**
   * Adds pieces to what is known of a scan, which is kept for planners while its window is open.
   * Written on the session that read them, and the first on the one that took the token. So no
   * crash or failover can undo a commit that they saw, and leave the mark.
   */
  record Stored(Placement placement, StoredScan scan) implements ForTable {}

  /**
   * The whole table has been read into sorted runs that no merger reads. Written on a session that
   * held the token's snapshot, unless the token is in the log already. It is kept, for planners,
   * while the window is open.
   *
   * @param stretches the number of equal parts of the hash axis by which the runs can be fetched
   * @param byKey whether its pieces saw any number of commits beyond the token, so that the rows
   *     whose keys those changed must be taken from the log. The chunks of such a repair have
   *     {@link dev.tidemark.model.row.PairedCount}s.
   */
  record Scanned(
      Placement placement,
      long generation,
      long read,
      Token token,
      int stretches,
      List<RunAddress> runs,
      boolean repair,
      boolean byKey)
      implements ForTable {}

  /**
   * A scan under many snapshots has found just the rows that were emitted before this generation.
   * That covers a lane, unless it has had a change meanwhile.
   *
   * @param token as in the {@link StoredScan}
   */
  record Unchanged(Placement placement, long generation, long read, Token token)
      implements ForTable {}

  /**
   * Opens a window that begins where the open window of {@code scan} does, for a read that takes
   * its rows and token from that scan. Staging is then held back only while such a read lasts.
   */
  record Fold(Placement placement, long read, long scan) implements ForTable {}

  /** Closes the window of a read that will not finish. */
  record GiveUp(Placement placement, long read) implements ForTable {}

  default byte[] encode() {
    return Envelope.sealJson(VERSION, this);
  }

  static Mark decode(Slice bytes) {
    return Envelope.openJson("a mark", VERSION, bytes, Mark.class);
  }
}
