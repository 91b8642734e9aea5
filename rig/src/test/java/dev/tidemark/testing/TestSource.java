package dev.tidemark.testing;

import dev.tidemark.load.Table;
import java.nio.file.Path;

/** A database in a process of its own, with the things that can go wrong with it. */
public interface TestSource extends AutoCloseable {
  /** One segment of PostgreSQL's log. */
  int STEP_BYTES = 16 << 20;

  enum Kind {
    STORE,
    POSTGRES
  }

  /** A commit that is in the log, and that no read sees until it is revealed. */
  record Hidden(long txid, Runnable reveal) {}

  int port();

  /** The source's URL, through a proxy on this port. */
  String url(int port);

  default String url() {
    return url(port());
  }

  /** Kills it without warning. */
  void crash();

  /** Starts it again on the same port and data. */
  void resume();

  Path dataDirectory();

  /** Replaces its data, while it is down, with a new and empty database. */
  void reinitialize();

  /** Discards the log so far. The checker must have recorded it, and nothing may be writing. */
  void expireLog();

  /**
   * Lengthens the log by {@link #STEP_BYTES}, waits until Tidemark has confirmed that much, and
   * lets the source drop what is beyond its retention.
   */
  void lengthenLog();

  /** Lengthens the log by {@link #STEP_BYTES}, and waits for nobody. */
  void growLog();

  void truncate(Table table);

  /** Adds a text column. Existing rows get {@code fill}, which may be null. */
  void addColumn(Table table, String column, String fill);

  /** Deletes one row with this id. */
  Hidden deleteInvisibly(Table table, long id);

  @Override
  void close();
}
