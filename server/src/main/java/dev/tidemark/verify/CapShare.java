package dev.tidemark.verify;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The bytes a second that verifying may read, or zero for no cap. While it is connected, the
 * coordinator holds the nodes to half of the cap. It takes their half too if they have nothing to
 * read, and shares all that with other commands. For one thread.
 */
public final class CapShare implements LongSupplier {
  private static final long LOOK_NANOS = 500_000_000;

  private final long cap;
  private final ProgressView progress;
  private final int shards;
  private final IntSupplier commands;
  private long lookedNanos = System.nanoTime() - LOOK_NANOS;
  private long share;

  public CapShare(long cap, ProgressView progress, int shards, IntSupplier commands) {
    this.commands = commands;
    this.cap = cap;
    this.progress = progress;
    this.shards = shards;
  }

  @Override
  public long getAsLong() {
    if (cap > 0 && System.nanoTime() - lookedNanos >= LOOK_NANOS) {
      boolean nodesRead = progress.allLanes(shards).anyMatch(LaneProgress::beingRead);
      share = Math.ceilDiv(cap, (nodesRead ? 2L : 1L) * Math.max(1, commands.getAsInt()));
      lookedNanos = System.nanoTime();
    }
    return share;
  }
}
