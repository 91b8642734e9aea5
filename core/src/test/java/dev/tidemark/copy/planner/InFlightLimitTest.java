package dev.tidemark.copy.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InFlightLimitTest {
  private static final int MOST = 128;
  private static final long CHUNK_BYTES = 4 << 20;

  @Test
  void growsToTheCapWhileNothingWaits() {
    assertThat(settle(new InFlightLimit(300, CHUNK_BYTES), 10_000, 50)).isEqualTo(MOST);
  }

  @Test
  void keepsUnderHalfASecondOfWorkInFrontOfSlowMergers() {
    InFlightLimit pace = new InFlightLimit(300, CHUNK_BYTES);
    assertThat(settle(pace, 40, 50)).isBetween(12, 20);
    assertThat(settle(pace, 10, 50)).isBetween(3, 5);
    assertThat(settle(pace, 10_000, 50)).isEqualTo(MOST);
  }

  @Test
  void aWideTableKeepsAsMuchOnItsWayAsItsShardsWouldAlone() {
    InFlightLimit pace = new InFlightLimit(300, CHUNK_BYTES);
    pace.setWidth(32);
    assertThat(pace.chunks(MOST)).isEqualTo(8);
    assertThat(settle(pace, 1, 50)).isEqualTo(8);

    pace.setWidth(1);
    assertThat(settle(pace, 1, 50)).isOne();
  }

  @Test
  void neverStopsTheCopy() {
    assertThat(settle(new InFlightLimit(300, CHUNK_BYTES), 1, 50)).isPositive();
  }

  @Test
  void allowsForALongWayWithNothingQueued() {
    assertThat(settle(new InFlightLimit(300, CHUNK_BYTES), 10_000, 1_100)).isEqualTo(MOST);
  }

  @Test
  void recoversFromLagThatTheCopyDoesNotCause() {
    InFlightLimit pace = new InFlightLimit(300, CHUNK_BYTES);
    settle(pace, 10_000, 50);
    assertThat(settle(pace, 10_000, 1_000)).isGreaterThan(MOST / 2);
  }

  @Test
  @KnownIssue(
      "a copy crawls while Kafka takes seconds to answer, even if the copy is not the cause")
  void theLimitRecoversFromThreeSecondsOfLagThatTheCopyDoesNotCause() {
    InFlightLimit pace = new InFlightLimit(300, CHUNK_BYTES);
    settle(pace, 10_000, 50);
    assertThat(settle(pace, 10_000, 3_000)).isGreaterThan(MOST / 2);
  }

  @Test
  void theWayGrowsWithThousandsOfNewTopicsButNotWithoutEnd() {
    InFlightLimit pace = new InFlightLimit(500, CHUNK_BYTES);
    settle(pace, 10_000, 300);
    pace.setPartitions(4_000);
    for (int chunk = 0; chunk < 100; chunk++) {
      pace.merged(1_600);
      assertThat(pace.chunks(MOST)).isEqualTo(MOST);
    }
    pace.setPartitions(50_000);
    assertThat(settle(pace, 10_000, 2_500)).isOne();
  }

  @Test
  void aLargerAllowanceOfLagKeepsMoreInFlight() {
    assertThat(settle(new InFlightLimit(2_000, CHUNK_BYTES), 40, 50)).isBetween(80, 90);
  }

  @Test
  void aShardWithLessLeftKeepsFewerInFlight() {
    InFlightLimit pace = new InFlightLimit(2_000, CHUNK_BYTES);
    pace.setShare(0.3);
    assertThat(settle(pace, 40, 50)).isBetween(24, 34);
  }

  @Test
  void doesNotTakeTheQueueThatItStartsBehindForTheLengthOfTheWay() {
    InFlightLimit pace = new InFlightLimit(300, CHUNK_BYTES);
    for (int chunk = 0; chunk < 20; chunk++) {
      assertThat(pace.chunks(MOST)).isOne();
      pace.merged(3_000);
    }
  }

  @Test
  void doesNotTakeAnEmptyFirstReadForTheLengthOfTheWay() {
    InFlightLimit pace = new InFlightLimit(1_000, CHUNK_BYTES);
    pace.merged(10);
    assertThat(settle(pace, 10, 600)).isGreaterThanOrEqualTo(12);
  }

  @Test
  void aShardThatCopiesAloneMayKeepItsPartitionBusier() {
    InFlightLimit among = new InFlightLimit(1_000, CHUNK_BYTES);
    InFlightLimit alone = new InFlightLimit(1_000, CHUNK_BYTES);
    alone.setAlone(true);
    for (int chunk = 0; chunk < 2_000; chunk++) {
      among.stored(300 + 70L * among.chunks(MOST));
      alone.stored(300 + 70L * alone.chunks(MOST));
    }
    assertThat(among.chunks(MOST)).isBetween(9, 11);
    assertThat(alone.chunks(MOST)).isBetween(15, 18);
  }

  @Test
  void anAllowanceThatIsNotUsedDoesNotGrow() {
    InFlightLimit pace = new InFlightLimit(300, CHUNK_BYTES);
    pace.setUsed(5);
    assertThat(settle(pace, 10_000, 50)).isBetween(10, 11);
  }

  @Test
  void addsNothingToALagThatIsNearThePromise() {
    assertThat(settle(new InFlightLimit(1_000, CHUNK_BYTES), 10_000, 4_500)).isEqualTo(1);
  }

  @Test
  void shardsThatShareASlowBrokerDoNotBuildOnEachOthersQueue() {
    List<InFlightLimit> shards =
        Stream.generate(() -> new InFlightLimit(1_000, CHUNK_BYTES)).limit(8).toList();
    long waitMillis = 0;
    for (int chunk = 0; chunk < 20_000; chunk++) {
      waitMillis = 500 + 125L * shards.stream().mapToInt(shard -> shard.chunks(MOST)).sum();
      shards.get(chunk % shards.size()).merged(waitMillis);
    }
    assertThat(waitMillis).isBetween(1_500L, 2_500L);
  }

  @Test
  void manyShardsThatShareASlowBrokerKeepTheLagUnderFiveSeconds() {
    InFlightLimit each = new InFlightLimit(1_000, CHUNK_BYTES);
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
    InFlightLimit each = new InFlightLimit(1_000, CHUNK_BYTES);
    assertThat(500 + 125 * 64 * each.chunks(MOST)).isLessThan(5_000);
  }

  @Test
  void aRestGrowsToALimitAndEndsSoonAfterTheWaits() {
    InFlightLimit pace = new InFlightLimit(1_000, CHUNK_BYTES);
    settle(pace, 10_000, 60_000);
    assertThat(pace.takeRestMillis()).isBetween(15_900L, 16_000L);
    for (int chunk = 0; chunk < 4; chunk++) {
      pace.merged(100);
      assertThat(pace.takeRestMillis()).isPositive();
      assertThat(pace.chunks(MOST)).isOne();
    }
    pace.merged(100);
    assertThat(pace.takeRestMillis()).isZero();
    assertThat(settle(pace, 10_000, 50)).isEqualTo(MOST);
  }

  @Test
  void anOutageThatHeldManyChunksCostsOnlyAShortRest() {
    InFlightLimit pace = new InFlightLimit(1_000, CHUNK_BYTES);
    for (int left = settle(pace, 10_000, 50); left > 0; left--) {
      pace.merged(60_000);
    }
    assertThat(pace.takeRestMillis()).isLessThan(6_000);
  }

  @Test
  void leavesHalfOfTheAllowedLagToTheCommitThatFollowsAStoredChunk() {
    InFlightLimit pace = new InFlightLimit(2_000, CHUNK_BYTES);
    for (int chunk = 0; chunk < 20_000; chunk++) {
      pace.stored(50 + 25L * pace.chunks(MOST));
    }
    assertThat(pace.chunks(MOST)).isBetween(40, 50);
  }

  @Test
  void givesUpALargeAllowanceWithinARound() {
    InFlightLimit pace = new InFlightLimit(1_000, CHUNK_BYTES);
    for (int left = settle(pace, 10_000, 50); left > 0; left--) {
      pace.merged(5_000);
    }
    assertThat(pace.chunks(MOST)).isEqualTo(1);
  }

  @Test
  void theLimitRegainsHalfOfALargeAllowanceByDoubling() {
    InFlightLimit pace = new InFlightLimit(1_000, CHUNK_BYTES);
    settle(pace, 10_000, 50);
    while (pace.chunks(MOST) > 1) {
      pace.merged(2_400);
    }
    for (int chunk = 0; chunk < MOST / 2; chunk++) {
      pace.merged(50);
    }
    assertThat(pace.chunks(MOST)).isBetween(MOST / 2, MOST / 2 + 1);
  }

  @Test
  void aSlowFirstChunkDoesNotEndTheDoubling() {
    InFlightLimit pace = new InFlightLimit(1_000, CHUNK_BYTES);
    pace.merged(2_400);
    assertThat(pace.chunks(MOST)).isOne();
    for (int chunk = 0; chunk < 15; chunk++) {
      pace.merged(50);
    }
    assertThat(pace.chunks(MOST)).isEqualTo(16);
  }

  @Test
  void smallChunksGetTheSameLeastBytes() {
    InFlightLimit pace = new InFlightLimit(1_000, CHUNK_BYTES / 8);
    assertThat(settle(pace, 10_000, 4_500)).isEqualTo(8);
    assertThat(pace.takeRestMillis()).isBetween(1_990L, 2_000L);
  }

  @Test
  void restsForAsLongAsAChunkWaitedFarTooLong() {
    InFlightLimit pace = new InFlightLimit(1_000, CHUNK_BYTES);
    pace.merged(2_400);
    assertThat(pace.takeRestMillis()).isZero();

    pace.merged(3_300);
    pace.merged(100);
    assertThat(pace.takeRestMillis()).isEqualTo(800);
    assertThat(pace.takeRestMillis()).isZero();

    pace.merged(60_000);
    assertThat(pace.takeRestMillis()).isEqualTo(2_000);
  }

  /** Each chunk waits for all the others that are allowed. */
  private static int settle(InFlightLimit pace, int mergedPerSecond, long unqueuedMillis) {
    for (int chunk = 0; chunk < 20_000; chunk++) {
      pace.merged(unqueuedMillis + 1000L * pace.chunks(MOST) / mergedPerSecond);
    }
    return pace.chunks(MOST);
  }
}
