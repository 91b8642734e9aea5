package dev.tidemark.store.client;

import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Request;

/**
 * A transaction that has run and holds its locks, so that a test can choose when it is logged and
 * when it becomes visible. If its connection ends, it is rolled back or, once logged, finished.
 */
public final class OpenTransaction {
  private final Connection connection;
  private final Commit unlogged;

  OpenTransaction(Connection connection, Commit unlogged) {
    this.connection = connection;
    this.unlogged = unlogged;
  }

  public long txid() {
    return unlogged.txid();
  }

  /** How many rows it changes. */
  public long rows() {
    return unlogged.rows();
  }

  /** Puts the commit in the log, where tails get it, while no read sees it. */
  public Commit log() {
    return advance(Request.Step.LOG);
  }

  /** Logs the commit if that has not been done, and makes it visible. */
  public Commit finish() {
    return advance(Request.Step.FINISH);
  }

  /** Possible only before it is logged. */
  public void rollBack() {
    advance(Request.Step.ROLL_BACK);
  }

  private Commit advance(Request.Step step) {
    return connection.call(new Request.Advance(step), Commit.class);
  }
}
