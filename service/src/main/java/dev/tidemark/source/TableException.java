package dev.tidemark.source;

/** A table cannot be captured as it is. The message names the cause and the remedy. */
public final class TableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TableException(String message) {
    super(message);
  }
}
