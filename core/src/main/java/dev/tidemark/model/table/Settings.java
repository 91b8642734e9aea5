package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The part of the configuration that decides a table's output. It reaches mergers in a mark, never
 * from their own configuration, so nodes that disagree still emit the same bytes.
 *
 * @param ignoresDrops whether a drop or a detach emits nothing
 * @param truncateEvents whether a debezium table may get a truncate event
 * @param pipeline the name that debezium records give; null in other formats
 * @param plainKeys whether the topic's Kafka keys lack what keeps them distinct. No config asks for
 *     that, so such a table is given new ones.
 * @param keyPrecision whether a key's schema gives a whole decimal a precision. Releases before
 *     0.7.0 gave none.
 * @param evolves whether a change of columns alters the rows that were emitted
 */
public record Settings(
    Format format,
    boolean stopOnSchemaChange,
    boolean debeziumSchemas,
    boolean tombstones,
    boolean decimalStrings,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean compact,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ignoresDrops,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String pipeline,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean plainKeys,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keyPrecision,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean truncateEvents,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean evolves) {

  /** With every option off. */
  public static Settings of(Format format) {
    return new Settings(
        format, false, false, false, false, false, false, null, false, false, false, false);
  }

  public Settings withIgnoresDrops(boolean ignores) {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        ignores,
        pipeline,
        plainKeys,
        keyPrecision,
        truncateEvents,
        evolves);
  }

  public Settings withEvolves(boolean other) {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        ignoresDrops,
        pipeline,
        plainKeys,
        keyPrecision,
        truncateEvents,
        other);
  }

  /** With another {@link #pipeline} and {@link #plainKeys}, which both shape its Kafka keys. */
  public Settings withKeys(@Nullable String name, boolean plain) {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        ignoresDrops,
        name,
        plain,
        keyPrecision,
        truncateEvents,
        evolves);
  }

  /** For those of the config: whether a lane that reports the others has taken them up. */
  public boolean areInForce(@Nullable Settings reported) {
    return equals(reported);
  }

  /** Debezium settings that have no name stand for the topic's first word, and for plain keys. */
  public Settings completedFor(String topic) {
    return format != Format.DEBEZIUM || pipeline != null ? this : withKeys(nameIn(topic), true);
  }

  /** The name that debezium records give if their settings have none. */
  public static String nameIn(String topic) {
    return topic.replaceFirst("\\..*", "");
  }
}
