package dev.tidemark.source.postgres.log;

/**
 * How long the tail leaves its socket alone once it has emptied it. For one thread.
 *
 * <p>The server sends each change by itself, and a packet for each costs it twice as much as the
 * decoding. If nobody reads for long enough, TCP holds the changes back in the server's buffer,
 * where they are joined. So the pause grows while the server is behind. It shrinks when the server
 * falls silent, as it does when that buffer is full. All times are from the server's clock.
 */
public final class ReadPause {
  public static final long SHORTEST_MICROS = 1_000;
  public static final long LONGEST_MICROS = 16_000;
  private static final long USUAL_SILENCE_MICROS = 400;
  private static final long BEHIND_MICROS = 100_000;

  private long pauseMicros = SHORTEST_MICROS;
  private long lastSentMicros;
  private long longestSilenceMicros;
  private boolean behind;

  /** Notes a message, and when the last transaction up to it was committed. */
  public void sent(long sentMicros, long commitMicros) {
    longestSilenceMicros = Math.max(longestSilenceMicros, sentMicros - lastSentMicros);
    lastSentMicros = sentMicros;
    behind = sentMicros - commitMicros > BEHIND_MICROS;
  }

  /** Goes by the messages since the last call. */
  public long nextMicros() {
    long stepMicros = pauseMicros / 8;
    boolean stalled = longestSilenceMicros > Math.max(USUAL_SILENCE_MICROS, stepMicros);
    long steppedMicros = pauseMicros + (stalled ? -stepMicros : stepMicros);
    pauseMicros =
        behind ? Math.clamp(steppedMicros, SHORTEST_MICROS, LONGEST_MICROS) : SHORTEST_MICROS;
    longestSilenceMicros = 0;
    behind = false;
    return pauseMicros;
  }
}
