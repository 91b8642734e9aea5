package dev.tidemark.load;

/** A column of a generated table. */
public record Field(String name, Type type, boolean nullable) {
  /** The types that both sources have. */
  public enum Type {
    INTEGER,
    BIGINT,
    BOOLEAN,
    /** Ten digits before the point and two after it. */
    MONEY,
    DATE,
    TIMESTAMP,
    TEXT
  }

  static Field required(String name, Type type) {
    return new Field(name, type, false);
  }

  static Field optional(String name, Type type) {
    return new Field(name, type, true);
  }
}
