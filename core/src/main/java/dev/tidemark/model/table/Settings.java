package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * The part of the configuration that decides a table's output. It reaches mergers in a mark, never
 * from their own configuration, so nodes that disagree still emit the same bytes.
 */
public record Settings(
    Format format,
    boolean stopOnSchemaChange,
    boolean debeziumSchemas,
    boolean tombstones,
    boolean decimalStrings,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean compact,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepOnDrop) {
  /** For a topic that keeps every record, and is emptied when its table is dropped. */
  public Settings(
      Format format,
      boolean stopOnSchemaChange,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings) {
    this(format, stopOnSchemaChange, debeziumSchemas, tombstones, decimalStrings, false, false);
  }
}
