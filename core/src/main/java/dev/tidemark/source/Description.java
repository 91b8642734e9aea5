package dev.tidemark.source;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.Optional;

/** What the source says about a table. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Description {
  default Optional<Shape> usableShape() {
    return this instanceof Usable(Shape shape) ? Optional.of(shape) : Optional.empty();
  }

  /** The name that the table has now. */
  default Optional<TableName> table() {
    return switch (this) {
      case Usable(Shape shape) -> Optional.of(shape.name());
      case Refused refused -> Optional.of(refused.name());
      case Dropped _ -> Optional.empty();
    };
  }

  default boolean isOf(TableName name) {
    return table().equals(Optional.of(name));
  }

  /** The table can be captured. */
  record Usable(Shape shape) implements Description {}

  /** The table cannot be captured safely. The reason names the remedy. */
  record Refused(TableName name, String reason) implements Description {
    /** Of a relation to which anything may have happened, a rename included. */
    public static Refused nameless(long relation, String reason) {
      return new Refused(new TableName("", Long.toString(relation)), reason);
    }

    public boolean lacksName() {
      return name.schema().isEmpty();
    }
  }

  /** The table has been dropped. */
  record Dropped() implements Description {}
}
