package dev.tidemark.node;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.merge.shard.ShardRunner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Carries the writes that topics have refused from one run of a shard to the next, which fails
 * their tables before it gets that far. A run may end before its failure of a table is committed,
 * so they add up. For one thread at a time.
 */
final class RefusedWrites {
  /** A failed table costs a fresh copy, so its shard first waits this long for a missing right. */
  private static final long PATIENCE_MILLIS = 30_000;

  /** At most this much of the time between two denials counts, as the right may have been back. */
  private static final long STEP_MILLIS = 5_000;

  /** It is over once the shard has stored all that it had {@code emitted} when it was refused. */
  private record Denial(long emitted, long lastMillis, long waitedMillis) {}

  private final String pipeline;
  private final List<Merger.Refusal> known = new ArrayList<>();
  private final Map<String, Denial> denials = new HashMap<>();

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
            denials.values().removeIf(denial -> denial.emitted() <= runner.storedEmitted());
            runner.step(nowMillis);
          } catch (RefusedWriteException e) {
            if (!e.concernsAll(pipeline)
                && (!e.isDenial() || hasLasted(e, runner.emitted(), nowMillis))) {
              known.addAll(runner.refusals(e::concerns, String.valueOf(e.getMessage())));
            }
            throw e;
          }
        },
        runner::close);
  }

  /** Topics that are denied together wait together, though each run blames only one. */
  private boolean hasLasted(RefusedWriteException denial, long emitted, long nowMillis) {
    denial.topics().forEach(topic -> count(topic, emitted, nowMillis));
    return requireNonNull(denials.get(denial.topic())).waitedMillis() >= PATIENCE_MILLIS;
  }

  private void count(String topic, long emitted, long nowMillis) {
    Denial last = denials.getOrDefault(topic, new Denial(emitted, nowMillis, 0));
    long waitedMillis = last.waitedMillis() + Math.min(nowMillis - last.lastMillis(), STEP_MILLIS);
    denials.put(topic, new Denial(Math.max(emitted, last.emitted()), nowMillis, waitedMillis));
  }
}
