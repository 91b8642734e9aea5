package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A debezium topic has been given Kafka keys. That stays true whatever becomes of the tables.
 *
 * @param table whose records had them, as other tables may share the topic. Null in a family's
 *     topic, whose leaves all go to one table of a sink.
 * @param qualified as in {@link SinkKey}
 */
public record KeyedTopic(
    String topic,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TableName table,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean qualified) {

  public static KeyedTopic of(Placement placement, boolean qualified) {
    return new KeyedTopic(
        placement.topic(), placement.family() ? null : placement.table(), qualified);
  }
}
