package dev.tidemark.source.postgres.log;

import dev.tidemark.source.SourceException;
import java.sql.SQLException;

/**
 * This tail cannot go past something in the log. The next one can if the cause is real. If it is a
 * forged message, every tail would stop there, so {@link LastingErrors} must judge it.
 */
final class ImpasseException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final String DATA_EXCEPTION = "22000";

  private static final String PROTOCOL_VIOLATION = "08P01";

  private final String state;

  ImpasseException(String message) {
    this(message, DATA_EXCEPTION);
  }

  private ImpasseException(String message, String state) {
    super(message);
    this.state = state;
  }

  /** For what another release may be able to decode, so that an operator gets time to try one. */
  static ImpasseException undecodable(String message) {
    return new ImpasseException(message, PROTOCOL_VIOLATION);
  }

  SourceException asErrorInTheLog() {
    String message = String.valueOf(getMessage());
    return new SourceException(message, new SQLException(message, state));
  }
}
