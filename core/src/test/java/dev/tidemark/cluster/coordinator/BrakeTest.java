package dev.tidemark.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.Protection.Writing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** A model of a source with 2,000 transactions a second, whose signs depend on the MB/s read. */
class BrakeTest {
  private static final double FULL = 600;
  private static final int SEEDS = 10;
  private static final int STEP_MILLIS = 50;

  private final Random random = new Random();
  private Strain strain = new Strain(10);
  private Brake brake = new Brake("db", strain);
  private long nowMillis;

  /** A cap takes 300 ms to reach the readers. */
  private final Deque<Long> caps = new ArrayDeque<>(Collections.nCopies(6, 0L));

  /** In each step. */
  private double transactions = 100;

  /** How many a sample finds, from their mean number. */
  private DoubleUnaryOperator writers =
      mean -> Math.max(0, mean + random.nextGaussian() * Math.sqrt(mean));

  private DoubleUnaryOperator writeMillis = _ -> 0;
  private DoubleUnaryOperator commitMillis = _ -> 1;
  private DoubleUnaryOperator working = _ -> 4;
  private BooleanSupplier syncing = () -> false;

  @BeforeEach
  void seed(RepetitionInfo repetition) {
    random.setSeed(repetition.getCurrentRepetition());
  }

  @RepeatedTest(SEEDS)
  void aSourceWithNoWritersIsReadAtFullSpeedThroughout() {
    commitMillis = rate -> 1 + rate / 500;
    assertThat(copy(300).min()).hasValue(FULL);
  }

  @RepeatedTest(SEEDS)
  void signsThatRiseMildlyWithTheRateBringNoCut() {
    commitMillis = rate -> 1 + 1.1 * rate / FULL;
    working = rate -> rate > FULL / 2 ? 5 : 4;
    rest(5);
    assertThat(copy(300).min()).hasValue(FULL);
  }

  @RepeatedTest(SEEDS)
  void aSourceThatCopesIsReadAtFullSpeedWithinSeconds() {
    writeMillis = _ -> 2;
    assertThat(copy(2).skip(10).max().orElseThrow()).isLessThanOrEqualTo(8);
    assertThat(copy(10).max()).hasValue(FULL);
    assertThat(mean(copy(300))).isGreaterThan(0.9 * FULL);
  }

  @RepeatedTest(SEEDS)
  void whileTablesStartTheRateGrowsOnlyToWhatKeepsUpWithThemAndAfterwardsToFullSpeed() {
    writeMillis = _ -> 2;
    rest(10);
    writeMillis = whileStarting(96, _ -> 2.5);
    DoubleSummaryStatistics starting = copy(30).summaryStatistics();
    assertThat(starting.getMax()).isEqualTo(96);
    assertThat(starting.getAverage()).isGreaterThan(0.6 * 96);
    writeMillis = _ -> 2;
    assertThat(copy(8).max()).hasValue(FULL);
  }

  @RepeatedTest(SEEDS)
  void whileTablesStartSmallOnesAreReadSlowlyAndHugeOnesAtFullSpeed() {
    writeMillis = _ -> 2;
    rest(10);
    writeMillis = whileStarting(1, _ -> 2);
    assertThat(copy(20).max()).hasValue(8);
    writeMillis = whileStarting(700_000, _ -> 2);
    assertThat(copy(15).max()).hasValue(FULL);
  }

  @RepeatedTest(SEEDS)
  void tablesThatStartDuringACopyLeaveItTheRateThatItHasReached() {
    writeMillis = _ -> 2;
    copy(30);
    writeMillis = whileStarting(96, _ -> 2);
    assertThat(mean(copy(20))).isGreaterThan(0.8 * FULL);
  }

  @RepeatedTest(SEEDS)
  void harmThatTheCopyDoesWhileTablesStartIsFound() {
    writeMillis = _ -> 2;
    rest(10);
    writeMillis = whileStarting(96, rate -> rate > 50 ? 5 : 2);
    copy(20);
    assertThat(share(copy(60), rate -> rate > 50)).isZero();
  }

