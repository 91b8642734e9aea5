package dev.tidemark.upgrade;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.merge.shard.ShardRunner;
import java.nio.file.Path;
import java.time.Duration;

/** Runs the present merger on a shard's upgraded state, up to where the old one's output ends. */
final class ShardReplay {
  /** A merger that gets no further for this long has come to the end of the journal. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private ShardReplay() {}

  /** Returns that position. Throws unless the merger has used as many seqs there as the old one. */
  static long run(int shard, OldStore.Replay replay, Path spillDirectory) {
    long budgetBytes = Runtime.getRuntime().maxMemory() / 4;
    try (ShardRunner runner =
        new ShardRunner(shard, replay.log(), (_, _, _, _) -> {}, budgetBytes, spillDirectory)) {
      long movedMillis = nowMillis();
      while (!runner.isAtRest() || !replay.isPastTails()) {
        long before = replay.batchesRead();
        LargeRowLock.step(() -> {
          runner.step(nowMillis());
          return runner;
        });
        if (replay.batchesRead() != before) {
          movedMillis = nowMillis();
        } else if (nowMillis() - movedMillis > PATIENCE.toMillis()) {
          throw new RefusedException("its journal ends before its output does");
        }
      }
      return runner.pos();
    }
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }
}
