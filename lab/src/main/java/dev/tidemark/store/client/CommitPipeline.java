package dev.tidemark.store.client;

import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.protocol.Wire;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * Sends transactions without waiting for earlier ones, for one submitting thread. The store runs
 * them in order, but they are concurrent: one sees an earlier one's row for certain only if it
 * names the row by its whole primary key. Futures complete in order, on the pipeline's own thread.
 */
public final class CommitPipeline implements AutoCloseable {
  private final Connection connection;
  private final int maxInFlight;
  private final Semaphore room;
  private final BlockingQueue<CompletableFuture<Commit>> waiting = new LinkedBlockingQueue<>();
  private final Thread receiver;

  CommitPipeline(Connection connection, int maxInFlight) {
    this.connection = connection;
    this.maxInFlight = maxInFlight;
    room = new Semaphore(maxInFlight);
    receiver = Thread.ofPlatform().daemon().name("store-commits").start(this::receive);
  }

  /**
   * Sends the transaction, waiting first if too many are in flight. It may be cleared and used
   * again at once. A refused transaction fails its future; a failed connection also throws.
   */
  public CompletableFuture<Commit> submit(Transaction transaction) {
    room.acquireUninterruptibly();
    try {
      connection.send(Wire.Kind.SUBMIT, transaction.bytes());
    } catch (StoreException e) {
      room.release();
      throw e;
    }
    CompletableFuture<Commit> result = new CompletableFuture<>();
    waiting.add(result);
    return result;
  }

  /** Waits until every future has completed. */
  public void drain() {
    room.acquireUninterruptibly(maxInFlight);
    room.release(maxInFlight);
  }

  /** Drains, and gives the connection back to its client. */
  @Override
  public void close() {
    drain();
    receiver.interrupt();
  }

  private void receive() {
    try {
      while (true) {
        CompletableFuture<Commit> result = waiting.take();
        try {
          result.complete(Commit.decode(connection.receive().body()));
        } catch (RuntimeException e) {
          result.completeExceptionally(e);
        }
        room.release();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
