package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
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
 * @param evolvesSilently whether a debezium table's sinks run its DDL themselves, and so need no
 *     update for a default or a rename
 * @param keyTypes the narrowest integer type that each column of the key has had, by name. Kafka
 *     keys go on declaring it, so that a wider type gives no row another key.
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
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean evolves,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean evolvesSilently,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, IntegerType> keyTypes) {

  public Settings {
    keyTypes = keyTypes.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(keyTypes));
  }

  /** For a table whose key's types have not been recorded. */
  public Settings(
      Format format,
      boolean stopOnSchemaChange,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings,
      boolean compact,
      boolean ignoresDrops,
      @Nullable String pipeline,
      boolean plainKeys,
      boolean keyPrecision,
      boolean truncateEvents,
      boolean evolves) {
    this(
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
        evolves,
        false,
        Map.of());
  }

  /** With every option off. */
  public static Settings of(Format format) {
    return new Settings(
        format, false, false, false, false, false, false, null, false, false, false, false);
  }

  /** Whether its rows are altered, and consumers learn of that only by a repair's updates. */
  public boolean updatesSinks() {
    return evolves && !evolvesSilently && !format.hasAlter();
  }

  public Settings withIgnoresDrops(boolean ignores) {
    return with(ignores, pipeline, plainKeys, evolves, keyTypes);
  }

  public Settings withEvolves(boolean other) {
    return with(ignoresDrops, pipeline, plainKeys, other, keyTypes);
  }

  /** For a start with this shape: with the types that its key's columns may outgrow. */
  public Settings notingKeyOf(Shape shape) {
    Map<String, IntegerType> types = new TreeMap<>();
    for (int place : shape.key()) {
      Column column = shape.columns().get(place);
      IntegerType.of(column)
          .filter(_ -> debeziumSchemas && (evolves || keyTypes.containsKey(column.name())))
          .map(own -> own.min(keyTypes.getOrDefault(column.name(), own)))
          .filter(first -> first != IntegerType.BIGINT)
          .ifPresent(first -> types.put(column.name(), first));
    }
    return with(ignoresDrops, pipeline, plainKeys, evolves, types);
  }

  /** With another {@link #pipeline} and {@link #plainKeys}, which both shape its Kafka keys. */
  public Settings withKeys(@Nullable String name, boolean plain) {
    return with(ignoresDrops, name, plain, evolves, keyTypes);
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

  private Settings with(
      boolean ignores,
      @Nullable String name,
      boolean plain,
      boolean evolving,
      Map<String, IntegerType> types) {
    return new Settings(
        format,
        stopOnSchemaChange,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        compact,
        ignores,
        name,
        plain,
        keyPrecision,
        truncateEvents,
        evolving,
        evolvesSilently && evolving,
        types);
  }
}
