package dev.tidemark.source.postgres.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A model server sends a message every 5 µs until its buffer is full. */
final class ReadPauseTest {
  private static final long BACKLOG_MICROS = 10_000_000;
  private static final long ROOMY_MICROS = 50_000;

  private final ReadPause pause = new ReadPause();
  private long nowMicros = 1_800_000_000_000_000L;
  private long pauseMicros = ReadPause.SHORTEST_MICROS;

  @Test
  void addsNoLagWhileTheServerKeepsUp() {
    run(2_000, ROOMY_MICROS);
    assertThat(pauseMicros).isEqualTo(ReadPause.SHORTEST_MICROS);
  }

  @Test
  void pausesLongestInABacklogAndShortestOnceItHasGone() {
    run(BACKLOG_MICROS, ROOMY_MICROS);
    assertThat(pauseMicros).isEqualTo(ReadPause.LONGEST_MICROS);
    assertThat(pause.nextMicros()).as("after no message").isEqualTo(ReadPause.SHORTEST_MICROS);
  }

  @Test
  void keepsAServerWithASmallBufferAtWork() {
    // TCP starts with about 250 kB at the two ends together, which is 3 ms of changes.
    for (long bufferMicros = 3_000; bufferMicros < ReadPause.LONGEST_MICROS; bufferMicros += 500) {
      run(BACKLOG_MICROS, bufferMicros); // Lets the pause settle.
      assertThat(run(BACKLOG_MICROS, bufferMicros)).as("%d µs", bufferMicros).isGreaterThan(0.8);
    }
  }

  /** Returns the share of the time in which the server could send. */
  private double run(long behindMicros, long bufferMicros) {
    long startMicros = nowMicros;
    long busyMicros = 0;
    for (int round = 0; round < 100; round++) {
      long sendingMicros = Math.min(pauseMicros, bufferMicros);
      for (long sent = nowMicros; sent < nowMicros + sendingMicros; sent += 5) {
        pause.sent(sent, sent - behindMicros);
      }
      busyMicros += sendingMicros;
      nowMicros += pauseMicros;
      pauseMicros = pause.nextMicros();
    }
    return (double) busyMicros / (nowMicros - startMicros);
  }
}
