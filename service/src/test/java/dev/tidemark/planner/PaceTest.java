package dev.tidemark.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private static final int MOST = 128;

  @Test
  void growsToTheCapWhileNothingWaits() {
    assertThat(settle(new Pace(1), 10_000)).isEqualTo(MOST);
  }

  @Test
  void keepsAboutASecondOfWorkInFrontOfSlowMergers() {
    Pace pace = new Pace(1);
    assertThat(settle(pace, 40)).isBetween(20, 45);
    assertThat(settle(pace, 10)).isBetween(4, 12);
    assertThat(settle(pace, 10_000)).isEqualTo(MOST);
  }

  @Test
  void neverStopsTheCopy() {
    assertThat(settle(new Pace(1), 1)).isPositive();
  }

  @Test
  void allowsForTheReportsOfLanes() {
    Pace pace = new Pace(8);
    for (int chunk = 0; chunk < MOST; chunk++) {
      pace.merged(1_100);
    }
    assertThat(pace.chunks(MOST)).isEqualTo(MOST);
  }

  /** Each chunk waits for all the others that are allowed. */
  private static int settle(Pace pace, int mergedPerSecond) {
    for (int chunk = 0; chunk < 2_000; chunk++) {
      pace.merged(1000L * pace.chunks(MOST) / mergedPerSecond);
    }
    return pace.chunks(MOST);
  }
}
