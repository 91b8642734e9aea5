package dev.tidemark.source.postgres.connection;

import dev.tidemark.source.SourceException;
import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells apart the errors with which the server ends a statement. */
public final class ServerErrors {
  private static final Pattern MISSING_FROM_CATALOG =
      Pattern.compile(
          "could not map filen|could not open relation with OID|could not open toast relation"
              + "|cache lookup failed|catalog is missing|missing chunk number|unexpected duplicate for tablespace");

  private ServerErrors() {}

  /** The server's SQLSTATE, or the empty string. */
  public static String state(SourceException failure) {
    return failure.getCause() instanceof SQLException cause && cause.getSQLState() != null
        ? cause.getSQLState()
        : "";
  }

  /**
   * Whether the catalog, as of a change in the log, lacks or doubles something that decoding it
   * needs. Most of these have only the state of an internal error, and the server never translates
   * those.
   */
  public static boolean isMissingFromCatalog(SourceException error) {
    return state(error).equals("42704")
        || (state(error).equals("XX000")
            && MISSING_FROM_CATALOG.matcher(String.valueOf(error.getMessage())).find());
  }

  /** Whether a value is malformed or passes a limit, such as that of the stack. */
  public static boolean isCausedByData(SourceException error) {
    return state(error).startsWith("22") || state(error).startsWith("54");
  }

  /** Whether someone ended the statement, the session or the server. */
  public static boolean isIntervention(SourceException error) {
    return state(error).startsWith("57");
  }

  /** Whether no slot is free, or this version cannot copy one that standbys follow. */
  public static boolean refusesSlot(SourceException error) {
    return Set.of("53400", "0A000").contains(state(error));
  }

  public static boolean isBadText(SourceException error) {
    return Set.of("22021", "22P05").contains(state(error));
  }

  /** PostgreSQL can store a value that it has not the stack to print. */
  public static boolean isTooDeep(SourceException error) {
    return state(error).equals("54001");
  }

  /** PostgreSQL can store a row whose text would pass 1 GB, but cannot print it. */
  public static boolean isTooLarge(SourceException error) {
    return state(error).equals("54000")
        || String.valueOf(error.getMessage()).contains("invalid memory alloc request size");
  }
}
