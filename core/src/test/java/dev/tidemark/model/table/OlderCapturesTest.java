package dev.tidemark.model.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.row.Spelling;
import dev.tidemark.output.Samples;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start that 0.6.0 wrote lacks two fields, and must give the same keys and lanes again. */
class OlderCapturesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStartWithoutTheNewerFieldsMeansTheOlderKeysAndLanes(boolean newer) {
    Capture sample = Samples.capture(Samples.placement("p", "t", 0, 1), Format.DEBEZIUM);
    Settings settings =
        new Settings(
            Format.DEBEZIUM,
            false,
            true,
            false,
            false,
            false,
            false,
            "p",
            false,
            newer,
            false,
            false);
    RowHashes hashes =
        new RowHashes(
            List.of(0), List.of(), List.of(0), newer ? List.of(Spelling.DATE) : List.of());
    Mark start =
        Fixtures.start(
            new Capture(sample.shape(), sample.placement(), settings, List.of(), hashes),
            1,
            0,
            false,
            0,
            0);

    Slice stored = Slice.of(start.encode());

    assertThat(List.of("keyPrecision", "spellings"))
        .allMatch(field -> stored.text().contains(field) == newer);
    assertThat(Mark.decode(stored)).isEqualTo(start);
  }
}
