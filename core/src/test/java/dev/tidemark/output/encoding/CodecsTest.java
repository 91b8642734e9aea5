package dev.tidemark.output.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import dev.tidemark.output.debezium.DebeziumCodec;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodecsTest {
  private static final List<List<Integer>> KEYS = List.of(List.of(0), List.of(1), List.of(0, 1));

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void keysCountAsChangedExactlyIfARowGetsOtherBytes(boolean compact, boolean schemas) {
    List<Capture> tables =
        KEYS.stream()
            .flatMap(key ->
                List.of("id", "account_id").stream()
                    .map(name -> capture(compact, schemas, name, key)))
            .toList();

    for (Capture old : tables) {
      for (Capture next : tables) {
        assertThat(Codecs.changesKeyBytes(old, next))
            .as("from %s to %s", key(old), key(next))
            .isEqualTo(!key(old).equals(key(next)));
      }
    }
  }

  private static Capture capture(boolean compact, boolean schemas, String name, List<Integer> key) {
    return Samples.capture(
        Samples.placement("p", "t", 0),
        Fixtures.settings(Format.DEBEZIUM, false, schemas, false, false, compact, false)
            .withKeys("p", false),
        List.of(Samples.column(name, "integer"), Samples.column("region", "integer")),
        key);
  }

  private static String key(Capture capture) {
    return new DebeziumCodec(capture).keys().apply(Samples.image("4", "7")).text();
  }
}
