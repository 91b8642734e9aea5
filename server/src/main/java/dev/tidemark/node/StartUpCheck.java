package dev.tidemark.node;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A node's first seconds. If it is the first coordinator and cannot set the source up, it was
 * started wrongly, and should exit with the reason. For the control thread.
 */
final class StartUpCheck {
  private static final long LASTS_MILLIS = 10_000;

  private final BooleanSupplier reachedBefore;
  private final long endsMillis;
  private boolean ended;

  /** {@code reachedBefore} tells an outage from a mistake. */
  StartUpCheck(BooleanSupplier reachedBefore, long nowMillis) {
    this.reachedBefore = reachedBefore;
    endsMillis = nowMillis + LASTS_MILLIS;
  }

  /** Another node leads, so this one has joined a cluster that works. */
  void end() {
    ended = true;
  }

  /** Throws the failure, if there is one and it is to end the node. */
  void check(Supplier<Optional<RuntimeException>> setUpFailure, long nowMillis) {
    if (!ended && nowMillis < endsMillis) {
      setUpFailure.get().ifPresent(this::judge);
    }
  }

  private void judge(RuntimeException failure) {
    if (!reachedBefore.getAsBoolean()) {
      throw failure;
    }
    end();
  }
}
