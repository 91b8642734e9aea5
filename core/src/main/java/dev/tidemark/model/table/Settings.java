package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The part of the configuration that decides a table's output. It reaches mergers in a mark, never
 * from their own configuration, so nodes that disagree still emit the same bytes.
 *
 * @param pipeline the name that debezium records give; null in other formats
 * @param plainKeys whether the topic's Kafka keys lack what keeps them distinct. No config asks for
 *     that, so such a table is given new ones.
 */
public record Settings(
    Format format,
    boolean stopOnSchemaChange,
    boolean debeziumSchemas,
    boolean tombstones,
    boolean decimalStrings,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean compact,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepOnDrop,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String pipeline,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean plainKeys) {
  /** For a topic that keeps every record, and is emptied when its table is dropped. */
  public Settings(
      Format format,
      boolean stopOnSchemaChange,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings) {
    this(format, stopOnSchemaChange, debeziumSchemas, tombstones, decimalStrings, false, false);
  }

  /** With no name for debezium records. */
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
        null,
        false);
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
        name,
        plainKeys);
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
        pipeline,
        plainKeys);
  }

  public Settings withDistinctKeys() {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        keepOnDrop,
        pipeline,
        false);
  }

  /** Debezium settings that have no name stand for the topic's first word, and for plain keys. */
  public Settings completedFor(String topic) {
    return format != Format.DEBEZIUM || pipeline != null
        ? this
        : new Settings(
            format,
            stopOnSchemaChange,
            debeziumSchemas,
            tombstones,
            decimalStrings,
            compact,
            keepOnDrop,
            nameIn(topic),
            true);
  }

  /** The name that debezium records give if their settings have none. */
  public static String nameIn(String topic) {
    return topic.replaceFirst("\\..*", "");
  }
}
