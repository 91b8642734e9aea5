package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a table's history is written. Its first lane writes all of it, to one partition.
 *
 * @param shared whether the topic holds many tables, in one partition per shard
 * @param pipeline the name that debezium records give; null in json
 * @param only whether the table is never read, and gets no topic of its own
 * @param ofRoot whether it is in debezium and the table has it as a partition, so that a sink takes
 *     the events of all partitions for those of one table
 */
public record EventsTopic(
    String topic,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean shared,
    Format format,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean debeziumSchemas,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tombstones,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean decimalStrings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String pipeline,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean only,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ofRoot) {

  /** For any but a root's topic in debezium. */
  public EventsTopic(
      String topic,
      boolean shared,
      Format format,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings,
      @Nullable String pipeline,
      boolean only) {
    this(topic, shared, format, debeziumSchemas, tombstones, decimalStrings, pipeline, only, false);
  }

  /** Whether events go on in one topic, or in none both times. Its format may differ. */
  public static boolean areSame(@Nullable EventsTopic one, @Nullable EventsTopic other) {
    return one == null ? other == null : other != null && one.topic.equals(other.topic);
  }

  public EventsTopic withTopic(String other) {
    return new EventsTopic(
        other, shared, format, debeziumSchemas, tombstones, decimalStrings, pipeline, only, ofRoot);
  }

  /** For a table that has its own topic too. */
  public EventsTopic besideACopy() {
    return withOnly(false);
  }

  public EventsTopic withOnly(boolean isOnly) {
    return new EventsTopic(
        topic,
        shared,
        format,
        debeziumSchemas,
        tombstones,
        decimalStrings,
        pipeline,
        isOnly,
        ofRoot);
  }

  /** As if the events were a table with one lane, in the shard of this table's first. */
  public Placement placement(Placement table) {
    return new Placement(table.table(), topic, shared, List.of(table.shards().getFirst()));
  }

  /** What the events of this table are encoded by. */
  public Capture capture(Capture table) {
    Placement own = table.placement();
    Settings settings =
        new Settings(
            format,
            /* stopOnSchemaChange= */ false,
            debeziumSchemas,
            tombstones,
            decimalStrings,
            /* compact= */ false,
            /* ignoresDrops= */ false,
            pipeline,
            /* plainKeys= */ false,
            /* keyPrecision= */ debeziumSchemas,
            /* truncateEvents= */ true,
            /* evolves= */ false);
    Placement place = placement(own).withVersion(own.version(), own.baseSeq());
    // A family's leaves can hold equal keys here just as in their own topic.
    return new Capture(
        table.shape(),
        own.family() || ofRoot ? place.inFamily(place.shards(), null) : place,
        settings,
        List.of());
  }
}
