package dev.tidemark.store.rows;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.LogBlock;
import dev.tidemark.store.protocol.LogSplitter;
import dev.tidemark.store.protocol.Visibility;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Brings a checkpoint's rows up to a later visibility, from the log. Commits that the target does
 * not see wait for a later target. That keeps each row's changes in log order, because a commit
 * holds its locks until it is visible.
 */
public final class Replay {
  /** The target of a recovery, after which no logged commit is still invisible. */
  public static final Visibility EVERYTHING = new Visibility(Long.MAX_VALUE, List.of());

  private final Applier applier;
  private final Visibility checkpointed;
  private final LogSplitter splitter;
  private List<LogBlock> unseen = new ArrayList<>();

  public Replay(Applier applier, Checkpoint checkpoint) {
    this.applier = applier;
    checkpointed = checkpoint.visibility();
    splitter = new LogSplitter(checkpoint.replayPos());
  }

  /** The position of the next byte of the log that it needs. */
  public long pos() {
    return splitter.fedPos();
  }

  /**
   * Applies what the target sees, all of which lies at or below {@code logEnd}. If {@code log},
   * which gives the bytes after a position, throws, this can be called again with a later target.
   */
  public void advance(Visibility target, long logEnd, LongFunction<Slice> log) {
    List<LogBlock> waiting = unseen;
    unseen = new ArrayList<>();
    waiting.forEach(block -> take(block, target));
    applier.write();
    while (splitter.fedPos() < logEnd) {
      splitter.feed(log.apply(splitter.fedPos()));
      for (LogBlock block = splitter.next(); block != null; block = splitter.next()) {
        if (!checkpointed.sees(block.txid())) {
          take(target.sees(block.txid()) ? block : block.copy(), target);
        }
      }
      applier.write();
    }
  }

  private void take(LogBlock block, Visibility target) {
    if (target.sees(block.txid())) {
      applier.apply(block.pos(), block.entries());
    } else {
      unseen.add(block);
    }
  }
}
