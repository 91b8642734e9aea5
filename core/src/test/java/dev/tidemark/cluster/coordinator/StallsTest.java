package dev.tidemark.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallsTest {
  private static final int SAMPLES_PER_HOUR = 72_000;

  private final Random random = new Random(1);
  private final Stalls stalls = new Stalls();
  private int comparisons;
  private int blamed;
  private int stoppedSamples;

  @Test
  void stallsThatKeepToTheCopysTurnsAreBlamedOnItInItsSecondMinute() {
    IntPredicate withCopy = sample -> sample % 20 == 0 && !stalls.stopsCopy();
    run(SAMPLES_PER_HOUR / 60, withCopy);
    assertThat(stoppedSamples).isZero();
    run(SAMPLES_PER_HOUR / 60, withCopy);
    assertThat(blamed).isPositive();
  }

  @Test
  void aPeriodicJobIsSeldomTakenForTheCopyWhateverItsPeriod() {
    IntStream.rangeClosed(2, 100)
        .forEach(period -> run(SAMPLES_PER_HOUR, sample -> sample % period == 0));
    assertThat(comparisons).isGreaterThan(500);
    assertThat(blamed).isLessThan(comparisons / 50);
    assertThat(stoppedSamples).isLessThan(99 * SAMPLES_PER_HOUR / 25);
  }

  @Test
  void stallsAtRandomAreSeldomTakenForTheCopysHoweverFrequent() {
    IntStream.rangeClosed(1, 40)
        .forEach(percent -> run(5 * SAMPLES_PER_HOUR, _ -> random.nextInt(100) < percent));
    assertThat(comparisons).isGreaterThan(500);
    assertThat(blamed).isLessThan(comparisons / 50);
    assertThat(stoppedSamples).isLessThan(200 * SAMPLES_PER_HOUR / 25);
  }

  @Test
  void stallsOfAServerThatIsNotBeingReadBeginNoComparison() {
    for (int sample = 0; sample < SAMPLES_PER_HOUR; sample++) {
      assertThat(stalls.add(sample % 10 == 0, false)).isFalse();
      assertThat(stalls.comparing()).isFalse();
    }
  }

  private void run(int samples, IntPredicate stalled) {
    for (int sample = 0; sample < samples; sample++) {
      boolean wasComparing = stalls.comparing();
      stoppedSamples += stalls.stopsCopy() ? 1 : 0;
      blamed += stalls.add(stalled.test(sample), !stalls.stopsCopy()) ? 1 : 0;
      comparisons += stalls.comparing() && !wasComparing ? 1 : 0;
    }
  }
}
