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

  public static boolean isBadText(SourceException error) {
    return Set.of("22021", "22P05").contains(state(error));
  }

  /** PostgreSQL can store a row whose text would pass 1 GB, but cannot print it. */
  public static boolean isTooLarge(SourceException error) {
    return state(error).equals("54000")
        || String.valueOf(error.getMessage()).contains("invalid memory alloc request size");
  }
}
