package dev.tidemark.cluster.coordinator;

import dev.tidemark.cluster.CoordinatorState;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.StandbyWatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one standby's {@link Brake}. It is connected only while that standby is being read, as a
 * listed server may be the primary just now, whose connections are all spoken for.
 */
public final class StandbyGuard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyGuard.class);
  public static final long INTERVAL_MILLIS = 100;
  private static final long LINGER_MILLIS = 2000;

  private final String standby;
  private final Supplier<StandbyWatch> connect;
  private final CoordinatorState coordinatorState;
  private final Strain strain = Strain.ofStandby();
  private final Brake brake;
  private @Nullable StandbyWatch watch;
  private long untilMillis = Long.MIN_VALUE;

  public StandbyGuard(
      String standby, Supplier<StandbyWatch> connect, CoordinatorState coordinatorState) {
    this.standby = standby;
    this.connect = connect;
    this.coordinatorState = coordinatorState;
    brake = new Brake(standby, strain);
  }

  public void step(long nowMillis) {
    long bytesPerSecond = coordinatorState.readBytesPerSecond(standby);
    untilMillis = bytesPerSecond > 0 ? nowMillis + LINGER_MILLIS : untilMillis;
    if (nowMillis < untilMillis) {
      sample();
    } else {
      close();
    }
    coordinatorState.setBrake(standby, brake.step(bytesPerSecond, nowMillis));
  }

  /** Readers fail on such a standby too, and they report it and turn to another. */
  private void sample() {
    try {
      watch = watch == null ? connect.get() : watch;
      strain.addCommit(watch.replayLagMicros());
      strain.addWorking(watch.working());
    } catch (SourceException e) {
      LOG.debug("the standby {} could not be watched", standby, e);
      close();
    }
  }

  @Override
  public void close() {
    if (watch != null) {
      watch.close();
      watch = null;
    }
  }
}
