package dev.tidemark.merge.delivery;

import dev.tidemark.failure.Retryable;

/** This owner must commit no more. The next takeover finds out whether anything has been lost. */
public final class HoleException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public HoleException(Destination in) {
    super("cannot write to Kafka: the topic " + in.topic() + " may have lost its last records");
  }
}
