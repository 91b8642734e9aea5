package dev.tidemark;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.History;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.MarkKey;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.source.gate.GateHistories;
import dev.tidemark.source.gate.Gates;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Values for tests, with defaults for the fields that few tests care about. */
public final class Fixtures {
  private Fixtures() {}

  public static Fingerprint fingerprint(
      long relation,
      long file,
      long overflowFile,
      List<Fingerprint.Field> fields,
      List<Long> facts) {
    return new Fingerprint(relation, file, overflowFile, fields, facts, List.of(), 0);
  }

  /** For a topic that keeps every record, and is emptied when its table is dropped. */
  public static Settings settings(
      Format format,
      boolean stopOnSchemaChange,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings) {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        false,
        false,
        null,
        false,
        false,
        false,
        false);
  }

  /** With no name for debezium records. */
  public static Settings settings(
      Format format,
      boolean stopOnSchemaChange,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings,
      boolean compact,
      boolean ignoresDrops) {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        ignoresDrops,
        null,
        false,
        false,
        false,
        false);
  }

  public static LaneProgress lane(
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
      LaneProgress.@Nullable Frozen frozen,
      long copiedRows,
      long copiedBytes,
      long estimatedRows,
      boolean paused,
      boolean waiting,
      @Nullable String error,
      boolean retry,
      LaneProgress.@Nullable Gap gap,
      @Nullable Long eventsTo,
      String map,
      int scanPercent,
      long refusedRelation,
      long alteredBy,
      long freshSeq) {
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
        false,
        null,
        false,
        null,
        null,
        0,
        false,
        0,
        false,
        null,
        null);
  }

  /** The same report, with this cause for its copy. */
  public static LaneProgress because(LaneProgress lane, @Nullable Recopy cause) {
    try {
      List<Object> values = new ArrayList<>();
      for (RecordComponent part : LaneProgress.class.getRecordComponents()) {
        values.add(part.getType() == Recopy.class ? cause : part.getAccessor().invoke(lane));
      }
      return (LaneProgress) LaneProgress.class.getConstructors()[0].newInstance(values.toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a report is a record", e);
    }
  }

  public static Mark.Start withSeqBase(Mark.Start start, long base) {
    return new Mark.Start(
        start.capture(),
        start.epoch(),
        start.basis(),
        start.written(),
        start.estimatedBytes(),
        start.estimatedRows(),
        start.describedAfter(),
        start.late(),
        start.replacesDropped(),
        base);
  }

  /** For a pipeline that has captured nothing. */
  public static SourceOptions sourceOptions(
      String url,
      String pipeline,
      Predicate<TableName> included,
      ColumnLists lists,
      Set<String> acceptedRisks,
      Path spillDirectory,
      int maxConnections) {
    return new SourceOptions(
        url,
        List.of(),
        pipeline,
        included,
        acceptedRisks,
        spillDirectory,
        OptionalInt.of(maxConnections),
        new Gates(lists, included, new GateHistories()),
        (_, _, _) -> Optional.empty(),
        new SourceOptions.Patterns(List.of("*"), List.of()),
        () -> MarkKey.OF_THIS_PROCESS,
        _ -> {});
  }

  /** For a source that excludes nothing, and has no pipeline. */
  public static Gates noGates() {
    return new Gates(ColumnLists.NONE, _ -> true, new GateHistories());
  }

  public static Catalog.Binding binding(String address, String identity, int epoch) {
    return new Catalog.Binding(address, identity, epoch, 0, 0, "", 0, 0, History.UNBROKEN);
  }

  public static ShardProgress report(
      int shard,
      int epoch,
      long pos,
      long commitMicros,
      long changes,
      boolean full,
      List<LaneProgress> lanes) {
    return new ShardProgress(
        shard,
        epoch,
        pos,
        commitMicros,
        changes,
        full,
        lanes,
        false,
        full ? List.of() : null,
        null,
        null,
        0);
  }

  /** As in batches of versions 2 and 3. */
  public static Batch.Lineage lineage(
      int epoch,
      long boot,
      long comparedPos,
      long headPos,
      long headStamp,
      int timeline,
      long forkPos) {
    return new Batch.Lineage(epoch, boot, comparedPos, headPos, headStamp, timeline, forkPos, 0, 0);
  }

  /** For a log that has no timelines. */
  public static Batch.Lineage lineage(
      int epoch, long boot, long comparedPos, long headPos, long headStamp) {
    return new Batch.Lineage(epoch, boot, comparedPos, headPos, headStamp, 0, 0, 0, 0);
  }

  public static Mark.Start start(
      Capture capture, int epoch, long basis, boolean written, long bytes, long rows) {
    return new Mark.Start(capture, epoch, basis, written, bytes, rows, 0, false, false, 0);
  }

  public static Mark.FreshCopy freshCopy(Placement placement) {
    return Fixtures.freshCopy(placement, 0);
  }

  public static Mark.FreshCopy freshCopy(Placement placement, long seqBase) {
    return Fixtures.freshCopy(placement, seqBase, false);
  }

  public static Mark.FreshCopy freshCopy(Placement placement, long seqBase, boolean emptied) {
    return new Mark.FreshCopy(placement, seqBase, emptied, List.of(), null);
  }

  public static Mark.Created created(Capture capture, boolean late, @Nullable Tombstone namesake) {
    return new Mark.Created(capture, late, false, false, namesake);
  }
}
