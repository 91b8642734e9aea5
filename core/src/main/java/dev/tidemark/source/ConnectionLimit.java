package dev.tidemark.source;

import dev.tidemark.source.Session.Listing;
import java.util.Collection;
import java.util.OptionalInt;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * How many connections the whole cluster may hold. That is {@code source.max_connections} if it is
 * set. Otherwise the data says how many are worth having, and the server how many it can spare.
 *
 * @param least what it is on any server
 * @param most what it is on a server with room
 */
public record ConnectionLimit(int least, int most) {
  private static final int LEAST_READERS = 10;
  private static final int MOST_READERS = 160;

  /** The least readers serve up to this much, and twice as many serve twice as much. */
  private static final long BYTES_OF_LEAST_READERS = 16_000_000_000L;

  /** The limit while the data's size is not known. */
  public static int least(OptionalInt configured) {
    return configured.orElse(LEAST_READERS + Source.RESERVED_CONNECTIONS);
  }

  /** It asks for the captured tables only if the config leaves the limit unset. */
  public static ConnectionLimit of(
      OptionalInt configured, Supplier<? extends Collection<Listing>> included) {
    int least = least(configured);
    if (configured.isPresent()) {
      return new ConnectionLimit(least, least);
    }
    long bytes = included.get().stream().mapToLong(Listing::bytes).sum();
    int readers = LEAST_READERS;
    while (readers < MOST_READERS && bytes > BYTES_OF_LEAST_READERS * readers / LEAST_READERS) {
      readers *= 2;
    }
    return new ConnectionLimit(least, readers + Source.RESERVED_CONNECTIONS);
  }

  /** It asks how many the server can spare only if that matters. */
  public int within(IntSupplier spare) {
    return least == most ? least : Math.clamp(spare.getAsInt(), least, most);
  }
}
