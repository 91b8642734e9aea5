package dev.tidemark.model.table;

/**
 * The part of the configuration that decides a table's output. It reaches mergers in a mark, never
 * from their own configuration, so nodes that disagree still emit the same bytes.
 */
public record Settings(
    Format format,
    boolean stopOnSchemaChange,
    boolean debeziumSchemas,
    boolean tombstones,
    boolean decimalStrings) {}
