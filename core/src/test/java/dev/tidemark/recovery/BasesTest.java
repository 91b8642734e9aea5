package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BasesTest {
  private static final long NOW = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

  @ParameterizedTest
  @ValueSource(longs = {-7_200_000, -1, 0, 1, 1000, 7_200_000})
  void aBaseClearsTheLastAndItsTailWhateverTheClockSays(long laterMillis) {
    long last = Bases.seq(List.of(), 0, NOW);

    assertThat(Bases.seq(List.of(), last, NOW + laterMillis))
        .isGreaterThanOrEqualTo(last + 1_000_000);
  }

  @Test
  void withNothingStoredItClearsWhatAnyLaneCanHaveEmittedSince() {
    assertThat(Bases.seq(List.of(), 0, NOW + 1000) - Bases.seq(List.of(), 0, NOW))
        .isEqualTo(4_000_000);
  }

  @Test
  void jsonNumbersHoldItForDecades() {
    long late = Instant.parse("2090-01-01T00:00:00Z").toEpochMilli();

    assertThat(Bases.seq(List.of(), 0, late)).isLessThan(1L << 53);
  }

  @Test
  void anEpochIsAboveAllThatIsFoundAndAboveAnyThatIsForgotten() {
    int first = Bases.epoch(1, NOW);

    assertThat(Bases.epoch(first, NOW)).isEqualTo(first + 1);
    assertThat(Bases.epoch(1, NOW + 60_000)).isGreaterThan(first);
  }
}
