package dev.tidemark.output.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import dev.tidemark.output.encoding.Codecs;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WidenedKeysTest {
  private static final Settings EVOLVING =
      Fixtures.settings(Format.DEBEZIUM, false, true, false, false)
          .withKeys("p", false)
          .withEvolves(true);

  @Test
  void aKeyKeepsItsBytesThroughTwoWiderTypes() {
    Capture small = start(EVOLVING, "smallint");
    Capture wider = start(small.settings(), "integer");
    Capture widest = start(wider.settings(), "bigint");

    assertThat(Codecs.changesKeys(small, widest)).isFalse();
    assertThat(key(widest, 7)).isEqualTo(key(wider, 7)).isEqualTo(key(small, 7));
    assertThat(key(widest, 70_000)).isEqualTo(key(wider, 70_000));
  }

  @ParameterizedTest
  @CsvSource({
    "1, int32",
    "2147483647, int32",
    "-2147483648, int32",
    "2147483648, int64",
    "-2147483649, int64"
  })
  void aKeyDeclaresATypeThatHasItsValue(long value, String declared) {
    Capture widened = start(start(EVOLVING, "integer").settings(), "bigint");

    assertThat(key(widened, value)).contains("{\"type\":\"" + declared + "\"");
  }

  @Test
  void aColumnThatWasAlwaysWideDeclaresItsOwnType() {
    assertThat(key(start(EVOLVING, "bigint"), 1)).contains("int64");
  }

  @Test
  void keysStayWhenTheTableCeasesToFollowMigrations() {
    Capture widened = start(start(EVOLVING, "integer").settings(), "bigint");
    Capture copying = start(widened.settings().withEvolves(false), "bigint");

    assertThat(key(copying, 1)).isEqualTo(key(widened, 1));
  }

  private static Capture start(Settings reported, String keyType) {
    Capture table =
        Samples.capture(
            Samples.placement("p", "t", 0),
            reported,
            List.of(Samples.column("id", keyType)),
            List.of(0));
    return new Capture(
        table.shape(), table.placement(), reported.notingKeyOf(table.shape()), List.of());
  }

  private static String key(Capture capture, long value) {
    return new DebeziumCodec(capture).keys().apply(Samples.image(String.valueOf(value))).text();
  }
}
