package dev.tidemark.cluster;

/**
 * A clock that runs only while a node's own writes come back to it. Another node's silence on this
 * clock is time in which that node could have been heard. A paused listener, a stalled broker and a
 * broken network all stop it.
 */
final class RoundTripClock {
  /** How often to write while the clock is needed. */
  static final long INTERVAL_MILLIS = 100;

  private static final long LONGEST_STEP_MILLIS = 250;
  private static final long PROMPT_MILLIS = 300;
  private static final long OUTAGE_MILLIS = 2000;

  private long lastSentMillis;
  private long lastHeardMillis;
  private long resumeMillis;
  private long provenMillis;

  RoundTripClock(long nowMillis) {
    lastSentMillis = nowMillis;
    lastHeardMillis = nowMillis;
    resumeMillis = nowMillis;
  }

  void hear(long sentMillis, long nowMillis) {
    long silentMillis = nowMillis - lastHeardMillis;
    if (silentMillis > OUTAGE_MILLIS) {
      // The others' clients need time to find the brokers again.
      resumeMillis = nowMillis + OUTAGE_MILLIS;
    }
    long step = Math.clamp(sentMillis - lastSentMillis, 0, LONGEST_STEP_MILLIS);
    if (nowMillis >= resumeMillis) {
      // A write that comes back late says that Kafka is slow, so others' silence proves little. It
      // still counts for an eighth, or a Kafka that is always slow would never let roles move.
      provenMillis += nowMillis - sentMillis <= PROMPT_MILLIS ? step : step / 8;
    }
    lastSentMillis = Math.max(lastSentMillis, sentMillis);
    lastHeardMillis = nowMillis;
  }

  long provenMillis() {
    return provenMillis;
  }

  long lastHeardMillis() {
    return lastHeardMillis;
  }
}
