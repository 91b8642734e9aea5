package dev.tidemark.verify;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.DebeziumCodec;
import dev.tidemark.verify.TopicHistory.Track;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds what a stock consumer has wrong of debezium tables whose present copies are exact. It knows
 * nothing of {@code first_seq}, so a topic is {@linkplain TopicAudit read again} if it holds more
 * than one table's only copy.
 */
public record SinkAudit(Access access) {
  private static final String ROUNDED =
      "its Kafka keys give a decimal no precision, so a JDBC sink that made its own table rounds them to tens; give that column the source's type in the sink, remove this table's rows there, and run tidemark resnapshot --fresh";
  private static final String ONCE_ROUNDED =
      "the keys of its oldest records give a decimal no precision, so make its table by hand in a new JDBC sink";

  /**
   * All that it needs from outside.
   *
   * @param lanes all that are reported at the time of the call
   * @param leftRows is told of the rows that ended tables have left
   */
  public record Access(
      Supplier<Stream<LaneProgress>> lanes,
      TopicReader topics,
      TopicHistory history,
      LeftRowCounts leftRows,
      long budgetBytes,
      Path spillDirectory) {}

  public List<Finding> amend(List<Finding> findings) {
    Set<TableName> exact =
        findings.stream()
            .filter(Finding.Exact.class::isInstance)
            .map(Finding::table)
            .collect(toSet());
    List<LaneProgress> lanes =
        access
            .lanes()
            .get()
            .filter(lane -> lane.settings() != null && lane.settings().format().hasKeyedSinks())
            .filter(lane -> exact.contains(lane.placement().table()))
            .toList();
    List<LaneProgress> decimals = lanes.stream().filter(this::needsPrecision).toList();
    Set<TableName> rounded =
        tables(decimals, lane -> !requireNonNull(lane.settings()).keyPrecision());
    Set<TableName> once =
        tables(decimals, lane -> lane.firstSeq() > 1 && beginsWithoutPrecision(lane));
    Set<TableName> suspects =
        tables(lanes, lane -> lane.placement().family() || lane.firstSeq() > 1);
    Map<String, List<String>> flaws = new HashMap<>();
    rounded.forEach(table -> flaws.put(table.toString(), new ArrayList<>(List.of(ROUNDED))));
    lanes.stream()
        .filter(lane -> suspects.contains(lane.placement().table()))
        .collect(groupingBy(lane -> lane.placement().topic()))
        .values()
        .stream()
        .flatMap(ofTopic -> new TopicAudit(access, ofTopic).flaws().entrySet().stream())
        .forEach(found ->
            flaws.computeIfAbsent(found.getKey(), _ -> new ArrayList<>()).addAll(found.getValue()));
    Map<TableName, List<String>> notes = new HashMap<>();
    once.forEach(table -> notes.computeIfAbsent(table, _ -> new ArrayList<>()).add(ONCE_ROUNDED));
    return findings.stream()
        .map(finding ->
            finding instanceof Finding.Exact table
                ? amended(
                    table,
                    flaws.getOrDefault(table.table().toString(), List.of()),
                    notes.getOrDefault(table.table(), List.of()))
                : finding)
        .toList();
  }

  private static Finding amended(Finding.Exact table, List<String> flaws, List<String> more) {
    if (!flaws.isEmpty()) {
      return new Finding.Differs(table.table(), 0, 0, List.of(), flaws);
    }
    List<String> notes = new ArrayList<>(table.notes());
    notes.addAll(more);
    return new Finding.Exact(table.table(), table.rows(), table.byDigest(), notes);
  }

  private boolean needsPrecision(LaneProgress lane) {
    return access
        .history()
        .shapeAt(Track.of(lane), Long.MAX_VALUE)
        .filter(shape -> DebeziumCodec.needsKeyPrecision(shape, requireNonNull(lane.settings())))
        .isPresent();
  }

  /** A sink makes its table by the first record that it reads. */
  private boolean beginsWithoutPrecision(LaneProgress lane) {
    Slice table = Slice.utf8(Track.of(lane).table());
    List<Slice> first = new ArrayList<>();
    access
        .topics()
        .read(
            lane.placement(),
            lane.lane(),
            0,
            record -> {
              Optional.ofNullable(record.key())
                  .filter(_ -> table.equals(record.table()))
                  .ifPresent(first::add);
              return first.isEmpty();
            });
    return !first.stream().allMatch(DebeziumCodec::hasPrecision);
  }

  private static Set<TableName> tables(List<LaneProgress> lanes, Predicate<LaneProgress> chosen) {
    return lanes.stream().filter(chosen).map(lane -> lane.placement().table()).collect(toSet());
  }
}
