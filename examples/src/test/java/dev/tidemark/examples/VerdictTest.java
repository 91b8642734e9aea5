package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Schema;
import dev.tidemark.client.TablePosition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
                    | 999.99      | pass
          5000      | 5001        | pass
                    |             | pass
          $5,000.00 | $5,001.00   | pass
                    | 1e-05       | pass
          500       | -500        | review
                    | $50,000.00  | review
                    | -$1,000.00  | review
                    | 2.5e+06     | review
                    | NaN         | review
          Infinity  | 1           | review
                    | ten         | review
                    | 1e999999999 | review
          """)
  void anAmountThatIsLargeOrUnreadableIsHeld(String before, String after, String verdict) {
    Schema schema = new Schema("public.t", "public", "t", 1, List.of(), List.of());
    Change change =
        new Change(
            schema,
            0,
            1,
            1,
            Change.Op.UPDATE,
            1,
            Collections.singletonMap("amount", before),
            Collections.singletonMap("amount", after),
            7,
            1,
            Change.Origin.SOURCE);

    assertThat(FraudConsumer.verdict(change)).startsWith(verdict);
  }

  /** A table with one lane may be a partition. */
  @ParameterizedTest
  @CsvSource({
    "4, 900, review",
    "4, -500, review",
    "4, 499, pass",
    "1, 900, review",
    "1, 499, pass"
  })
  void whatMayBeHalfOfALargeUpdateIsHeld(int lanes, long amount, String verdict) {
    Schema schema = new Schema("public.t", "public", "t", 1, List.of(), List.of(), lanes);
    Map<String, Object> row = Map.of("amount", amount);

    assertThat(
            List.of(
                new Change(
                    schema, 0, 1, 1, Change.Op.DELETE, 1, row, null, 7, 1, Change.Origin.SOURCE),
                new Change(
                    schema, 0, 2, 1, Change.Op.INSERT, 1, null, row, 7, 1, Change.Origin.SOURCE)))
        .map(FraudConsumer::verdict)
        .allMatch(line -> line.startsWith(verdict));
  }

  @ParameterizedTest
  @CsvSource({"ABSENT, 1", "FAILED, 1", "COPYING, 0", "LIVE, 0"})
  void aTableThatGetsNoVerdictsIsNamed(TablePosition.State state, int warnings) {
    var position =
        new TablePosition(
            9, false, state, Optional.empty(), OptionalLong.empty(), Optional.empty());

    assertThat(
            FraudConsumer.warnings(
                new Cut(1, 9, 1, Map.of("payments", position), OptionalLong.empty())))
        .hasSize(warnings)
        .allMatch(warning -> warning.contains("payments"));
  }
}
