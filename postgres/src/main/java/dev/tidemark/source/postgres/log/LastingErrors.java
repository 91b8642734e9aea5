package dev.tidemark.source.postgres.log;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Knows the errors that lie in the log itself, at which every tail would stop. Passing over one
 * loses events for good, so an error that may have another cause is given time to be mended. It
 * outlives a tail, since a race with DDL can give some of the same errors once.
 */
public final class LastingErrors {
  private static final int TRIES = 3;
  private static final Duration PATIENCE = Duration.ofHours(1);

  /** A longer time between two tries was an outage, which says nothing about the error. */
  private static final Duration LONGEST_STEP = Duration.ofMinutes(5);

  private record Failure(long pos, String what) {}

  private @Nullable Failure last;
  private int tries;
  private long lastNanos;
  private long lastedNanos;

  /** Says why, if the server cannot print a row. */
  static Optional<String> unprintable(SourceException error) {
    if (ServerErrors.isBadText(error)) {
      return Optional.of("its text has no UTF-8 equivalent");
    }
    if (ServerErrors.isTooLarge(error)) {
      return Optional.of("it is over 1 GB as text");
    }
    return ServerErrors.isTooDeep(error)
        ? Optional.of("a value is nested too deeply for max_stack_depth")
        : Optional.empty();
  }

  /** Whether the catalog or a malformed value keeps the server from decoding a transaction. */
  static boolean isUndecodable(SourceException error) {
    return unprintable(error).isEmpty()
        && (ServerErrors.isMissingFromCatalog(error) || ServerErrors.isCausedByData(error));
  }

  /** The same, for a stream that only looks ahead. Throws an error that does not lie in the log. */
  static boolean isUndecodableOrThrow(SourceException error) {
    if (!isUndecodable(error) && unprintable(error).isEmpty()) {
      throw error;
    }
    return isUndecodable(error);
  }

  /**
   * Says what is wrong if the error will last. {@code pos} is that of the last commit before it.
   */
  synchronized Optional<String> judge(SourceException error, long pos, long nowNanos) {
    Optional<String> unprintable = unprintable(error);
    if (unprintable.isPresent() || ServerErrors.isIntervention(error)) {
      return unprintable;
    }
    boolean inTheLog = isUndecodable(error);
    // The text of other errors can differ from try to try, as with the name of a file.
    String message = String.valueOf(error.getMessage());
    Failure failure = new Failure(pos, inTheLog ? message : ServerErrors.state(error));
    boolean again = failure.equals(last);
    tries = again ? tries + 1 : 1;
    lastedNanos = again ? lastedNanos + Math.min(nowNanos - lastNanos, LONGEST_STEP.toNanos()) : 0;
    last = failure;
    lastNanos = nowNanos;
    boolean lasts = inTheLog ? tries >= TRIES : lastedNanos >= PATIENCE.toNanos();
    return lasts ? Optional.of(message) : Optional.empty();
  }
}