  @RepeatedTest(SEEDS)
  void theRateSettlesWhereWritesBeginToSlow() {
    writeMillis = rate -> 2 + rate / 1000;
    rest(30);
    assertThat(mean(copy(300))).isBetween(50.0, 200.0);
  }

  @RepeatedTest(SEEDS)
  void aTailOfItsOwnLeavesTheSourceMoreRoom() {
    writeMillis = rate -> 2 + rate / 1500;
    commitMillis = _ -> nowMillis % 1000 == 0 ? 9 : 1;
    rest(30);
    assertThat(mean(copy(300))).isGreaterThan(0.85 * FULL);
  }

  @RepeatedTest(SEEDS)
  void aHugeTailDoesNotFreeTheCopy() {
    writeMillis = rate -> 2 + rate / 200;
    commitMillis = _ -> nowMillis % 1000 == 0 ? 100 : 1;
    rest(30);
    assertThat(mean(copy(300))).isLessThan(200);
  }

  @RepeatedTest(SEEDS)
  void aTailThatTheCopyCausesDoesNot() {
    writeMillis = rate -> 2 + rate / 1000;
    commitMillis = rate -> nowMillis % 1000 == 0 && rate > 10 ? 9 : 1;
    rest(30);
    assertThat(mean(copy(300))).isLessThan(200);
  }

  @RepeatedTest(SEEDS)
  void theUsualIsLearntAnewAfterTablesHaveStartedOnlyBesideWriters() {
    brake.makeRoom(96 << 20, nowMillis);
    assertThat(copy(5).min()).hasValue(FULL);
    writeMillis = _ -> 2;
    copy(60);
    brake.makeRoom(96 << 20, nowMillis);
    assertThat(copy(2).min()).hasValue(1);
    assertThat(copy(5).max()).hasValue(FULL);
  }

  @RepeatedTest(SEEDS)
  void aBacklogThatTheCopyCausedIsNotTakenForTheSourcesOwn() {
    // Writers fall behind above 200 MB/s, and are all busy until they have caught up at half that
    // pace.
    double[] behindMillis = {0};
    DoubleSummaryStatistics behind = new DoubleSummaryStatistics();
    writeMillis =
        rate -> {
          behindMillis[0] = Math.max(0, behindMillis[0] + (rate > 200 ? 20 : -10));
          behind.accept(behindMillis[0]);
          return behindMillis[0] > 0 ? 6 : 2;
        };
    rest(10);
    assertThat(mean(copy(600))).isGreaterThan(80);
    assertThat(behind.getMax()).isLessThan(1500);
  }

  @RepeatedTest(SEEDS)
  void aLongCopyUsesMostOfTheRoomAndSeldomMore() {
    writeMillis = rate -> rate > 200 ? 6 : 2;
    copy(60);
    assertThat(mean(copy(600))).isGreaterThan(130);
    assertThat(share(copy(600), rate -> rate > 200)).isLessThan(0.1);
  }

  /** Slow writes in over a hundredth of the time are the writers' p99. */
  @RepeatedTest(SEEDS)
  void aLongCopyKeepsTheWritersP99WithinTheMargin() {
    writeMillis = rate -> rate > 12 ? 6 : 2;
    rest(30);
    assertThat(share(copy(600), rate -> rate > 12)).isLessThan(0.01);
  }

  @RepeatedTest(SEEDS)
  void aCopyThatCausesOnlyShortStallsKeepsTheWritersP99WithinTheMargin() {
    DoubleSummaryStatistics stalled = new DoubleSummaryStatistics();
    writeMillis =
        rate -> {
          boolean stalls = rate > 12 && nowMillis % 2000 == 0;
          stalled.accept(stalls ? 1 : 0);
          return stalls ? 50 : 2;
        };
    rest(30);
    copy(600);
    assertThat(stalled.getAverage()).isLessThan(0.01);
  }

