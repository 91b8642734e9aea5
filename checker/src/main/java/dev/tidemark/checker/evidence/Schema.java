package dev.tidemark.checker.evidence;

import java.util.List;
import java.util.Map;

/**
 * A record of the schemas topic: how a lane's records look from {@code seq} on.
 *
 * @param columns by name, in the table's order
 */
public record Schema(
    long seq,
    long pos,
    String topic,
    int partition,
    String format,
    Map<String, Column> columns,
    List<String> key) {
  /** {@code kind} is integer, boolean or text. */
  public record Column(String type, String kind) {}
}
