package dev.tidemark.follow.journal;

import dev.tidemark.failure.Retryable;

/** A role must not run, as a {@link Halt} covers it. */
public final class HaltedException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public HaltedException(Halt halt) {
    super(halt.sentence());
  }
}
