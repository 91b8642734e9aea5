package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.model.table.Placement;

/**
 * Kept rows in a format with no truncate, which no lane counts any more. Should their table come
 * back to the topic, they must go before it is copied.
 *
 * @param verdict what to ask first, if a lost history hides whether they are of this relation
 * @param droppedMicros when the relation was seen to be dropped, by the source's clock; or zero
 */
public record LeftRows(
    String topic,
    int partition,
    long relation,
    Stretch records,
    Verdict verdict,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long droppedMicros) {

  boolean areOf(long table, Placement placement, int lane) {
    return relation == table
        && topic.equals(placement.topic())
        && partition == placement.partition(lane);
  }

  LeftRows droppedAt(long micros) {
    return new LeftRows(topic, partition, relation, records, verdict, micros);
  }
}