  @RepeatedTest(SEEDS)
  void stallsAtRandomAboveSomeRateLeaveTheWritersTheirP99AndTheCopyMuchOfThatRate() {
    DoubleSummaryStatistics stalled = new DoubleSummaryStatistics();
    writeMillis =
        rate -> {
          boolean stalls = random.nextDouble() < (rate > 200 ? 0.04 : 0.001);
          stalled.accept(stalls ? 1 : 0);
          return stalls ? 20 : 2;
        };
    assertThat(mean(copy(3600))).isGreaterThan(100);
    assertThat(stalled.getAverage()).isLessThan(0.01);
  }

  /** As on a virtual machine whose host takes its cores away, more in some minutes than others. */
  @RepeatedTest(SEEDS)
  void stallsThatTheCopyDoesNotCauseCostItLittle() {
    double[] shareInEachMinute = random.doubles(240).map(draw -> 0.1 * draw * draw).toArray();
    writeMillis = _ -> random.nextDouble() < shareInEachMinute[(int) (nowMillis / 60_000)] ? 12 : 2;
    assertThat(mean(copy(4 * 3600))).isGreaterThan(0.8 * FULL);
  }

  @RepeatedTest(SEEDS)
  void aSourcesOwnStallsThatDwarfItsUsualWritesDoNotKeepStoppingTheCopy() {
    transactions = 50;
    long[] stallEndMillis = {0};
    writeMillis =
        _ -> {
          stallEndMillis[0] = random.nextDouble() < 0.05 ? nowMillis + 100 : stallEndMillis[0];
          return nowMillis < stallEndMillis[0] ? 20 : 1;
        };
    assertThat(mean(copy(3600))).isGreaterThan(0.8 * FULL);
  }

  @RepeatedTest(SEEDS)
  void theSearchForMoreRoomNeverGoesFarPastTheKnee() {
    writeMillis = _ -> 2;
    working = rate -> rate > 200 ? 60 : 4;
    rest(5);
    copy(30);
    assertThat(copy(600).max().orElseThrow()).isBetween(200.0, 300.0);
  }

  @RepeatedTest(SEEDS)
  void theCopyStepsAsideAtTheEndOfEachCheckpointAndKeepsItsRate() {
    writeMillis = _ -> nowMillis % 30_000 >= 27_000 ? 7 : 2;
    copy(60);
    for (int checkpoint = 0; checkpoint < 10; checkpoint++) {
      assertThat(mean(copy(27))).isGreaterThan(0.7 * FULL);
      assertThat(copy(3).skip(30).max()).hasValue(1);
    }
  }

  @RepeatedTest(SEEDS)
  void aCheckpointThatShowsItsSyncsIsLeftAloneAtOnceButNotForMinutes() {
    syncing = () -> nowMillis % 30_000 >= 27_000;
    writeMillis = rate -> syncing.getAsBoolean() ? 3 + rate / 50 : 2;
    copy(60);
    for (int checkpoint = 0; checkpoint < 10; checkpoint++) {
      assertThat(mean(copy(27))).isGreaterThan(0.7 * FULL);
      assertThat(copy(3).skip(7).max()).hasValue(1);
    }
    syncing = () -> true;
    writeMillis = _ -> 2;
    assertThat(mean(copy(120))).isGreaterThan(0.8 * FULL);
  }

  @RepeatedTest(SEEDS)
  void aChanceDipAmongFewWritersIsNoRelief() {
    transactions = 25;
    commitMillis = _ -> nowMillis % 1000 == 0 ? 9 : 1;
    writeMillis = _ -> nowMillis % 120_000 < 60_000 ? 1.3 : 2.5;
    rest(10);
    assertThat(mean(copy(1200))).isGreaterThan(0.8 * FULL);
  }

  @RepeatedTest(SEEDS)
  void frequentStallsDoNotKeepAnOldUsualAlive() {
    writeMillis = _ -> 2.9;
    rest(10);
    writeMillis = rate -> nowMillis % 20_000 < 1500 ? 9 : 2 + Math.min(0.9, rate / 500);
    copy(150);
    assertThat(mean(copy(150))).isLessThan(200);
  }

