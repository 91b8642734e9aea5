package dev.tidemark.checker.source;

import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.RowIdentity;
import java.io.IOException;
import java.util.Map;

/** A database's own account of itself: its rows at one position, and every commit after that. */
public interface SourceLog extends AutoCloseable {
  /** Takes rows by their {@linkplain RowIdentity identities}. */
  interface Writes {
    /** One copy of a row changed. A write with neither image is a truncate. */
    void write(String table, long before, long after);
  }

  /** Takes the writes of each transaction, and then its commit. */
  interface Sink extends Writes {
    /**
     * DDL has put this row into the table, or with none has emptied it. That is no business event.
     */
    void rewritten(String table, long row);

    void commit(long pos, long txid, long commitMicros);
  }

  /** The position of the baseline, where the log begins. */
  long start();

  /** Gives writes that add up to the rows at {@link #start}. Called once, first. */
  void baseline(Writes rows);

  /**
   * Gives the commits above a position, on a new connection, until that fails or this is closed.
   *
   * @throws IOException if it is worth trying again
   */
  void follow(long after, Sink sink) throws IOException;

  /** Commits a no-op. The result lies above every earlier commit and no higher than this one. */
  long touch() throws IOException;

  /** Names a row's key. A log that keeps nothing about its rows gives the row itself. */
  default long keyOf(long row) {
    return row;
  }

  /** The captured tables that exist now. */
  Map<String, Columns> tables() throws IOException;

  @Override
  void close();
}
