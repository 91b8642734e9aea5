package dev.tidemark.source.postgres.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.SourceException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An error that is not known to lie in the log costs the slot only after an hour at one place. */
class LastingErrorsTest {
  private static final String MISSING_FILE = "58P01";
  private static final String CANCELED = "57014";

  private final LastingErrors errors = new LastingErrors();

  @Test
  void anUnknownErrorIsPassedOverAfterAnHour() {
    assertThat(IntStream.range(0, 100).filter(minute -> lasts(MISSING_FILE, 1, minute)).findFirst())
        .hasValue(60);
  }

  @Test
  void anUnknownErrorIsNotPassedOverIfTheLogMovesOn() {
    assertThat(IntStream.range(0, 100).anyMatch(minute -> lasts(MISSING_FILE, minute / 50, minute)))
        .isFalse();
  }

  @Test
  void anOutageBetweenTriesDoesNotCount() {
    assertThat(IntStream.range(0, 4).anyMatch(day -> lasts(MISSING_FILE, 1, day * 1440))).isFalse();
  }

  @Test
  void aSenderThatSomeoneEndsIsNoLastingError() {
    assertThat(IntStream.range(0, 100).anyMatch(minute -> lasts(CANCELED, 1, minute))).isFalse();
  }

  @Test
  void aCatalogRowThatDecodingSeesTwiceIsPassedOverAtTheThirdTry() {
    SourceException error =
        new SourceException(
            "unexpected duplicate for tablespace 0, relfilenumber 16390",
            new SQLException("", "XX000"));

    assertThat(IntStream.range(0, 3).mapToObj(second -> errors.judge(error, 1, second).isPresent()))
        .containsExactly(false, false, true);
  }

  private boolean lasts(String state, long pos, int minute) {
    SourceException error = new SourceException("at " + minute, new SQLException("", state));
    return errors.judge(error, pos, Duration.ofMinutes(minute).toNanos()).isPresent();
  }
}
