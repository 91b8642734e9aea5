package dev.tidemark.model.progress;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.IntegerType;
import dev.tidemark.model.table.LaneKey;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The records of the progress topic, which docs/formats.md describes to consumers. The nested
 * records are the public form, so a rename in the model cannot change it.
 */
public final class ProgressJson {
  public static final int VERSION = 2;
  private static final int HALF_DIGITS = 16;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(tools.jackson.databind.MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private ProgressJson() {}

  /** The shard's partition of the schemas topic has this many records from this offset on. */
  public record Schemas(long offset, long records) {}

  /** Leaves out the number of shards, and the count of schemas. */
  public static byte[] encode(ShardProgress progress) {
    return encode(progress, 0, null);
  }

  public static byte[] encode(ShardProgress progress, int shardCount, @Nullable Schemas schemas) {
    RollCall rollCall = progress.rollCall();
    return JSON.writeValueAsBytes(
        new Report(
            VERSION,
            progress.shard(),
            shardCount,
            progress.epoch(),
            progress.pos(),
            progress.commitMicros(),
            progress.changes(),
            progress.full(),
            progress.paused(),
            pausedTables(progress),
            schemas,
            rollCall == null
                ? null
                : new RollCallReport(rollCall.pos(), rollCall.commitMicros(), rollCall.absent()),
            progress.gap(),
            progress.lanes().stream().map(LaneReport::of).toList()));
  }

  public static ShardProgress decode(byte[] json) {
    try {
      Report report = JSON.readValue(json, Report.class);
      // Last reports are kept for good, and those of version 1 have no member of another meaning.
      if (report.version() < 1 || report.version() > VERSION) {
        throw new IllegalArgumentException("its version is " + report.version());
      }
      return new ShardProgress(
          report.shard(),
          report.epoch(),
          report.pos(),
          report.ts(),
          report.changes(),
          report.full(),
          report.lanes().stream().map(LaneReport::toModel).toList(),
          report.paused(),
          pausedTables(report),
          null,
          report.gap(),
          report.shardCount());
    } catch (RuntimeException e) {
      throw new DamagedDataException("a progress record is not of version " + VERSION, e);
    }
  }

  /** A full report leaves an empty list out. */
  private static @Nullable List<NameReport> pausedTables(ShardProgress progress) {
    List<TableName> names = progress.pausedTables();
    return names == null || (progress.full() && names.isEmpty())
        ? null
        : names.stream().map(name -> new NameReport(name.schema(), name.table())).toList();
  }

  private static @Nullable List<TableName> pausedTables(Report report) {
    List<NameReport> names = report.pausedTables();
    if (names == null) {
      return report.full() ? List.of() : null;
    }
    return names.stream().map(name -> new TableName(name.schema(), name.name())).toList();
  }

  private static Digest parseDigest(long rows, String hex, int alterations) {
    return new Digest(
        rows,
        HexFormat.fromHexDigitsToLong(hex, 0, HALF_DIGITS),
        HexFormat.fromHexDigitsToLong(hex, HALF_DIGITS, 2 * HALF_DIGITS),
        alterations);
  }

  private record Report(
      int version,
      int shard,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int shardCount,
      int epoch,
      long pos,
      long ts,
      long changes,
      boolean full,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean paused,
      @Nullable List<NameReport> pausedTables,
      @Nullable Schemas schemas,
      @Nullable RollCallReport rollCall,
      LaneProgress.@Nullable Gap gap,
      List<LaneReport> lanes) {}

  private record RollCallReport(long pos, long ts, List<String> absent) {}

  private record FrozenReport(
      long seq,
      long rows,
      String digest,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean changed) {}

  private record NameReport(String schema, String name) {}

  /**
   * Without a state it is only for consumers, who are to wait on until the lane's seq has jumped.
   */
  private record ParkedReport(
      long bytes,
      @Nullable TableState state,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsStart) {
    static @Nullable ParkedReport of(LaneProgress lane) {
      LaneProgress.Parked parked = lane.parked();
      if (parked != null) {
        return new ParkedReport(parked.bytes(), parked.state(), parked.awaitsStart());
      }
      return lane.shownSeq() < lane.seq() ? new ParkedReport(0, null, false) : null;
    }

    LaneProgress.@Nullable Parked toModel() {
      return state == null ? null : new LaneProgress.Parked(bytes, state, awaitsStart);
    }
  }

  private record LaneReport(
      String table,
      String schema,
      String name,
      String topic,
      int partition,
      int lane,
      List<Integer> shards,
      TableState state,
      long seq,
      long firstSeq,
      long earlySeq,
      long rows,
      @Nullable String digest,
      @Nullable String checksum,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int alterations,
      @Nullable Format format,
      LaneProgress.@Nullable Gap gap,
      @Nullable Long eventsTo,
      @Nullable String error,
      @Nullable FrozenReport frozen,
      long relation,
      int layout,
      long generation,
      long copiedRows,
      long copiedBytes,
      long estimatedRows,
      @Nullable String map,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int scanPercent,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long refusedRelation,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long alteredBy,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long freshSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean disowned,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean doubted,
      @Nullable ParkedReport parked,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean shared,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean paused,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean waiting,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean retry,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stopOnSchemaChange,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean debeziumSchemas,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tombstones,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean decimalStrings,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean compact,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ignoresDrops,
      @Nullable String pipeline,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean plainKeys,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keyPrecision,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean truncateEvents,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean evolves,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean evolvesSilently,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, IntegerType> keyTypes,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<NameReport> parents,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int placement,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long baseSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean family,
      @Nullable LaneKey laneKey,
      Placement.@Nullable Tie tie,
      LaneProgress.@Nullable Intake intake,
      @Nullable Long usedSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ownSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean closed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long owedRelation,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byPage,
      @Nullable Recopy recopy,
      @Nullable EventsTopic events) {

    static LaneReport of(LaneProgress lane) {
      Placement placement = lane.placement();
      Settings settings = lane.settings();
      LaneProgress.Frozen frozen = lane.frozen();
      int alterations = lane.digest().alterations();
      return new LaneReport(
          placement.table().toString(),
          placement.table().schema(),
          placement.table().table(),
          placement.topic(),
          placement.partition(lane.lane()),
          lane.lane(),
          placement.shards(),
          lane.state(),
          lane.shownSeq(),
          lane.firstSeq(),
          lane.earlySeq(),
          lane.digest().rows(),
          alterations == 0 ? lane.digest().hex() : null,
          alterations == 0 ? null : lane.digest().hex(),
          alterations,
          settings == null ? null : settings.format(),
          lane.gap(),
          lane.eventsTo(),
          lane.error(),
          frozen == null
              ? null
              : new FrozenReport(
                  frozen.lastSeq(),
                  frozen.digest().rows(),
                  frozen.digest().hex(),
                  frozen.changed()),
          lane.relation(),
          lane.layout(),
          lane.generation(),
          lane.copiedRows(),
          lane.copiedBytes(),
          lane.estimatedRows(),
          lane.map().isEmpty() ? null : lane.map(),
          lane.scanPercent(),
          lane.refusedRelation(),
          lane.alteredBy(),
          lane.freshSeq(),
          lane.disowned(),
          lane.doubted(),
          ParkedReport.of(lane),
          placement.shared(),
          lane.paused(),
          lane.waiting(),
          lane.retry(),
          settings != null && settings.stopOnSchemaChange(),
          settings != null && settings.debeziumSchemas(),
          settings != null && settings.tombstones(),
          settings != null && settings.decimalStrings(),
          settings != null && settings.compact(),
          settings != null && settings.ignoresDrops(),
          settings == null ? null : settings.pipeline(),
          settings != null && settings.plainKeys(),
          settings != null && settings.keyPrecision(),
          settings != null && settings.truncateEvents(),
          settings != null && settings.evolves(),
          settings != null && settings.evolvesSilently(),
          settings == null ? null : settings.keyTypes(),
          placement.parents().stream()
              .map(one -> new NameReport(one.schema(), one.table()))
              .toList(),
          placement.version(),
          placement.baseSeq(),
          placement.family(),
          placement.laneKey(),
          placement.tie(),
          lane.intake(),
          lane.deliveredSeq() == null ? null : lane.seq(),
          lane.ownSeq(),
          lane.closed(),
          lane.owedRelation(),
          lane.byPage(),
          lane.recopy(),
          lane.events());
    }

    LaneProgress toModel() {
      return new LaneProgress(
          new Placement(
              new TableName(schema, name),
              topic,
              shared,
              shards,
              parents == null
                  ? List.of()
                  : parents.stream().map(one -> new TableName(one.schema(), one.name())).toList(),
              placement,
              baseSeq,
              family,
              0,
              laneKey,
              tie),
          lane,
          state,
          relation,
          layout,
          format == null
              ? null
              : new Settings(
                  format,
                  stopOnSchemaChange,
                  debeziumSchemas,
                  tombstones,
                  decimalStrings,
                  compact,
                  ignoresDrops,
                  format == Format.DEBEZIUM
                      ? requireNonNullElse(pipeline, Settings.nameIn(topic))
                      : null,
                  plainKeys,
                  keyPrecision,
                  truncateEvents,
                  evolves,
                  evolvesSilently,
                  requireNonNullElse(keyTypes, Map.of())),
          generation,
          usedSeq == null ? seq : usedSeq,
          earlySeq,
          firstSeq,
          parseDigest(rows, requireNonNull(alterations == 0 ? digest : checksum), alterations),
          frozen == null
              ? null
              : new LaneProgress.Frozen(
                  frozen.seq(),
                  parseDigest(frozen.rows(), frozen.digest(), alterations),
                  frozen.changed()),
          copiedRows,
          copiedBytes,
          estimatedRows,
          paused,
          waiting,
          error,
          retry,
          gap,
          eventsTo,
          map == null ? "" : map,
          scanPercent,
          refusedRelation,
          alteredBy,
          freshSeq,
          disowned,
          parked == null ? null : parked.toModel(),
          doubted,
          intake,
          usedSeq == null ? null : seq,
          ownSeq,
          closed,
          owedRelation,
          byPage,
          recopy,
          events);
    }
  }
}
