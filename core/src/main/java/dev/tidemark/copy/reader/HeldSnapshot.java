package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.source.Snapshot;
import org.jspecify.annotations.Nullable;

/** The snapshot that a job holds from one step to the next, if any. */
final class HeldSnapshot {
  private @Nullable Snapshot snapshot;

  /** Takes a new one of the task's table. */
  Snapshot take(JobContext context) {
    return hold(context.session().snapshot(context.capture().shape()));
  }

  Snapshot hold(Snapshot open) {
    snapshot = open;
    return open;
  }

  Snapshot get() {
    return requireNonNull(snapshot);
  }

  @Nullable Snapshot orNull() {
    return snapshot;
  }

  /** It is let go of even if closing fails. */
  void close() {
    Snapshot open = snapshot;
    snapshot = null;
    if (open != null) {
      open.close();
    }
  }
}
