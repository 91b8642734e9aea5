package dev.tidemark.store.commit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.LogBlock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A transaction that has run, on its way to the log and then to readers. */
public final class PendingCommit {
  private final long txid;
  private final long rows;
  private final HeldLocks heldLocks;
  private final boolean writesTables;
  private final List<Slice> blocks;
  private final CompletableFuture<Commit> logged = new CompletableFuture<>();
  private final CompletableFuture<Commit> visible = new CompletableFuture<>();
  private volatile boolean held;
  private long startPos;
  private long dueNanos;

  PendingCommit(long txid, long rows, HeldLocks heldLocks, List<Slice> blocks) {
    this.txid = txid;
    this.rows = rows;
    this.heldLocks = heldLocks;
    this.writesTables = !heldLocks.isEmpty();
    this.blocks = blocks;
  }

  public long txid() {
    return txid;
  }

  /** False if it holds only messages. */
  public boolean writesTables() {
    return writesTables;
  }

  /** What is known of it before it is logged. */
  public Commit unlogged() {
    return new Commit(txid, 0, rows);
  }

  public int bytes() {
    return blocks.stream().mapToInt(Slice::length).sum();
  }

  public CompletableFuture<Commit> logged() {
    return logged;
  }

  public CompletableFuture<Commit> visible() {
    return visible;
  }

  /** While it is held, it can be logged but does not become visible. */
  public void hold(boolean hold) {
    held = hold;
  }

  HeldLocks heldLocks() {
    return heldLocks;
  }

  List<Slice> blocks() {
    return blocks;
  }

  byte[] encode() {
    return LogBlock.encode(txid, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), blocks);
  }

  void noteLogged(long start, long end, long visibleNanos) {
    startPos = start;
    dueNanos = visibleNanos;
    logged.complete(new Commit(txid, end, rows));
  }

  long startPos() {
    return startPos;
  }

  boolean isDue(long nowNanos) {
    return !held && nowNanos - dueNanos >= 0;
  }
}
