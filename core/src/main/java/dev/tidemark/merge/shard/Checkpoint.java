package dev.tidemark.merge.shard;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A merger's saved state.
 *
 * @param windowsFrom where the changes that its windows need begin
 */
record Checkpoint(JournalPosition windowsFrom, JournalPosition at, MergerState merger) {
  static final Checkpoint FIRST =
      new Checkpoint(JournalPosition.START, JournalPosition.START, MergerState.EMPTY);

  /**
   * Version 1 is read alike. Its release knew no commit inside a transaction and no spare
   * transactional id, so it must refuse a shard that has had either. Version 3 knew no archived
   * windows, and would refill them in part.
   */
  private static final int VERSION = 4;

  /** From this version on a checkpoint is compressed, as it names every column of every table. */
  private static final int FIRST_COMPRESSED = 3;

  private static final int FIRST_PAIRED = 3;

  /**
   * Stands in for a lost one. It goes on from as far as output has gone, or the journal if that is
   * further, so the truncates come at a position that no record has had.
   */
  static Checkpoint salvaged(ShardProgress report, ShardLog log) {
    Map<String, LaneProgress> started =
        report.lanes().stream()
            .filter(lane -> lane.settings() != null)
            .collect(toMap(lane -> lane.placement().table().toString(), lane -> lane));
    // Not every commit has a report. Records that the last one counts are passed over, as they may
    // be from before a restore of the source.
    Predicate<ShardLog.LastRecord> isCounted =
        record -> {
          LaneProgress lane = started.get(record.table());
          return lane != null && record.seq() <= (record.early() ? lane.earlySeq() : lane.seq());
        };
    List<ShardLog.LastRecord> records =
        log.lastRecords(started.values().stream().map(LaneProgress::placement).toList(), isCounted);
    List<ShardLog.LastRecord> unreported =
        records.stream()
            .filter(record -> started.containsKey(record.table()) && !isCounted.test(record))
            .toList();
    // A table that no report names may have jumped under a clock that was fast.
    long seqFloor =
        LongStream.concat(
                records.stream().mapToLong(ShardLog.LastRecord::seq),
                report.lanes().stream().mapToLong(LaneProgress::seq))
            .reduce(0, Math::max);
    Optional<Batch.Lineage> later = laterHistory(report, log);
    int epoch = later.map(Batch.Lineage::epoch).orElse(report.epoch());
    long pos =
        later
            .map(Batch.Lineage::openedPos)
            .orElse(
                unreported.stream()
                    .mapToLong(ShardLog.LastRecord::pos)
                    .reduce(report.pos(), Math::max));
    JournalPosition at =
        journalEnd(log, new JournalPosition(-1, epoch, Sequencer.UNKNOWN_BOOT, Cursor.after(pos)));
    ShardProgress last =
        counting(report, epoch, later.isPresent() ? pos : report.pos(), unreported);
    long soundPos = later.isPresent() ? 0 : Forks.soundPos(report, log);
    return new Checkpoint(at, at, MergerState.salvaged(last, soundPos, seqFloor, log.lastShapes()));
  }

  /**
   * The journal's latest history, if no report has named it. Output may have gone as far in it as
   * the source's log had when a relay began, so neither its start nor the start marks that the
   * journal still has may be obeyed again.
   */
  private static Optional<Batch.Lineage> laterHistory(ShardProgress report, ShardLog log) {
    List<Batch.Lineage> latest = new ArrayList<>();
    log.scanJournal(bytes ->
        BatchParser.parseIfIntact(bytes)
            .map(Batch::lineage)
            .filter(lineage -> latest.stream().allMatch(known -> known.epoch() <= lineage.epoch()))
            .ifPresent(lineage -> {
              latest.clear();
              latest.add(lineage);
            }));
    return latest.stream()
        .filter(lineage ->
            lineage.epoch() > report.epoch()
                && !Epochs.shareHistory(lineage.epoch(), report.epoch()))
        .findFirst();
  }

  /** The furthest place in the journal of the same history, or this one if none is further. */
  static JournalPosition journalEnd(ShardLog log, JournalPosition known) {
    JournalPosition[] at = {known};
    // The last batch need not be the furthest, as a relay that was replaced may write late.
    log.scanJournal(batch ->
        BatchParser.parseIfIntact(batch)
            .map(Checkpoint::endOf)
            .filter(end ->
                Epochs.shareHistory(end.epoch(), known.epoch())
                    && end.cursor().compareTo(at[0].cursor()) >= 0)
            .ifPresent(
                end -> at[0] = new JournalPosition(-1, known.epoch(), end.boot(), end.cursor())));
    return at[0];
  }

  /** Those records may begin with a jump, which the next one must clear. */
  private static ShardProgress counting(
      ShardProgress last, int epoch, long pos, List<ShardLog.LastRecord> unreported) {
    Map<String, Long> seqs =
        unreported.stream()
            .filter(record -> !record.early())
            .collect(toMap(ShardLog.LastRecord::table, ShardLog.LastRecord::seq, Math::max));
    List<LaneProgress> lanes =
        last.lanes().stream()
            .map(lane ->
                lane.withSeq(seqs.getOrDefault(lane.placement().table().toString(), lane.seq())))
            .toList();
    return new ShardProgress(
        last.shard(),
        epoch,
        last.unnamedEpoch(),
        pos,
        last.commitMicros(),
        last.changes(),
        last.full(),
        lanes,
        last.paused(),
        last.rollCall());
  }

  private static JournalPosition endOf(Batch batch) {
    Batch.Lineage lineage = batch.lineage();
    Cursor end = Cursor.after(Math.max(batch.to().pos(), lineage.headPos()));
    return new JournalPosition(-1, lineage.epoch(), lineage.boot(), end);
  }

  byte[] encode() {
    return Envelope.sealCompressedJson(VERSION, this);
  }

  static Checkpoint decode(Slice bytes) {
    return Envelope.version(bytes) < FIRST_COMPRESSED
        ? Envelope.openJson("a checkpoint", VERSION, bytes, Checkpoint.class)
        : Envelope.openCompressedJson("a checkpoint", VERSION, bytes, Checkpoint.class);
  }

  /**
   * How far committed output has come, and how many seqs that took.
   *
   * @param stateIsBehind whether a lane may have ceased to emit events since the state was saved,
   *     as a commit inside a transaction cannot save it
   * @param isFurthest whether it is known that no earlier owner's records, even aborted ones, go
   *     beyond it
   * @param restoreJumps the seqs to which restores have moved lanes since the state was saved
   */
  record Place(
      JournalPosition at,
      long emitted,
      boolean stateIsBehind,
      boolean isFurthest,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Long> restoreJumps) {
    Place(JournalPosition at, long emitted) {
      this(at, emitted, false, false, List.of());
    }

    byte[] encode() {
      return Envelope.sealJson(VERSION, this);
    }

    /** Whether the release that wrote this place emitted a key's new row as one update. */
    static boolean pairedRepairs(Slice bytes) {
      return Envelope.version(bytes) >= FIRST_PAIRED;
    }

    static Place decode(Slice bytes) {
      return Envelope.openJson("a commit's place", VERSION, bytes, Place.class);
    }
  }
}
