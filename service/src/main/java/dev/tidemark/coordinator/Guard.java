package dev.tidemark.coordinator;

import dev.tidemark.cluster.Bulletin;
import dev.tidemark.source.Session;

/**
 * Protects the source from Tidemark: ends the connections of dead nodes, and the reads that writers
 * are waiting for. Its connection writes nothing, so nothing can hold it up. Close it once a step
 * has thrown.
 */
public final class Guard implements AutoCloseable {
  public static final long INTERVAL_MILLIS = 50;
  private static final long YIELD_MILLIS = 200;

  private final Session session;
  private final Bulletin bulletin;
  private final Throttle throttle;
  private long nextYieldMillis = Long.MIN_VALUE;

  public Guard(Session session, Bulletin bulletin, Throttle throttle) {
    this.session = session;
    this.bulletin = bulletin;
    this.throttle = throttle;
  }

  public void step(long nowMillis) {
    bulletin.carryOutDismissals(session::disconnect, nowMillis);
    if (nowMillis >= nextYieldMillis) {
      nextYieldMillis = nowMillis + YIELD_MILLIS;
      throttle.busyWriters(session.yieldToWriters(), nowMillis);
    }
  }

  @Override
  public void close() {
    session.close();
  }
}
