package dev.tidemark.follow.relay;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.JournalWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The way to the journal, with a detour for a huge transaction. Its batches go to disk, which takes
 * them far faster than one Kafka partition does, and are fed to the journal from there. Meanwhile
 * the log is read on, so only the shards that the transaction touches wait for it.
 */
final class Outbox implements AutoCloseable {
  /** So many batches of a split transaction go straight out. */
  private static final int DIRECT_BATCHES = 16;

  /**
   * Other shards can keep the journal busy for good, so a batch from disk follows each time that
   * they have sent this much, which is about its own size.
   */
  private static final int PASSING_BYTES = 512 << 10;

  private record Held(int shard, long offset) {}

  /** The appends from the first number on are all durable once the second many are. */
  private record Detour(long fromAppends, long untilAppends) {}

  private final JournalWriter journal;
  private final Path spillDirectory;
  private final Deque<Held> held = new ArrayDeque<>();
  private final BitSet heldShards = new BitSet();
  private final Deque<Detour> detours = new ArrayDeque<>();
  private @Nullable SpillFile file;
  private long appends;
  private long sent;
  private long detourFrom;
  private long detourPos;
  private long limitBytes;
  private long splitPos;
  private int splits;
  private long passedBytes;

  Outbox(JournalWriter journal, Path spillDirectory) {
    this.journal = journal;
    this.spillDirectory = spillDirectory;
  }

  int shards() {
    return journal.shards();
  }

  long appends() {
    return appends;
  }

  boolean isHolding() {
    return file != null;
  }

  /** The batch reaches {@code to}. */
  void append(int shard, byte[] batch, Cursor to) {
    if (!to.betweenTransactions()) {
      splits = to.pos() == splitPos ? splits + 1 : 1;
      splitPos = to.pos();
    }
    boolean huge = !to.betweenTransactions() && splits > DIRECT_BATCHES;
    // The disk holds one such transaction, and at most as much again behind it.
    if (file != null && to.pos() > detourPos && (huge || file.size() > limitBytes)) {
      while (file != null) {
        sendHeld();
      }
    }
    if (huge && file == null) {
      file = new SpillFile(spillDirectory);
      detourFrom = appends;
      detourPos = to.pos();
    }
    appends++;
    if (file != null && (huge || heldShards.get(shard))) {
      hold(file, shard, batch);
      limitBytes = huge ? 2 * file.size() : limitBytes;
      // One stays, or a journal that keeps up would have a file made and deleted for each batch.
      while (held.size() > 1 && !journal.hasBacklog()) {
        sendHeld();
      }
    } else {
      send(shard, batch);
      passedBytes += batch.length;
      if (file != null && passedBytes >= PASSING_BYTES) {
        sendHeld();
      }
    }
  }

  /** Sends as much from disk as keeps the way clear for the other shards. */
  void pump() {
    while (file != null && !journal.hasBacklog()) {
      sendHeld();
    }
  }

  /** Blocks until all is durable that is not held on disk. */
  void awaitDurable() {
    journal.awaitDurable();
  }

  /** How many of the appends, counted from the first, are durable. */
  long durable() {
    long durable = journal.durable();
    detours.removeIf(detour -> detour.untilAppends() <= durable);
    if (!detours.isEmpty()) {
      return Math.min(durable, detours.getFirst().fromAppends());
    }
    return file == null ? durable : Math.min(durable, detourFrom);
  }

  @Override
  public void close() {
    try (journal) {
      if (file != null) {
        file.close();
      }
    }
  }

  private void hold(SpillFile target, int shard, byte[] batch) {
    long offset = target.size();
    target.append(Slice.of(batch));
    held.add(new Held(shard, offset));
    heldShards.set(shard);
  }

  private void sendHeld() {
    SpillFile source = requireNonNull(file);
    Held next = held.removeFirst();
    passedBytes = 0;
    send(next.shard(), source.blocksFrom(next.offset()).next().toArray());
    if (held.isEmpty()) {
      source.close();
      file = null;
      heldShards.clear();
      detours.add(new Detour(detourFrom, sent));
    }
  }

  private void send(int shard, byte[] batch) {
    journal.append(shard, batch);
    sent++;
  }
}
