package dev.tidemark.kafka;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.common.Problem;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Refuses the debezium format to keyed partitions that were spread over a shared topic under
 * another. They cannot move, and a key that passed between them would have its delete and its row
 * in different Kafka partitions.
 */
final class FormatSwitch {
  private record Captured(Placement placement, Settings settings) {}

  private FormatSwitch() {}

  static Optional<Problem> conflict(Config config, Pipeline pipeline, List<Placement> tables) {
    List<Captured> wanted =
        tables.stream()
            .filter(Placement::mayHaveSiblings)
            .filter(table -> config.table(table.table()).format() == Format.DEBEZIUM)
            .flatMap(table -> captured(table, pipeline.progress().lanes(table)).stream())
            .toList();
    List<Captured> switching =
        wanted.stream().filter(table -> table.settings().format() != Format.DEBEZIUM).toList();
    Map<TableName, Shape> shapes = switching.isEmpty() ? Map.of() : pipeline.lastShapes();
    return switching.stream()
        .flatMap(one ->
            wanted.stream()
                .map(Captured::placement)
                .filter(other -> wouldSplitKeys(config, shapes, one.placement(), other))
                .map(other -> refusal(one, other)))
        .findFirst();
  }

  private static Optional<Captured> captured(Placement table, List<LaneProgress> lanes) {
    return lanes.stream()
        .filter(lane -> lane.state() != TableState.RETIRED)
        .map(LaneProgress::settings)
        .filter(Objects::nonNull)
        .map(settings -> new Captured(table, settings))
        .findFirst();
  }

  /** Placements do not learn of an attach, so equal columns count too. */
  private static boolean wouldSplitKeys(
      Config config, Map<TableName, Shape> shapes, Placement one, Placement other) {
    if (!one.topic().equals(other.topic()) || one.shards().equals(other.shards())) {
      return false;
    }
    Shape own = shapes.get(one.table());
    Shape others = shapes.get(other.table());
    if (own == null || others == null) {
      return one.hasRootOf(other);
    }
    return !own.key().isEmpty()
        && !others.key().isEmpty()
        && (one.hasRootOf(other)
            || ((one.mayShareASiblingWith(other) || config.topics().isPinned(one))
                && own.resembles(others)));
  }

  private static Problem refusal(Captured one, Placement other) {
    return new Problem(
        "%s and %s began in different partitions of the topic %s, which cannot change; as debezium, a row that moves between them would be lost to a sink that goes by key"
            .formatted(one.placement().table(), other.table(), other.topic()),
        "set format = \"%s\" for them and their siblings, or start a pipeline with a new name"
            .formatted(one.settings().format().name().toLowerCase(Locale.ROOT)));
  }
}
