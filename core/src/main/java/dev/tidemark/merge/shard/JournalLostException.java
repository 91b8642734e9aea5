package dev.tidemark.merge.shard;

import dev.tidemark.failure.Retryable;

/** Kafka no longer has a part of the journal that a merger needs. */
public final class JournalLostException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public JournalLostException(String message) {
    super(message);
  }
}
