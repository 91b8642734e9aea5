package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A row's lane depends on the order of its key's columns. After a new order, a debezium table's
 * deletes and its copy would be in different Kafka partitions, and a consumer that goes by the
 * key's fields could apply the deletes last.
 */
final class KeyOrder {
  private KeyOrder() {}

  /** The mark, or a refusal in its place. */
  static Mark.ForTable review(LaneState lane, Mark.ForTable mark) {
    if (!(mark instanceof Mark.Start start) || start.epoch() != lane.shard.epoch) {
      return mark;
    }
    return objection(lane, start.capture())
        .<Mark.ForTable>map(reason ->
            new Mark.Refuse(start.placement(), start.basis(), reason, true, start.relation()))
        .orElse(mark);
  }

  /**
   * Why the lane cannot go on with {@code next}. One with no rows has no objection, as it may have
   * taken the new order already, and must be able to go back.
   */
  private static Optional<String> objection(LaneState lane, Capture next) {
    if (!lane.isKnown()
        || lane.emitter.save().digest().rows() == 0
        || next.placement().lanes() == 1
        || lane.capture().settings().format() != Format.DEBEZIUM
        || next.settings().format() != Format.DEBEZIUM) {
      return Optional.empty();
    }
    List<String> before = keyOf(lane.capture().shape());
    List<String> after = keyOf(next.shape());
    return before.equals(after) || !Set.copyOf(before).equals(Set.copyOf(after))
        ? Optional.empty()
        : Optional.of(
            "its key's columns have a new order, which would move its rows to other Kafka partitions than their deletes; make the primary key (%s) again, and give the new order an index"
                .formatted(String.join(", ", before)));
  }

  private static List<String> keyOf(Shape shape) {
    return shape.key().stream().map(column -> shape.columns().get(column).name()).toList();
  }
}
