package dev.tidemark.source.postgres.connection;

import dev.tidemark.source.SourceException;
import java.sql.SQLException;
import java.util.Set;

/** Tells apart the errors with which the server ends a statement. */
public final class ServerErrors {
  private ServerErrors() {}

  /** The server's SQLSTATE, or the empty string. */
  public static String state(SourceException failure) {
    return failure.getCause() instanceof SQLException cause && cause.getSQLState() != null
        ? cause.getSQLState()
        : "";
  }

  /**
   * Whether the cause is the server's state and not what it was asked to read: a lost connection, a
   * deadlock, a lack of memory or disk, a shutdown, a lock, or a file that it cannot use just now.
   */
  public static boolean isCircumstantial(SourceException error) {
    return state(error).matches("(08|40|53|57)...|55P03|55006|58000|58030|42501");
  }

  public static boolean isBadText(SourceException error) {
    return Set.of("22021", "22P05").contains(state(error));
  }

  /** PostgreSQL can store a row whose text would pass 1 GB, but cannot print it. */
  public static boolean isTooLarge(SourceException error) {
    return state(error).equals("54000")
        || String.valueOf(error.getMessage()).contains("invalid memory alloc request size");
  }
}
