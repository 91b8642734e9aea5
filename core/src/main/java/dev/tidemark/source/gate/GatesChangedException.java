package dev.tidemark.source.gate;

import dev.tidemark.failure.Retryable;

/** Another relay has stored gates that this one did not go by. It must read the log again. */
public final class GatesChangedException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  GatesChangedException() {
    super("another relay has changed a table's gate, so this one restarts");
  }
}
