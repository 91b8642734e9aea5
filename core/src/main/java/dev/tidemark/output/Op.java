package dev.tidemark.output;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import java.util.Locale;

/** What a record does. */
@SuppressWarnings("ImmutableEnumChecker")
public enum Op {
  READ,
  INSERT,
  UPDATE,
  DELETE,
  TRUNCATE,
  ALTER;

  private static final Op[] ALL = values();

  private final Slice label = Slice.utf8(name().toLowerCase(Locale.ROOT));

  /** The name that consumers see. */
  public Slice label() {
    return label;
  }

  public static Op labelled(Slice label) {
    for (Op op : ALL) {
      if (op.label.equals(label)) {
        return op;
      }
    }
    throw new DamagedDataException("a record has an unknown op");
  }

  public static Op of(Change change) {
    if (change.alteration() != null) {
      return ALTER;
    }
    if (change.before() == null) {
      return change.after() == null ? TRUNCATE : INSERT;
    }
    return change.after() == null ? DELETE : UPDATE;
  }
}
