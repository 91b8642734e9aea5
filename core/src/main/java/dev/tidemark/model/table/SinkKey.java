package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;

/**
 * What the Kafka keys of a debezium table are made of.
 *
 * @param columns by name, which is how a sink knows them
 * @param qualified see {@link Capture#qualifiesKeys}
 */
@JsonIgnoreProperties("root")
public record SinkKey(
    List<String> columns, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean qualified) {
  /** Empty if the table has no primary key. */
  public static Optional<SinkKey> of(Shape shape, Placement table) {
    if (shape.key().isEmpty()) {
      return Optional.empty();
    }
    List<String> columns = shape.key().stream().map(shape.names()::get).toList();
    Attachment leaf = table.family() ? shape.attachment() : null;
    return Optional.of(new SinkKey(columns, leaf != null && !leaf.keyed()));
  }

  /** The shape under which a table has such Kafka keys. Empty if it lacks one of the columns. */
  public Optional<Shape> in(Shape shape) {
    List<Integer> places = columns.stream().map(shape.names()::indexOf).toList();
    Attachment leaf = shape.attachment();
    return Optional.of(shape.withKey(places))
        .filter(_ -> !places.contains(-1))
        .map(keyed -> leaf == null ? keyed : keyed.withAttachment(leaf.withKeyed(!qualified)));
  }
}
