package dev.tidemark.cluster.coordinator;

import dev.tidemark.cluster.CoordinatorState;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import java.util.OptionalLong;

/**
 * Protects the source from Tidemark: ends the connections of dead nodes, and watches how the
 * writers fare. The {@link Heartbeats} use its connection too, once there is room for the
 * coordinator's work. Close it once a step has thrown.
 */
public final class SourceGuard implements AutoCloseable {
  public static final long INTERVAL_MILLIS = 50;
  private static final long YIELD_MILLIS = 200;
  private static final long SETTINGS_MILLIS = 5000;

  /** The coordinator's other connection, and the spare. */
  private static final int NEEDED_PLACES = 2;

  /** A predecessor that is alive closes its connections well within this. */
  private static final long SETTLE_MILLIS = 500;

  private final Session session;
  private final CoordinatorState coordinatorState;
  private final Strain strain;
  private final Brake brake;
  private final Heartbeats heartbeats;
  private boolean beating;
  private long nextBeatMillis = Long.MIN_VALUE;
  private long nextYieldMillis = Long.MIN_VALUE;
  private long nextSettingsMillis = Long.MIN_VALUE;
  private boolean waitsForStandbys;
  private OptionalLong firstMillis = OptionalLong.empty();

  public SourceGuard(
      Session session,
      CoordinatorState coordinatorState,
      Strain strain,
      Brake brake,
      Heartbeats heartbeats) {
    this.heartbeats = heartbeats;
    this.brake = brake;
    this.session = session;
    this.coordinatorState = coordinatorState;
    this.strain = strain;
  }

  public void step(long nowMillis) {
    if (firstMillis.isEmpty()) {
      firstMillis = OptionalLong.of(nowMillis);
      session.protection().expireWhenIdle();
    }
    coordinatorState.pendingDisconnects().carryOut(session.protection()::disconnect, nowMillis);
    if (!coordinatorState.settled()) {
      if (session.protection().places(coordinatorState.connectionLimit()).free() < NEEDED_PLACES
          && nowMillis - firstMillis.getAsLong() < SETTLE_MILLIS) {
        return;
      }
      coordinatorState.settle();
    }
    if (nowMillis >= nextYieldMillis) {
      nextYieldMillis = nowMillis + YIELD_MILLIS;
      strain.addWorking(session.protection().yieldToWriters());
    }
    strain.addWriting(session.protection().writing());
    long startingBytesPerSecond = coordinatorState.startingBytesPerSecond();
    if (startingBytesPerSecond > 0) {
      brake.makeRoom(startingBytesPerSecond, nowMillis);
    }
    applyBrake(nowMillis);
    coordinatorState.setPublishingPace(brake.publishingPace(nowMillis));
    beating |= coordinatorState.cleared() && coordinatorState.prepared();
    if (beating && nowMillis >= nextBeatMillis) {
      nextBeatMillis = nowMillis + Heartbeats.INTERVAL_MILLIS;
      heartbeats.step(nowMillis);
    }
  }

  /** Reads on a standby can slow the writers only if their commits wait for it. */
  private void applyBrake(long nowMillis) {
    if (nowMillis >= nextSettingsMillis) {
      nextSettingsMillis = nowMillis + SETTINGS_MILLIS;
      waitsForStandbys = session.protection().waitsForStandbys();
    }
    long read =
        waitsForStandbys
            ? coordinatorState.readBytesPerSecond()
            : coordinatorState.readBytesPerSecond(Source.PRIMARY);
    long cap = brake.step(read, nowMillis);
    coordinatorState.setBrakeOnAll(waitsForStandbys ? cap : 0);
    coordinatorState.setBrake(Source.PRIMARY, waitsForStandbys ? 0 : cap);
  }

  @Override
  public void close() {
    session.close();
  }
}
