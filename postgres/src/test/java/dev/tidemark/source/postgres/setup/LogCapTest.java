package dev.tidemark.source.postgres.setup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogCapTest {
  private static final long GIGABYTE = 1L << 30;

  @Test
  void theProposedCapIsADayOfLogBetweenFiftyGigabytesAndAQuarterOfTheData() {
    assertThat(new LogCap(150 * GIGABYTE, 30_000 * GIGABYTE).proposal()).isEqualTo("3600GB");
    assertThat(new LogCap(150 * GIGABYTE, 400 * GIGABYTE).proposal()).isEqualTo("100GB");
    assertThat(new LogCap(GIGABYTE, 30_000 * GIGABYTE).proposal()).isEqualTo("50GB");
  }

  @Test
  void aCapThatHoldsUnderAnHourOfLogGetsANote() {
    LogCap busy = new LogCap(150 * GIGABYTE, 30_000 * GIGABYTE);

    assertThat(busy.noteIfTooSmall(50 * GIGABYTE).orElseThrow().sentence())
        .contains("about 20 minutes", "'3600GB'");
    assertThat(busy.noteIfTooSmall(150 * GIGABYTE)).isEmpty();
  }
}
