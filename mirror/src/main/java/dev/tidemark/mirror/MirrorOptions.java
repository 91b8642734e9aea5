package dev.tidemark.mirror;

import java.util.List;
import java.util.Map;

/**
 * What to mirror, and where.
 *
 * @param kafka settings for Kafka's clients
 * @param sourceSchema the schema that the pipeline has in its source, by which that is recognized
 * @param tables as {@code schema.table}, where a root stands for its partitions. Empty for all.
 */
public record MirrorOptions(
    String pipeline,
    Map<String, Object> kafka,
    String sourceSchema,
    Target target,
    List<String> tables,
    boolean keepsDropped) {

  boolean selects(String table) {
    return tables.isEmpty() || tables.contains(table);
  }

  /** Leaves out the settings, which may hold passwords. */
  @Override
  public String toString() {
    return pipeline + " to " + target;
  }
}