  @RepeatedTest(SEEDS)
  void publishingRestsOnlyBesideWritersAndLongerWhileTheyAreBehind() {
    Duration step = Duration.ofMillis(10);
    rest(5);
    assertThat(brake.publishingPace(nowMillis).restAfter(step)).isZero();

    strain = new Strain(10);
    brake = new Brake("db", strain);
    writeMillis = _ -> 2;
    rest(5);
    assertThat(brake.publishingPace(nowMillis).restAfter(step)).hasMillis(10);

    writeMillis = _ -> 7;
    rest(1);
    assertThat(brake.publishingPace(nowMillis).restAfter(step)).hasMillis(30);
    assertThat(brake.publishingPace(nowMillis).restAfter(Duration.ofHours(1))).hasMillis(120);
  }

  @RepeatedTest(SEEDS)
  void writersCountAsBehindOnlyWhileTheyAre() {
    writeMillis = _ -> 2;
    rest(5);
    writeMillis = _ -> 2.6;
    rest(1);
    assertThat(strain.writersBehind()).isFalse();
    writeMillis = _ -> 7;
    rest(1);
    assertThat(strain.writersBehind()).isTrue();
    writeMillis = _ -> 2;
    rest(1);
    assertThat(strain.writersBehind()).isFalse();
  }

  @RepeatedTest(SEEDS)
  void writersThatAreSeldomSeenDoNotStarveTheCopy() {
    transactions = 1;
    writers = _ -> random.nextDouble() < 0.04 ? 1 : 0;
    rest(5);
    assertThat(mean(copy(600))).isGreaterThan(0.85 * FULL);
  }

  @RepeatedTest(SEEDS)
  void aBadTimeThatIsOverExcusesTheCopyNoLonger() {
    writeMillis = _ -> 2;
    rest(5);
    writeMillis = _ -> 8;
    copy(20);
    writeMillis = rate -> rate > 200 ? 4 : 1;
    copy(20);
    assertThat(share(copy(25), rate -> rate > 200)).isLessThan(0.15);
  }

  @RepeatedTest(SEEDS)
  void aStandbyIsReadNoFasterThanItsReplayKeepsUp() {
    strain = Strain.ofStandby();
    brake = new Brake("db", strain);
    commitMillis = rate -> rate > 10 ? 100 : 0;
    assertThat(copy(60).min()).hasValue(FULL);
    commitMillis = rate -> rate > 200 ? 1000 : 0;
    copy(20);
    assertThat(share(copy(300), rate -> rate > 200)).isLessThan(0.1);
    assertThat(mean(copy(300))).isGreaterThan(130);
  }

  @RepeatedTest(SEEDS)
  void checkpointsCostTheCopyLittle() {
    writeMillis = _ -> nowMillis % 100_000 > 70_000 ? 5 : nowMillis % 7_000 < 400 ? 8 : 2;
    copy(30);
    assertThat(mean(copy(600))).isGreaterThan(0.75 * FULL);
  }

  @RepeatedTest(SEEDS)
  void strainThatTheCopyDoesNotCauseDoesNotStarveIt() {
    writeMillis = _ -> 2;
    rest(30);
    writeMillis = _ -> 10;
    commitMillis = _ -> 80;
    working = _ -> 50;
    double[] rates = copy(160).toArray();
    assertThat(mean(DoubleStream.of(rates).skip(800))).isGreaterThan(0.8 * FULL);
    assertThat(DoubleStream.of(rates).limit(60).min()).hasValue(1);
    assertThat(DoubleStream.of(rates).skip(3000).max()).hasValue(FULL);
  }

  @RepeatedTest(SEEDS)
  void aBadMomentBeforeTheCopyDoesNotExcuseItForGood() {
    writeMillis = _ -> 20;
    rest(30);
    writeMillis = rate -> 2 + rate / 100;
    copy(120);
    assertThat(mean(copy(60))).isLessThan(100);
  }

  @RepeatedTest(SEEDS)
  void aMarginOfZeroLeavesOnlyTheCoarseSigns() {
    strain = new Strain(0);
    brake = new Brake("db", strain);
    writeMillis = rate -> 2 + rate;
    rest(5);
    assertThat(copy(120).min()).hasValue(FULL);
    working = rate -> rate > 200 ? 60 : 4;
    copy(20);
    assertThat(share(copy(300), rate -> rate > 200)).isLessThan(0.1);
  }

