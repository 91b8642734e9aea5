package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The shapes that consumers were last told, for one batch. They are read once, if at all. */
final class ToldShapes {
  private final TableTopics topics;
  private @Nullable Map<TableName, Shape> shapes;

  ToldShapes(TableTopics topics) {
    this.topics = topics;
  }

  Optional<Shape> of(TableName table) {
    if (shapes == null) {
      shapes = topics.lastShapes();
    }
    return Optional.ofNullable(shapes.get(table));
  }
}
