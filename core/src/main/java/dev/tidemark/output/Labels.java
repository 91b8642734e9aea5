package dev.tidemark.output;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import java.util.Arrays;

/** The words that consumers see for ops and origins, as bytes. */
public final class Labels {
  private static final Op[] OPS = Op.values();
  private static final Slice[] OP_LABELS =
      Arrays.stream(OPS).map(op -> Slice.utf8(op.label())).toArray(Slice[]::new);
  private static final Slice BOUNDARY = Slice.utf8("boundary");
  private static final Slice REPAIR = Slice.utf8("repair");

  private Labels() {}

  @SuppressWarnings("EnumOrdinal")
  public static Slice of(Op op) {
    return OP_LABELS[op.ordinal()];
  }

  public static Slice of(Change.Origin origin) {
    return switch (origin) {
      case BOUNDARY -> BOUNDARY;
      case REPAIR -> REPAIR;
    };
  }

  public static Op op(Slice label) {
    for (Op op : OPS) {
      if (of(op).equals(label)) {
        return op;
      }
    }
    throw new DamagedDataException("a record has an unknown op");
  }

  public static Change.Origin origin(Slice label) {
    if (label.equals(BOUNDARY)) {
      return Change.Origin.BOUNDARY;
    }
    if (label.equals(REPAIR)) {
      return Change.Origin.REPAIR;
    }
    throw new DamagedDataException("a record has an unknown origin");
  }
}
