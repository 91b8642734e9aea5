package dev.tidemark.shard;

/** Kafka no longer has a part of the journal that a merger needs. */
public final class JournalLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public JournalLostException(String message) {
    super(message);
  }
}
