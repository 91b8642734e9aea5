package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that no {@code debezium} record stops a stock sink or empties it unasked: none lacks a key
 * once its partition has had keys, and none is a truncate event unless the config allows those.
 */
final class KeyOracle {
  /** The leaves of a family feed one table of a sink, so {@code table} is null for them. */
  private record Feed(String topic, int partition, TableName table) {}

  private final World world;
  boolean allowsTruncateEvents;
  private final Map<Feed, Boolean> keyed = new HashMap<>();

  KeyOracle(World world) {
    this.world = world;
  }

  void committed(Oracle.Sent sent, Capture capture) {
    if (sent.early() || !capture.settings().format().hasKeyedSinks()) {
      return;
    }
    if (sent.row().op() == Op.TRUNCATE) {
      world.count("truncate event");
      require(allowsTruncateEvents, "a truncate event that the config does not allow: %s", sent);
      require(sent.lanes() == 1 && !sent.placement().shared(), "it empties too much: %s", sent);
      return;
    }
    Placement placement = sent.placement();
    Feed feed =
        new Feed(
            placement.topic(),
            placement.partition(sent.id().lane()),
            placement.family() ? null : placement.table());
    boolean hasKey = SimulatedTopics.hasKafkaKey(capture, sent.row());
    Boolean hadKey = keyed.put(feed, hasKey);
    require(hasKey || hadKey == null || !hadKey, "a keyless record follows keyed ones: %s", sent);
  }

  Runnable backUp() {
    return Backups.of(keyed, hasKey -> hasKey);
  }
}
