package dev.tidemark.output.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AmbiguousKeysTest {
  private static final Settings FORMER = new Settings(Format.DEBEZIUM, false, false, false, false);

  @ParameterizedTest
  @CsvSource({
    "bit varying, 1;01;001;0;00;",
    "bit varying(8), 1;01",
    "interval, 1 year;365 days 06:00:00;8766:00:00;1 day;24:00:00",
    "interval day to second(3), 1 day;24:00:00",
    "time with time zone, 12:00:00+01;11:00:00+00;00:00:00+00;24:00:00+00",
    "numeric[], {1.5};{1.50}",
    "numeric, Infinity;-Infinity;NaN;1",
    "timestamp without time zone, infinity;294276-12-31 23:59:59;294260-01-01 00:00:00"
  })
  void distinctValuesHaveDistinctKafkaKeys(String type, String values) {
    assertThat(Stream.of(values.split(";", -1)).map(value -> key(type, value)))
        .doesNotHaveDuplicates();
  }

  @Test
  void onlyAnAmbiguousKeyDiffersFromDebeziums() {
    assertThat(key("bit varying", "1")).isEqualTo("{\"k\":\"AQ==\"}");
    assertThat(key("bit varying", "01")).isEqualTo("{\"k\":\"AQ==\",\"__text_k\":\"01\"}");
  }

  @Test
  void aTableThatAnEarlierReleaseBeganKeepsItsKeys() {
    assertThat(key(FORMER, "bit varying", "01")).isEqualTo("{\"k\":\"AQ==\"}");
    assertThat(key(FORMER, "numeric", "Infinity")).isEqualTo("{\"k\":null}");
  }

  @Test
  @KnownIssue("a table that an earlier release began keeps keys that can collide, or change")
  void suchATableHasDistinctKeysToo() {
    assertThat(key(FORMER, "numeric", "Infinity"))
        .isNotEqualTo(key(FORMER, "numeric", "-Infinity"));
  }

  @Test
  void aKeyStaysWhenItsTypeIsWidened() {
    Settings schemas = new Settings(Format.DEBEZIUM, false, true, false, false).withPipeline("p");

    assertThat(key(schemas, "numeric(6,2)", "1.50"))
        .isEqualTo(key(schemas, "numeric(9,2)", "1.50"));
  }

  private static String key(String type, String value) {
    return key(FORMER.withPipeline("p"), type, value);
  }

  private static String key(Settings settings, String type, String value) {
    var capture =
        Samples.capture(
            Samples.placement("p", "t", 0),
            settings,
            List.of(Samples.column("k", type)),
            List.of(0));
    return new DebeziumCodec(capture).keys().apply(Samples.image(value)).text();
  }
}
