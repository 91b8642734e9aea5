package dev.tidemark.output;

import java.util.Locale;

/** What a record does. */
public enum Op {
  READ,
  INSERT,
  UPDATE,
  DELETE,
  TRUNCATE;

  private final String label = name().toLowerCase(Locale.ROOT);

  /** The name that consumers see. */
  public String label() {
    return label;
  }

  public static Op of(Change change) {
    if (change.before() == null) {
      return change.after() == null ? TRUNCATE : INSERT;
    }
    return change.after() == null ? DELETE : UPDATE;
  }
}
