package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The part of the configuration that decides a table's output. It reaches mergers in a mark, never
 * from their own configuration, so nodes that disagree still emit the same bytes.
 *
 * @param pipeline the name that debezium records give. It is null in other formats, and for a table
 *     that a release before 0.5.0 began, whose keys and records stay as that release wrote them.
 */
public record Settings(
    Format format,
    boolean stopOnSchemaChange,
    boolean debeziumSchemas,
    boolean tombstones,
    boolean decimalStrings,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean compact,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepOnDrop,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String pipeline) {
  /** For a topic that keeps every record, and is emptied when its table is dropped. */
  public Settings(
      Format format,
      boolean stopOnSchemaChange,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings) {
    this(format, stopOnSchemaChange, debeziumSchemas, tombstones, decimalStrings, false, false);
  }

  /** As releases before 0.5.0 had them. */
  public Settings(
      Format format,
      boolean stopOnSchemaChange,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings,
      boolean compact,
      boolean keepOnDrop) {
    this(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        keepOnDrop,
        null);
  }

  public Settings withPipeline(String name) {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        keepOnDrop,
        name);
  }

  public Settings withKeepOnDrop(boolean keeps) {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        keeps,
        pipeline);
  }

  /** Whether it writes debezium records as releases before 0.5.0 did. */
  public boolean hasFormerKeys() {
    return format == Format.DEBEZIUM && pipeline == null;
  }
}
