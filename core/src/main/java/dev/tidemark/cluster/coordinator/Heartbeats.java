package dev.tidemark.cluster.coordinator;

import dev.tidemark.cluster.CoordinatorState;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.FailoverReadiness;
import dev.tidemark.source.Session;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Writes the heartbeat marks. They move idle tables and the source's slot on, settle doubtful
 * commits, supply barriers and carry roll calls.
 */
public final class Heartbeats {
  public static final long INTERVAL_MILLIS = 100;

  /** Each one reaches every other reader of the log, and some of those pass it on. */
  private static final long IDLE_INTERVAL_MILLIS = 1000;

  private static final long HEADROOM_MILLIS = 1000;

  private final Session session;
  private final CoordinatorState coordinatorState;
  private final Strain strain;
  private final IdleDetector activity;
  private final RollCaller rollCaller;
  private final LongSupplier nanoClock;
  private final HeadroomGauge gauge = new HeadroomGauge();
  private long since;
  private long nextIdleMillis = Long.MIN_VALUE;
  private long nextHeadroomMillis = Long.MIN_VALUE;

  public Heartbeats(
      Session session,
      CoordinatorState coordinatorState,
      Strain strain,
      IdleDetector activity,
      RollCaller rollCaller,
      LongSupplier nanoClock) {
    this.rollCaller = rollCaller;
    this.activity = activity;
    this.session = session;
    this.coordinatorState = coordinatorState;
    this.strain = strain;
    this.nanoClock = nanoClock;
  }

  public void step(long nowMillis) {
    // The source closes this session if it is silent for a few seconds, so a token is taken even
    // when no mark will be written.
    Token token = session.token();
    if (activity.isIdle(nowMillis) && nowMillis < nextIdleMillis) {
      return;
    }
    nextIdleMillis = nowMillis + IDLE_INTERVAL_MILLIS;
    if (since == 0) {
      session.protection().expireWhenIdle();
    }
    byte[] mark =
        new Mark.Heartbeat(token, since, List.of(), rollCaller.call(session, nowMillis)).encode();
    long startNanos = nanoClock.getAsLong();
    since = session.mark(List.of(mark));
    strain.addCommit((nanoClock.getAsLong() - startNanos) / 1000);
    if (nowMillis >= nextHeadroomMillis) {
      nextHeadroomMillis = nowMillis + HEADROOM_MILLIS;
      session.protection().tidy(startNanos);
      coordinatorState.setPlaces(session.protection().places(coordinatorState.connectionLimit()));
      OptionalLong headroom = session.protection().headroomBytes();
      coordinatorState.setHeadroom(
          headroom.isEmpty()
              ? null
              : gauge.read(
                  nowMillis, since, headroom.getAsLong(), session.protection().oldestWrite()));
      coordinatorState.setFailover(
          session.protection().failoverReadiness().map(FailoverReadiness::sentence).orElse(null));
    }
  }
}
