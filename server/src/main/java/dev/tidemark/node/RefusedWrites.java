package dev.tidemark.node;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.merge.shard.ShardRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Carries the writes that topics have refused from one run of a shard to the next, which fails
 * their tables before it gets that far. A run may end before its failure of a table is committed,
 * so they add up. For one thread at a time.
 */
final class RefusedWrites {
  private final String pipeline;
  private final List<Merger.Refusal> known = new ArrayList<>();

  RefusedWrites(String pipeline) {
    this.pipeline = pipeline;
  }

  /**
   * A run that ends in any other way shows that something else is wrong, and they are forgotten.
   */
  Worker.Run run(Supplier<ShardRunner> opener) {
    List<Merger.Refusal> earlier = List.copyOf(known);
    known.clear();
    ShardRunner runner = opener.get();
    earlier.forEach(runner::avoid);
    return new Worker.Run(
        nowMillis -> {
          try {
            runner.step(nowMillis);
          } catch (RefusedWriteException e) {
            if (!e.concernsAll(pipeline)) {
              known.addAll(runner.refusals(e::concerns, String.valueOf(e.getMessage())));
            }
            throw e;
          }
        },
        runner::close);
  }
}