  @RepeatedTest(SEEDS)
  void slowCommitsCutTheRateUntilTheSourceRecovers() {
    rest(5);
    commitMillis = rate -> rate > 200 ? 50 : 1;
    copy(20);
    assertThat(share(copy(300), rate -> rate > 200)).isLessThan(0.1);
    assertThat(mean(copy(300))).isGreaterThan(130);
    commitMillis = _ -> 1;
    copy(60);
    assertThat(copy(60).min()).hasValue(FULL);
  }

  @RepeatedTest(SEEDS)
  void writersThatComeInBurstsAreNoStrain() {
    rest(5);
    working = _ -> nowMillis % 600 == 0 ? 4 : 80;
    assertThat(copy(30).min()).hasValue(FULL);
  }

  @RepeatedTest(SEEDS)
  void aSourceThatWandersByItselfLeavesTheCopyMostOfItsRate() {
    rest(5);
    double[] eachFourSeconds = random.doubles(200, 1, 40).toArray();
    commitMillis = _ -> eachFourSeconds[(int) (nowMillis / 4000)];
    assertThat(mean(copy(600))).isGreaterThan(0.85 * FULL);
  }

  @RepeatedTest(SEEDS)
  void needlessCutsDoNotAddUpOverHours() {
    double[] eachFourSeconds = random.doubles(2000, 1, 4).toArray();
    writeMillis = _ -> eachFourSeconds[(int) (nowMillis / 4000)];
    copy(3600);
    assertThat(mean(copy(3600))).isGreaterThan(75);
  }

  @RepeatedTest(SEEDS)
  void slowCommitsOnceDoNotExcuseTheCopyForGood() {
    rest(5);
    commitMillis = _ -> 80;
    copy(10);
    commitMillis = rate -> rate > 200 ? 50 : 1;
    copy(80);
    assertThat(share(copy(300), rate -> rate > 200)).isLessThan(0.1);
  }

  @RepeatedTest(SEEDS)
  void aSourceThatBearsNothingIsReadSlowlyButNotNever() {
    rest(5);
    commitMillis = rate -> rate > 10 ? 50 : 1;
    copy(40);
    assertThat(mean(copy(120))).isBetween(4.0, 16.0);
  }

  private DoubleUnaryOperator whileStarting(long keepingUpRate, DoubleUnaryOperator millis) {
    return rate -> {
      brake.makeRoom(keepingUpRate << 20, nowMillis);
      return millis.applyAsDouble(rate);
    };
  }

  private void rest(int seconds) {
    run(seconds, 0);
  }

  private DoubleStream copy(int seconds) {
    return run(seconds, FULL);
  }

  /** Returns the rate at each step. */
  private DoubleStream run(int seconds, double demand) {
    double[] rates = new double[seconds * 1000 / STEP_MILLIS];
    for (int step = 0; step < rates.length; step++, nowMillis += STEP_MILLIS) {
      long cap = caps.remove() >> 20;
      double rate = cap == 0 ? demand : Math.min(demand, (double) cap);
      double sampled = writers.applyAsDouble(transactions / 50 * writeMillis.applyAsDouble(rate));
      strain.addWriting(new Writing(0.05, 0.05 * sampled, transactions, syncing.getAsBoolean()));
      if (nowMillis % 100 == 0) {
        strain.addCommit((long) (1000 * commitMillis.applyAsDouble(rate)));
      }
      if (nowMillis % 200 == 0) {
        strain.addWorking((int) working.applyAsDouble(rate));
      }
      caps.add(brake.step((long) rate << 20, nowMillis));
      rates[step] = rate;
    }
    return DoubleStream.of(rates);
  }

  private static double mean(DoubleStream rates) {
    return rates.average().orElseThrow();
  }

  private static double share(DoubleStream rates, DoublePredicate test) {
    return mean(rates.map(rate -> test.test(rate) ? 1 : 0));
  }
}
