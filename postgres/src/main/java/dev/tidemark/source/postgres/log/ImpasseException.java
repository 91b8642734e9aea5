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

  ImpasseException(String message) {
    super(message);
  }

  SourceException asErrorInTheLog() {
    String message = String.valueOf(getMessage());
    return new SourceException(message, new SQLException(message, DATA_EXCEPTION));
  }
}
