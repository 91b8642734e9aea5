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
    Claims claims = new Claims(locks);
    try {
      while (true) {
        try {
          return new Execution(this, claims).run(txid, transaction);
        } catch (Conflict _) {
          claims.release();
          locks.pause();
        }
      }
    } catch (RuntimeException | Error | InterruptedException e) {
      claims.release();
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
    commit.claims().release();
    transactions.abort(commit.txid());
  }
}
