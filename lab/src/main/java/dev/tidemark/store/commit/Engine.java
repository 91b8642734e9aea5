package dev.tidemark.store.commit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.rows.RowStore;

/** Runs transactions. Safe to share between threads. */
public record Engine(
    RowStore rows, Locks locks, Transactions transactions, LogWriter writer, Publisher publisher) {

  /**
   * Runs a transaction in its wire form, waiting for locks. It must then be committed or aborted.
   */
  public PendingCommit run(Slice transaction) throws InterruptedException {
    long txid = transactions.begin();
    HeldLocks heldLocks = new HeldLocks(locks);
    try {
      while (true) {
        try {
          return new Execution(this, heldLocks).run(txid, transaction);
        } catch (Conflict _) {
          heldLocks.release();
          locks.pause();
        }
      }
    } catch (RuntimeException | Error | InterruptedException e) {
      heldLocks.release();
      transactions.abort(txid);
      throw e;
    }
  }

  /** Returns at once. The commit's futures tell how far it has come. */
  public void commit(PendingCommit commit) {
    try {
      writer.submit(commit);
    } catch (OutOfMemoryError e) {
      abort(commit);
      throw e;
    }
  }

  public void abort(PendingCommit commit) {
    commit.heldLocks().release();
    transactions.abort(commit.txid());
  }
}
