package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Placement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Kept rows in a format with no truncate, which no lane counts any more. Should their table come
 * back to the topic, they must go before it is copied.
 *
 * @param verdict what to ask first, if a lost history hides whether they are of this relation
 * @param droppedMicros when the relation was seen to be dropped, by the source's clock; or zero
 * @param owed whether they are still a lane's debt, and so not their table's to take back
 * @param columns those of rows with no key, which their deletes must have. Null if they are as in
 *     the last note of this topic, or were not recorded.
 */
public record LeftRows(
    String topic,
    int partition,
    long relation,
    Stretch records,
    Verdict verdict,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long droppedMicros,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean owed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Column> columns) {
  /** Those that this lane has left. */
  public LeftRows(Placement table, int lane, long relation, Stretch records, Verdict verdict) {
    this(table.topic(), table.partition(lane), relation, records, verdict, 0, false, null);
  }

  public LeftRows owed(boolean still) {
    return new LeftRows(
        topic, partition, relation, records, verdict, droppedMicros, still, columns);
  }

  boolean areOf(long table, Placement placement, int lane) {
    return relation == table
        && topic.equals(placement.topic())
        && partition == placement.partition(lane);
  }

  /** An operator has said that they are of this relation. */
  LeftRows confirmed() {
    return new LeftRows(
        topic, partition, relation, records, Verdict.OPEN, droppedMicros, owed, columns);
  }

  LeftRows droppedAt(long micros) {
    return new LeftRows(topic, partition, relation, records, verdict, micros, owed, columns);
  }

  LeftRows with(@Nullable List<Column> others) {
    return new LeftRows(topic, partition, relation, records, verdict, droppedMicros, owed, others);
  }
}
