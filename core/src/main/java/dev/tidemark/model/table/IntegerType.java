package dev.tidemark.model.table;

import java.util.Arrays;
import java.util.Optional;

/** The types of integers, of which each has all the values of those before it. */
public enum IntegerType {
  SMALLINT("smallint"),
  INTEGER("integer"),
  BIGINT("bigint");

  private final String typeName;

  IntegerType(String typeName) {
    this.typeName = typeName;
  }

  /** Empty if the column has any other type. */
  public static Optional<IntegerType> of(Column column) {
    return Arrays.stream(values()).filter(type -> type.typeName.equals(column.type())).findFirst();
  }

  public boolean isWiderThan(IntegerType other) {
    return compareTo(other) > 0;
  }

  public IntegerType min(IntegerType other) {
    return isWiderThan(other) ? other : this;
  }

  /** This type, or else the narrowest that has the value. */
  public IntegerType widenedFor(long value) {
    IntegerType needed =
        value == (short) value ? SMALLINT : value == (int) value ? INTEGER : BIGINT;
    return needed.isWiderThan(this) ? needed : this;
  }
}
