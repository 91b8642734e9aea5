package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Bulletin;
import dev.tidemark.source.Session.Writing;
import java.util.DoubleSummaryStatistics;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class BrakeTest {
  private static final double FULL_MB_S = 600;

  private final Bulletin bulletin = new Bulletin(11, true);
  private final Random random = new Random(1);
  private Brake brake = new Brake(10, bulletin);
  private long nowMillis;

  /** The copy's rates in MB/s, at 2,000 transactions a second whose milliseconds depend on it. */
  private DoubleSummaryStatistics run(int seconds, boolean copying, DoubleUnaryOperator millis) {
    DoubleSummaryStatistics rates = new DoubleSummaryStatistics();
    bulletin.setReaderSessions(copying ? 11 : 0);
    for (int step = 0; step < 5 * seconds; step++, nowMillis += 200) {
      long cap = bulletin.brakeBytesPerSecond() >> 20;
      double rate = cap == 0 ? FULL_MB_S : Math.min(FULL_MB_S, (double) cap);
      double writers = 2 * millis.applyAsDouble(copying ? rate : 0);
      double sampled = Math.max(0, writers + random.nextGaussian() * Math.sqrt(writers / 8));
      brake.add(new Writing(0.2, 8, 0.2 * sampled, 400), nowMillis);
      rates.accept(rate);
    }
    return rates;
  }

  @Test
  void aSourceWithNoWritersIsReadAtFullSpeedFromTheStart() {
    assertThat(run(30, true, _ -> 0).getMin()).isEqualTo(FULL_MB_S);
  }

  @Test
  void aSourceThatCopesIsSoonReadAtFullSpeed() {
    run(30, true, _ -> 2);
    assertThat(run(300, true, _ -> 2).getAverage()).isGreaterThan(0.9 * FULL_MB_S);
  }

  @Test
  void theRateSettlesWhereWritesBeginToSlow() {
    run(30, false, _ -> 2);
    assertThat(run(300, true, rate -> 2 + rate / 1000).getAverage()).isBetween(50.0, 200.0);
  }

  @Test
  void strainThatTheCopyDoesNotCauseDoesNotStarveIt() {
    run(30, false, _ -> 2);
    run(60, true, _ -> 10);
    assertThat(run(120, true, _ -> 10).getAverage()).isGreaterThan(0.8 * FULL_MB_S);
  }

  @Test
  void aBadMomentBeforeTheCopyDoesNotExcuseItForGood() {
    run(30, false, _ -> 20);
    run(300, true, _ -> 2);
    run(10, true, rate -> 2 + rate / 100);
    assertThat(run(60, true, rate -> 2 + rate / 100).getAverage()).isLessThan(100);
  }

  @Test
  void aCopyBesideWritersBeginsWithOneReadAndNeverLosesOne() {
    run(30, false, _ -> 2);
    assertThat(bulletin.brakeSlots()).isOne();
    run(60, true, _ -> 2);
    assertThat(run(20, true, rate -> 2 + rate / 10).getMin()).isLessThan(64);
    assertThat(bulletin.brakeSlots()).isEqualTo(11);
  }

  @Test
  void zeroTurnsItOff() {
    brake = new Brake(0, bulletin);
    assertThat(run(30, true, rate -> 2 + rate).getMin()).isEqualTo(FULL_MB_S);
  }
}
