package dev.tidemark.kafka.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitTimerTest {
  private static final long MILLI = 1_000_000;

  @Test
  void oneOutageDoesNotCountHoweverManyCheckpointsItHeldUp() {
    CommitTimer timer = new CommitTimer();
    timer.stored(0);
    timer.committed(300 * MILLI);
    for (int checkpoint = 0; checkpoint < 10; checkpoint++) {
      timer.stored(1_000 * MILLI);
    }
    for (int checkpoint = 0; checkpoint < 10; checkpoint++) {
      timer.committed(20_000 * MILLI);
    }
    assertThat(timer.usualMillis()).isEqualTo(300);
  }

  @Test
  void commitsThatStaySlowerCountAfterThree() {
    CommitTimer timer = new CommitTimer();
    for (int commit = 0; commit < 13; commit++) {
      timer.stored(0);
      timer.committed((commit < 10 ? 50 : 500) * MILLI);
    }
    assertThat(timer.usualMillis()).isEqualTo(500);
  }
}
