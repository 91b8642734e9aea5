package dev.tidemark.node;

import static java.util.stream.Collectors.toMap;

import dev.tidemark.bytes.DiskCalls;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillException;
import dev.tidemark.bytes.SpillFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether work should be kept from this node because of its disk. For the control thread.
 *
 * <p>One failure is enough, as a role that starts over meets the same spill again, and may take
 * minutes to get there. A call that hangs counts as one. The node then rests, and stays out until a
 * trial spill works. A disk can have room for that and not for a role's, so each rest is twice as
 * long as the last.
 */
final class DiskHealth {
  private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);
  private static final long FIRST_REST_MILLIS = 60_000;
  private static final long LONGEST_REST_MILLIS = 32 * FIRST_REST_MILLIS;
  private static final long TRIAL_INTERVAL_MILLIS = 10_000;
  private static final long HUNG_MILLIS = 5_000;

  /** A longer time between two looks is a pause of this process, and not of the disk. */
  private static final long LONGEST_STEP_MILLIS = 1_000;

  private static final int BLOCK_BYTES = 128 << 10;
  private static final int TRIAL_BYTES = 16 << 20;

  private final Path directory;
  private final Executor trials;
  private final Supplier<Set<Object>> calls;
  private Map<Object, Long> waitedMillis = Map.of();
  private long lookedMillis;
  private long restMillis = FIRST_REST_MILLIS;
  private long trialMillis;
  private @Nullable CompletableFuture<Void> trial;
  private @Nullable String error;

  /**
   * {@code trials} runs them, since a bad disk may hang. {@code calls} is as {@link
   * DiskCalls#underWay}.
   */
  DiskHealth(Path directory, Executor trials, Supplier<Set<Object>> calls) {
    this.calls = calls;
    this.directory = directory;
    this.trials = trials;
  }

  /** Takes note of a role's failure, if the disk caused it. */
  void consider(Throwable failure, long nowMillis) {
    if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(SpillException.class::isInstance)) {
      fail(failure.getMessage(), nowMillis);
    }
  }

  private void fail(@Nullable String why, long nowMillis) {
    error = why;
    trial = null;
    trialMillis = nowMillis + restMillis;
  }

  private void lookAtCalls(long nowMillis) {
    long stepMillis = Math.min(nowMillis - lookedMillis, LONGEST_STEP_MILLIS);
    lookedMillis = nowMillis;
    Map<Object, Long> before = waitedMillis;
    waitedMillis =
        calls.get().stream()
            .collect(
                toMap(call -> call, call -> before.getOrDefault(call, -stepMillis) + stepMillis));
    if (waitedMillis.values().stream().anyMatch(millis -> millis >= HUNG_MILLIS)) {
      fail("cannot spill to " + directory + ": its disk does not answer", nowMillis);
    }
  }

  /** Null if the disk is fit for work. */
  @Nullable String error(long nowMillis) {
    lookAtCalls(nowMillis);
    if (error == null || nowMillis < trialMillis) {
      return error;
    }
    if (trial == null) {
      trial = CompletableFuture.runAsync(this::spill, trials);
    }
    if (!trial.isDone()) {
      return error;
    }
    if (trial.isCompletedExceptionally()) {
      trial = null;
      trialMillis = nowMillis + TRIAL_INTERVAL_MILLIS;
    } else {
      LOG.info("{} takes spills again", directory);
      error = null;
      restMillis = Math.min(2 * restMillis, LONGEST_REST_MILLIS);
    }
    return error;
  }

  private void spill() {
    // Random, or a file system that compresses would need no room for it.
    byte[] block = new byte[BLOCK_BYTES];
    ThreadLocalRandom.current().nextBytes(block);
    try (SpillFile file = new SpillFile(directory)) {
      while (file.size() < TRIAL_BYTES) {
        file.append(Slice.of(block));
      }
    }
  }
}
