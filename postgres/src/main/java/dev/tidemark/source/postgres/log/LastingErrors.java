package dev.tidemark.source.postgres.log;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Knows the errors that lie in the log itself, at which every tail would stop. Passing over one
 * loses events for good, so any other is taken to pass, however long it lasts. It outlives a tail,
 * since a race with DDL can give some of the same errors once.
 */
public final class LastingErrors {
  private static final int TRIES = 3;

  private record Failure(long pos, String message) {}

  private @Nullable Failure last;
  private int tries;

  /**
   * Says what is wrong if the error will last. {@code pos} is that of the last commit before it.
   */
  synchronized Optional<String> judge(SourceException error, long pos) {
    if (ServerErrors.isBadText(error)) {
      return Optional.of("its text has no UTF-8 equivalent");
    }
    if (ServerErrors.isTooLarge(error)) {
      return Optional.of("it is over 1 GB as text");
    }
    if (!ServerErrors.isMissingFromCatalog(error)) {
      return Optional.empty();
    }
    Failure failure = new Failure(pos, String.valueOf(error.getMessage()));
    tries = failure.equals(last) ? tries + 1 : 1;
    last = failure;
    return tries < TRIES ? Optional.empty() : Optional.of(failure.message());
  }
}
