package dev.tidemark.merge.delivery;

import java.util.Optional;

/**
 * A track's parked records. They are all of its own that the shard's partition of parked records
 * has from the offset {@code from} on, and below {@code end}.
 *
 * @param reason why its topic last refused the first of them
 */
public record Backlog(long from, long end, long bytes, String reason) {
  /** What is left once its topic has taken so many bytes, up to the offset {@code next}. */
  Optional<Backlog> restFrom(long next, long takenBytes, String why) {
    return next < end
        ? Optional.of(new Backlog(next, end, bytes - takenBytes, why))
        : Optional.empty();
  }
}
