package dev.tidemark.store.protocol;

/** A request that the store did not carry out. The message holds no row value. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** After any but {@code CONNECTION} and {@code DENIED}, the connection can still be used. */
  public enum Reason {
    /** The connection failed. A commit that was under way may or may not have happened. */
    CONNECTION,
    DENIED,
    INVALID,
    NO_SUCH_TABLE,
    DUPLICATE,
    /** The log no longer holds the position, or the shared snapshot has been closed. */
    EXPIRED,
    /** A replica has not caught up yet. */
    BEHIND
  }

  private final Reason reason;

  public StoreException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public StoreException(String message, Throwable cause) {
    super(message, cause);
    this.reason = Reason.CONNECTION;
  }

  public static StoreException invalid(String message) {
    return new StoreException(Reason.INVALID, message);
  }

  public Reason reason() {
    return reason;
  }
}
