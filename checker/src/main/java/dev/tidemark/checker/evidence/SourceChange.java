package dev.tidemark.checker.evidence;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a table's history in the source.
 *
 * @param commit as {@link RowIdentity#commit}
 */
public record SourceChange(long pos, Kind kind, long before, long after, long commit) {
  public enum Kind {
    /** A business change. */
    WRITE,
    /** A row of a baseline, or one that DDL has rewritten. */
    EXISTING,
    TRUNCATE
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  public void writeTo(Spool.Tape tape) {
    tape.add(pos).add(KINDS.indexOf(kind)).add(before).add(after).add(commit);
  }

  public static @Nullable SourceChange next(Spool.Reader in) {
    return in.hasNext()
        ? new SourceChange(in.next(), KINDS.get((int) in.next()), in.next(), in.next(), in.next())
        : null;
  }
}
