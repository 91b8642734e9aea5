package dev.tidemark.source;

import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table has taken a name that the source's patterns select, or one that was waiting can now be
 * followed. Unless there is a {@code refusal}, the log has each of its changes from here on, as the
 * source says this only while no other transaction can be writing to it unlogged.
 *
 * @param parents the tables that it is a partition of, the nearest first
 * @param sibling the relation of a logged table under the same root, or zero
 * @param late whether it may have had changes under this name that the log lacks
 * @param refusal why it cannot be followed, and the remedy
 */
public record Arrival(
    Shape shape, List<TableName> parents, long sibling, boolean late, @Nullable String refusal) {

  public Description description() {
    return refusal == null
        ? new Description.Usable(shape)
        : new Description.Refused(shape.name(), refusal);
  }
}
