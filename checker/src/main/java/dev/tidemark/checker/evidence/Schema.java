package dev.tidemark.checker.evidence;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record of the schemas topic: how a lane's records look from {@code seq} on.
 *
 * @param columns by name, in the table's order
 * @param alter what the lane's rows undergo there; null if nothing
 */
public record Schema(
    long seq,
    long pos,
    String topic,
    int partition,
    String format,
    Map<String, Column> columns,
    List<String> key,
    @Nullable Alter alter) {
  /** {@code kind} is integer, boolean or text. */
  public record Column(String type, String kind) {}
}
