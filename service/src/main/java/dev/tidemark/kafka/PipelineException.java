package dev.tidemark.kafka;

/** Kafka did not do what was asked. The message is one line for an operator. */
public final class PipelineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public PipelineException(String message) {
    super(message);
  }

  public PipelineException(String message, Throwable cause) {
    super(message, cause);
  }
}
