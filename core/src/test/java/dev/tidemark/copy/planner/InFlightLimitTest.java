package dev.tidemark.copy.planner;

import static dev.tidemark.copy.planner.SharedKafka.MOST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.copy.planner.SharedKafka.Stretch;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InFlightLimitTest {
  private static final long CHUNK_BYTES = 4 << 20;
  private static final int DEFAULT_LAG_MILLIS = 1_000;
  private static final double UNLIMITED = 10_000;

  @Test
  void growsToTheCapWhileNothingWaits() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 50);
    InFlightLimit pace = kafka.add(limit(300));
    kafka.run(1);
    assertThat(pace.chunks(MOST)).isEqualTo(MOST);
  }

  @Test
  void keepsUnderHalfASecondOfWorkInFrontOfSlowMergers() {
    SharedKafka kafka = new SharedKafka(40, 50);
    InFlightLimit pace = kafka.add(limit(300));
    assertThat(kafka.run(60).worstWaitMillis()).isLessThan(500);
    assertThat(pace.chunks(MOST)).isBetween(12, 20);
    kafka.set(10, 50);
    kafka.run(60);
    assertThat(pace.chunks(MOST)).isBetween(3, 5);
    kafka.set(UNLIMITED, 50);
    kafka.run(60);
    assertThat(pace.chunks(MOST)).isEqualTo(MOST);
  }

  @Test
  void aWideTableKeepsAsMuchOnItsWayAsItsShardsWouldAlone() {
    SharedKafka kafka = new SharedKafka(0.25, 50);
    InFlightLimit pace = kafka.add(limit(300));
    pace.setWidth(32);
    assertThat(pace.chunks(MOST)).isEqualTo(8);
    kafka.run(300);
    assertThat(pace.chunks(MOST)).isEqualTo(8);

    pace.setWidth(1);
    kafka.run(300);
    assertThat(pace.chunks(MOST)).isOne();
  }

  @Test
  void neverStopsTheCopy() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 60_000);
    kafka.add(limit(DEFAULT_LAG_MILLIS));
    kafka.run(600);
    assertThat(kafka.run(760).chunksPerSecond()).isGreaterThanOrEqualTo(1.0 / 77);
  }

  @Test
  void aWayOfTwoSecondsIsFilledByDoubling() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 2_000);
    InFlightLimit pace = kafka.add(limit(DEFAULT_LAG_MILLIS));
    kafka.run(15);
    assertThat(pace.chunks(MOST)).isEqualTo(MOST);
  }

  @Test
  void aLongRoundOfMostlyFixedStepsTriplesTheAllowance() {
    assertThat(allowanceAfterARoundOfFour(2_200, 550)).isGreaterThanOrEqualTo(12);
  }

  @Test
  void aLongRoundThatQuickCommitsDoNotExplainAtMostDoublesTheAllowance() {
    assertThat(allowanceAfterARoundOfFour(2_200, 100)).isBetween(5, 8);
  }

  @Test
  void shardsThatGrowTogetherIntoAKafkaThatIsFullKeepTheLagUnderFiveSeconds() {
    for (int chunksPerSecond = 10; chunksPerSecond <= 60; chunksPerSecond += 5) {
      for (int wayMillis = 1_300; wayMillis <= 2_900; wayMillis += 400) {
        SharedKafka kafka = new SharedKafka(chunksPerSecond, wayMillis);
        for (int shard = 0; shard < 5; shard++) {
          kafka.add(limit(DEFAULT_LAG_MILLIS));
        }
        assertThat(kafka.run(40).worstWaitMillis()).isLessThan(5_000);
      }
    }
  }

  @Test
  void waitsThatScatterAroundALongWayDoNotStallTheGrowth() {
    InFlightLimit pace = limit(DEFAULT_LAG_MILLIS);
    pace.setCommitMillis(500);
    Random random = new Random(1);
    for (int round = 1; round <= 12; round++) {
      pace.setTime(3_000L * round);
      for (int left = pace.chunks(MOST); left > 0; left--) {
        pace.merged(random.nextInt(1_800, 3_600));
      }
    }
    assertThat(pace.chunks(MOST)).isGreaterThan(MOST / 2);
  }

  @Test
  void recoversFromLagThatNoCommitShows() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 50);
    InFlightLimit pace = kafka.add(limit(300));
    kafka.run(10);
    kafka.delayJournal(1_000);
    kafka.run(60);
    assertThat(pace.chunks(MOST)).isGreaterThan(MOST / 2);
  }

  @Test
  void aSlowShardOfAWideTableCostsLessThanHalfOfTheAllowance() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 500);
    InFlightLimit pace = kafka.add(limit(DEFAULT_LAG_MILLIS));
    kafka.run(10);
    kafka.delayJournal(1_800);
    for (int second = 0; second < 15; second++) {
      kafka.run(1);
      assertThat(pace.chunks(MOST)).isGreaterThan(MOST / 2);
    }
    assertThat(pace.chunks(MOST)).isEqualTo(MOST);
  }

  @Test
  void theLimitRecoversFromThreeSecondsOfLagThatTheCopyDoesNotCause() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 50);
    InFlightLimit pace = kafka.add(limit(300));
    kafka.run(10);
    kafka.set(UNLIMITED, 3_000);
    kafka.run(600);
    assertThat(pace.chunks(MOST)).isGreaterThan(MOST / 2);
  }

  @Test
  void aWayThatGrowsWithThousandsOfNewTopicsCostsNoChunk() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 300);
    InFlightLimit pace = kafka.add(limit(500));
    kafka.run(10);
    for (int wayMillis = 400; wayMillis <= 2_500; wayMillis += 100) {
      kafka.set(UNLIMITED, wayMillis);
      kafka.run(1);
      assertThat(pace.chunks(MOST)).isEqualTo(MOST);
    }
  }

  @Test
  void commitsThatTheCopyHasSlowedDoNotMakeItSendMore() {
    InFlightLimit pace = limit(DEFAULT_LAG_MILLIS);
    pace.setCommitMillis(100);
    for (int round = 1; round <= 4; round++) {
      commitARound(pace, 500L * round, 500);
    }
    int before = pace.chunks(MOST);
    pace.setCommitMillis(450);
    commitARound(pace, 5_000, 2_000);
    commitARound(pace, 7_000, 2_000);
    assertThat(pace.chunks(MOST)).isEqualTo(before).isLessThan(MOST);
    commitARound(pace, 10_000, 3_200);
    assertThat(pace.chunks(MOST)).isLessThan(before);
  }

  @Test
  void theLagOfAnotherShardCutsTheAllowanceToTheLeastAndCausesNoRest() {
    InFlightLimit pace = limit(DEFAULT_LAG_MILLIS);
    for (int round = 1; round <= 10; round++) {
      commitARound(pace, 500L * round, 500);
    }
    assertThat(pace.chunks(MOST)).isEqualTo(MOST);
    for (int round = 11; round <= 30; round++) {
      pace.setTime(500L * round);
      pace.setLag(4_500);
      commitARound(pace, 500L * round, 500);
      assertThat(pace.takeRestMillis()).isZero();
    }
    assertThat(pace.chunks(MOST)).isOne();
    for (int round = 32; round <= 42; round++) {
      commitARound(pace, 500L * round, 500);
    }
    assertThat(pace.chunks(MOST)).isEqualTo(MOST);
  }

  @Test
  void aLargerAllowanceOfLagKeepsMoreInFlight() {
    SharedKafka kafka = new SharedKafka(40, 50);
    InFlightLimit pace = kafka.add(limit(2_000));
    kafka.run(60);
    assertThat(pace.chunks(MOST)).isBetween(80, 90);
  }

  @Test
  void aShardWithLessLeftKeepsFewerInFlight() {
    SharedKafka kafka = new SharedKafka(40, 50);
    InFlightLimit pace = kafka.add(limit(2_000));
    pace.setShare(0.3);
    kafka.run(60);
    assertThat(pace.chunks(MOST)).isBetween(24, 34);
  }

  @Test
  void aShardThatStartsBehindAQueueAddsNothingToIt() {
    InFlightLimit pace = limit(300);
    for (int chunk = 0; chunk < 20; chunk++) {
      assertThat(pace.chunks(MOST)).isOne();
      pace.merged(3_500);
    }
  }

  @Test
  void doesNotTakeAnEmptyFirstReadForTheLengthOfTheWay() {
    SharedKafka kafka = new SharedKafka(10, 600);
    InFlightLimit pace = kafka.add(limit(DEFAULT_LAG_MILLIS));
    pace.merged(10);
    kafka.run(60);
    assertThat(pace.chunks(MOST)).isGreaterThanOrEqualTo(12);
  }

  @Test
  void anAllowanceThatIsNotUsedGrowsByOneRoundAtMost() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 50);
    InFlightLimit pace = kafka.add(limit(300));
    kafka.limitReads(5);
    kafka.run(60);
    assertThat(pace.chunks(MOST)).isBetween(10, 12);
  }

  @Test
  void addsNothingToALagThatIsNearThePromise() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 4_500);
    InFlightLimit pace = kafka.add(limit(DEFAULT_LAG_MILLIS));
    kafka.run(300);
    assertThat(pace.chunks(MOST)).isOne();
  }

  @Test
  void shardsThatShareASlowBrokerDoNotBuildOnEachOthersQueue() {
    SharedKafka kafka = new SharedKafka(8, 500);
    for (int shard = 0; shard < 8; shard++) {
      kafka.add(limit(DEFAULT_LAG_MILLIS));
      assertThat(kafka.run(30).worstWaitMillis()).isLessThan(5_000);
    }
    Stretch settled = kafka.run(600);
    assertThat(settled.worstWaitMillis()).isLessThan(4_500);
    assertThat(settled.chunksPerSecond()).isGreaterThan(7.5);
  }

  @Test
  void manyShardsThatShareASlowBrokerKeepTheLagUnderFiveSeconds() {
    InFlightLimit each = limit(DEFAULT_LAG_MILLIS);
    long waitMillis = 500;
    for (int chunk = 0; chunk < 20_000; chunk++) {
      each.merged(waitMillis);
      double busy = (double) waitMillis / (waitMillis + each.takeRestMillis());
      waitMillis = 500 + (long) (125 * 64 * each.chunks(MOST) * busy);
      if (chunk >= 5) {
        assertThat(waitMillis).isLessThan(5_000);
      }
    }
  }

  @Test
  @KnownIssue("lag can pass 5 s as a copy begins beside a slow Kafka")
  void theFirstChunksOfManyShardsThatShareASlowBrokerKeepTheLagUnderFiveSeconds() {
    assertThat(manyShards().run(30).worstWaitMillis()).isLessThan(5_000);
  }

  @Test
  void growingIntoAKafkaThatIsFullKeepsTheLagUnderFiveSeconds() {
    for (int chunksPerSecond = 2; chunksPerSecond <= 30; chunksPerSecond++) {
      for (int wayMillis = 100; wayMillis <= 2_100; wayMillis += 400) {
        SharedKafka kafka = new SharedKafka(chunksPerSecond, wayMillis);
        kafka.add(limit(DEFAULT_LAG_MILLIS));
        assertThat(kafka.run(60).worstWaitMillis()).isLessThan(5_000);
        assertThat(kafka.run(60).chunksPerSecond()).isGreaterThan(0.85 * chunksPerSecond);
      }
    }
  }

  @Test
  void aRestGrowsToALimitAndEndsSoonAfterTheWaits() {
    InFlightLimit pace = limit(DEFAULT_LAG_MILLIS);
    for (int chunk = 0; chunk < 20; chunk++) {
      pace.merged(60_000);
    }
    assertThat(pace.takeRestMillis()).isEqualTo(16_000);
    assertThat(pace.takeRestMillis()).isZero();
    pace.setTime(60_000);
    for (int chunk = 0; chunk < 5; chunk++) {
      pace.merged(100);
      assertThat(pace.takeRestMillis()).isBetween(1L, 1_000L);
      assertThat(pace.chunks(MOST)).isOne();
    }
    for (int chunk = 0; chunk < 7; chunk++) {
      pace.merged(100);
    }
    assertThat(pace.takeRestMillis()).isZero();
  }

  @Test
  void aSlowFirstChunkCostsNoRestAndTheSecondAShortOne() {
    InFlightLimit pace = limit(DEFAULT_LAG_MILLIS);
    pace.merged(60_000);
    assertThat(pace.takeRestMillis()).isZero();
    pace.merged(60_000);
    assertThat(pace.takeRestMillis()).isBetween(1L, 4_000L);
  }

  @Test
  void theRateIsBackWithinTenSecondsOfAnOutage() {
    SharedKafka kafka = new SharedKafka(30, 2_000);
    kafka.add(limit(DEFAULT_LAG_MILLIS));
    kafka.run(60);
    kafka.stall(15_000);
    kafka.run(10);
    assertThat(kafka.run(5).chunksPerSecond()).isGreaterThan(27);
  }

  @Test
  void aStoredChunkLeavesRoomForTheCommitsThatFollow() {
    InFlightLimit pace = limit(2_000);
    pace.setCommitMillis(200);
    for (int chunk = 0; chunk < 20_000; chunk++) {
      pace.stored(600 + 50L * pace.chunks(MOST));
    }
    assertThat(pace.chunks(MOST)).isBetween(38, 42);
  }

  @Test
  void givesUpThreeQuartersOfALargeAllowanceWithinARound() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 50);
    InFlightLimit pace = kafka.add(limit(DEFAULT_LAG_MILLIS));
    kafka.run(10);
    kafka.stall(5_000);
    pace.setTime(15_000);
    for (int chunk = 0; chunk < MOST; chunk++) {
      pace.merged(5_000);
    }
    assertThat(pace.chunks(MOST)).isEqualTo(MOST / 4);
  }

  @Test
  void smallChunksGetTheSameLeastBytes() {
    SharedKafka kafka = new SharedKafka(UNLIMITED, 4_500);
    InFlightLimit pace = kafka.add(new InFlightLimit(DEFAULT_LAG_MILLIS, CHUNK_BYTES / 8));
    kafka.run(300);
    assertThat(pace.chunks(MOST)).isEqualTo(8);
  }

  @Test
  void tinyChunksNeverRestAsTheyCannotBeWhatKafkaWaitsFor() {
    InFlightLimit pace = new InFlightLimit(DEFAULT_LAG_MILLIS, 10 << 10);
    for (int chunk = 0; chunk < 100; chunk++) {
      pace.merged(6_000);
      assertThat(pace.takeRestMillis()).isZero();
    }
  }

  private static int allowanceAfterARoundOfFour(long waitMillis, long commitMillis) {
    InFlightLimit pace = limit(DEFAULT_LAG_MILLIS);
    pace.setWidth(16);
    pace.setCommitMillis(commitMillis);
    pace.setUsed(pace.chunks(MOST));
    pace.setTime(waitMillis);
    for (int chunk = 0; chunk < 4; chunk++) {
      pace.merged(waitMillis);
    }
    return pace.chunks(MOST);
  }

  private static void commitARound(InFlightLimit pace, long nowMillis, long waitMillis) {
    pace.setTime(nowMillis);
    for (int left = pace.chunks(MOST); left > 0; left--) {
      pace.merged(waitMillis);
    }
  }

  private static SharedKafka manyShards() {
    SharedKafka kafka = new SharedKafka(8, 500);
    for (int shard = 0; shard < 64; shard++) {
      kafka.add(limit(DEFAULT_LAG_MILLIS));
    }
    return kafka;
  }

  private static InFlightLimit limit(int addedLagMillis) {
    return new InFlightLimit(addedLagMillis, CHUNK_BYTES);
  }
}
