package dev.tidemark.store.server;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Fields;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Wire;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection's answers, in the order of its requests. Those to pipelined commits are sent by a
 * thread of their own once the commit is visible, so that the next transaction can run meanwhile.
 */
final class ReplyQueue implements AutoCloseable {
  private static final int MAX_WAITING = 4_096;
  private static final long MAX_WAITING_BYTES = 32 << 20;

  private record Waiting(CompletableFuture<Commit> commit, int bytes) {}

  private final Wire wire;
  private final Runnable disconnect;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private boolean closed;
  private boolean started;

  ReplyQueue(Wire wire, Runnable disconnect) {
    this.wire = wire;
    this.disconnect = disconnect;
  }

  void json(Object reply) {
    send(Wire.Kind.JSON, Fields.sealed(reply));
  }

  void failure(StoreException failure) {
    send(Wire.Kind.FAILURE, encode(failure));
  }

  /** Sends a frame now, after any answers that are still owed. */
  void send(Wire.Kind kind, Slice body) {
    drain();
    write(kind, body, true);
  }

  /** Answers when the future completes. Waits while too much is in flight. */
  synchronized void later(CompletableFuture<Commit> commit, int bytes) {
    if (!started) {
      started = true;
      Thread.ofPlatform().daemon().name("store-answers").start(this::sendWaiting);
    }
    waiting.add(new Waiting(commit, bytes));
    waitingBytes += bytes;
    notifyAll();
    await(() -> waiting.size() < MAX_WAITING && waitingBytes < MAX_WAITING_BYTES);
  }

  /** Waits until every commit of this connection is visible. */
  synchronized void drain() {
    await(waiting::isEmpty);
  }

  @Override
  public synchronized void close() {
    drain();
    closed = true;
    notifyAll();
  }

  private void sendWaiting() {
    for (Waiting head = next(null); head != null; head = next(head)) {
      try {
        Commit commit = head.commit.join();
        write(Wire.Kind.COMMIT, commit.encode(), !nextIsReady());
      } catch (CompletionException e) {
        write(Wire.Kind.FAILURE, encode((StoreException) requireNonNull(e.getCause())), true);
      }
    }
  }

  private synchronized @Nullable Waiting next(@Nullable Waiting sent) {
    if (sent != null) {
      waitingBytes -= waiting.removeFirst().bytes;
      notifyAll();
    }
    await(() -> closed || !waiting.isEmpty());
    return waiting.peekFirst();
  }

  private synchronized boolean nextIsReady() {
    Iterator<Waiting> all = waiting.iterator();
    all.next();
    return all.hasNext() && all.next().commit.isDone();
  }

  /** A failed write ends the connection, which the thread that reads it then notices. */
  private void write(Wire.Kind kind, Slice body, boolean flush) {
    try {
      wire.write(kind, body);
      if (flush) {
        wire.flush();
      }
    } catch (IOException e) {
      disconnect.run();
      if (kind == Wire.Kind.DATA) {
        throw new StoreException("the client has gone", e);
      }
    }
  }

  private synchronized void await(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the store's threads are never interrupted", e);
    }
  }

  private static Slice encode(StoreException failure) {
    Reply.Failure reply = new Reply.Failure(failure.reason(), String.valueOf(failure.getMessage()));
    return Fields.sealed(reply);
  }
}
