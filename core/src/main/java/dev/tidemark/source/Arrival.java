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
 * @param refusal why it cannot be followed, and the remedy
 * @param bytes its rough size; zero if that is not known
 * @param lacksGrant whether Tidemark's role may not read it
 */
public record Arrival(
    Shape shape,
    List<TableName> parents,
    Past past,
    @Nullable String refusal,
    long bytes,
    boolean lacksGrant) {
  public Arrival(
      Shape shape, List<TableName> parents, Past past, @Nullable String refusal, long bytes) {
    this(shape, parents, past, refusal, bytes, false);
  }

  public Arrival(Shape shape, List<TableName> parents, Past past, @Nullable String refusal) {
    this(shape, parents, past, refusal, 0);
  }

  /** What the table has been through before. */
  public enum Past {
    /** It has never had a row. */
    NONE,
    /** It has just been renamed, so any changes were another name's. */
    ELSEWHERE,
    /** It may have had changes under this name that the log lacks. */
    UNLOGGED
  }

  public Description description() {
    return refusal == null
        ? new Description.Usable(shape)
        : new Description.Refused(shape.name(), refusal);
  }
}
