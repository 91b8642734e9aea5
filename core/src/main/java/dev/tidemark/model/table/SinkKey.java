package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the Kafka keys of a debezium table are made of.
 *
 * @param columns by name, which is how a sink knows them
 * @param qualified see {@link Capture#qualifiesKeys}
 * @param root the relation among whose leaves such keys are distinct; zero if none is known
 */
public record SinkKey(
    List<String> columns,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean qualified,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long root) {
  /** Empty if the table has no primary key. */
  public static Optional<SinkKey> of(Shape shape, Placement table) {
    if (shape.key().isEmpty()) {
      return Optional.empty();
    }
    List<String> columns = shape.key().stream().map(shape.names()::get).toList();
    Attachment leaf = table.family() ? shape.attachment() : null;
    return Optional.of(
        leaf != null && leaf.keyed()
            ? new SinkKey(columns, false, leaf.root())
            : new SinkKey(columns, leaf != null, 0));
  }

  /**
   * For a leaf's own key. With the columns of its root's former one it has those that pick the
   * partition, so it needs no qualifier, which a sink's table would have no column for.
   */
  public SinkKey after(@Nullable SinkKey former, @Nullable Attachment leaf) {
    return qualified
            && former != null
            && leaf != null
            && former.root != 0
            && former.root == leaf.root()
            && columns.containsAll(former.columns)
        ? new SinkKey(columns, false, former.root)
        : this;
  }

  /** The shape with these columns as its key. Empty if it lacks one. */
  public Optional<Shape> in(Shape shape) {
    List<Integer> places = columns.stream().map(shape.names()::indexOf).toList();
    return places.contains(-1) ? Optional.empty() : Optional.of(shape.withKey(places));
  }
}
