package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Change;
import dev.tidemark.client.Schema;
import java.util.Collections;
import java.util.List;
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
}
