package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Bulletin;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private final Bulletin bulletin = new Bulletin(11, true);
  private final Throttle throttle = new Throttle(11, bulletin);
  private long nowMillis;

  /** Returns the slots after each second, given the source's figures for a number of reads. */
  private List<Integer> run(
      int seconds, boolean copying, IntToLongFunction micros, IntToLongFunction busy) {
    List<Integer> slots = new ArrayList<>();
    for (int sample = 0; sample < 5 * seconds; sample++, nowMillis += 200) {
      int reads = copying ? bulletin.readerSlots() : 0;
      bulletin.setReaderSessions(reads);
      throttle.markTook(micros.applyAsLong(reads));
      throttle.busyWriters((int) busy.applyAsLong(reads), nowMillis);
      if (sample % 5 == 4) {
        slots.add(bulletin.readerSlots());
      }
    }
    return slots;
  }

  @Test
  void aSourceThatCopesIsReadAtFullWidth() {
    run(5, false, _ -> 1000, _ -> 4);
    assertThat(run(30, true, reads -> 1000 + 100L * reads, _ -> 5)).containsOnly(11);
  }

  @Test
  void slowCommitsCutTheReadsUntilTheSourceRecovers() {
    run(5, false, _ -> 1000, _ -> 4);
    List<Integer> slots = run(60, true, reads -> reads > 4 ? 50_000 : 1000, _ -> 4);
    assertThat(slots.subList(5, 60)).allMatch(count -> count >= 2 && count <= 6);
    assertThat(run(10, true, _ -> 1000, _ -> 4)).endsWith(11);
  }

  @Test
  void writersThatPileUpCutTheReads() {
    run(5, false, _ -> 1000, _ -> 4);
    List<Integer> slots = run(30, true, _ -> 1000, reads -> reads > 4 ? 60 : 4);
    assertThat(slots.subList(5, 30)).allMatch(count -> count <= 6);
  }

  @Test
  void writersThatComeInBurstsAreNoStrain() {
    run(5, false, _ -> 1000, _ -> 4);
    assertThat(run(30, true, _ -> 1000, _ -> nowMillis % 600 == 0 ? 4 : 80)).containsOnly(11);
  }

  @Test
  void strainThatTheCopyDoesNotCauseDoesNotStarveIt() {
    run(5, false, _ -> 1000, _ -> 0);
    assertThat(run(30, true, _ -> 80_000, _ -> 50)).contains(1).endsWith(11, 11, 11);
  }

  @Test
  void aSourceThatWandersByItselfLeavesTheCopyMostOfItsReads() {
    run(5, false, _ -> 1000, _ -> 4);
    long[] microsEachFourSeconds = new Random(1).longs(200, 1000, 40_000).toArray();
    List<Integer> slots =
        run(600, true, _ -> microsEachFourSeconds[(int) (nowMillis / 4000)], _ -> 4);
    assertThat(slots.stream().mapToInt(count -> count).average().orElseThrow())
        .isGreaterThan(0.85 * 11);
  }

  @Test
  void oneBadMomentDoesNotExcuseTheCopyForGood() {
    run(5, false, _ -> 1000, _ -> 4);
    run(10, true, _ -> 80_000, _ -> 4);
    List<Integer> slots = run(120, true, reads -> reads > 4 ? 50_000 : 1000, _ -> 4);
    assertThat(slots.subList(70, 120)).allMatch(count -> count <= 6);
  }

  @Test
  void aSourceThatBearsOneReadIsNotGivenManyByATrial() {
    run(5, false, _ -> 1000, _ -> 4);
    List<Integer> slots = run(120, true, reads -> reads > 1 ? 50_000 : 1000, _ -> 4);
    assertThat(slots.subList(10, 120)).allMatch(count -> count <= 3);
  }
}
