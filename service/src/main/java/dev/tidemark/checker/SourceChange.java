package dev.tidemark.checker;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a table's history in the source.
 *
 * @param commit as {@link RowIdentity#commit}
 */
record SourceChange(long pos, Kind kind, long before, long after, long commit) {
  enum Kind {
    /** A business change. */
    WRITE,
    /** A row of a baseline. */
    EXISTING,
    TRUNCATE
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  void writeTo(Spool.Tape tape) {
    tape.add(pos).add(KINDS.indexOf(kind)).add(before).add(after).add(commit);
  }

  static @Nullable SourceChange next(Spool.Reader in) {
    return in.hasNext()
        ? new SourceChange(in.next(), KINDS.get((int) in.next()), in.next(), in.next(), in.next())
        : null;
  }
}
