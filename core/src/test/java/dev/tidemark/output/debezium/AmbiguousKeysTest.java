package dev.tidemark.output.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class AmbiguousKeysTest {
  private static final Settings FORMER =
      Fixtures.settings(Format.DEBEZIUM, false, false, false, false);
  private static final Settings SCHEMAS =
      Fixtures.settings(Format.DEBEZIUM, false, true, false, false).withKeys("p", false);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bit varying | 1;01;001;0;00;",
        "bit varying(8) | 1;01",
        "interval | 1 year;365 days 06:00:00;8766:00:00;1 day;24:00:00;infinity;-infinity",
        "interval day to second(3) | 1 day;24:00:00",
        "time with time zone | 12:00:00+01;11:00:00+00;00:00:00+00;24:00:00+00",
        "integer[] | {1,2};[0:1]={1,2};{{1,2}};{{3,4}}",
        "text[] | {a};[2:2]={a};{{a}};{{b}}",
        "numeric[] | {1.5};{1.50}",
        "numeric(6,2)[] | {NaN};{NULL}",
        "timestamp without time zone[] | {infinity};{\"294276-01-01 00:00:00\"}",
        "numeric | Infinity;-Infinity;NaN;1",
        "double precision | Infinity;-Infinity;NaN;0",
        "real | Infinity;-Infinity;NaN;0",
        "timestamp without time zone | infinity;294276-12-31 23:59:59;294260-01-01 00:00:00"
      })
  void distinctValuesHaveDistinctKafkaKeys(String type, String values) {
    List<String> texts = List.of(values.split(";", -1));

    assertThat(texts.stream().map(value -> key(type, value))).doesNotHaveDuplicates();
    assertThat(texts.stream().map(value -> inConnect(key(SCHEMAS, type, value))))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "integer | 1",
        "character varying(9) | a",
        "uuid | 00000000-0000-0000-0000-000000000001",
        "bytea | \\x00",
        "bit(3) | 001",
        "money | $1.00",
        "numeric | 1.50",
        "numeric(6,2) | NaN",
        "double precision | 1.5",
        "date | infinity",
        "time(3) without time zone | 24:00:00",
        "timestamp without time zone | infinity",
        "timestamp(3) with time zone | 2027-01-05 14:02:23+00"
      })
  void aKeyThatNeedsNoTextIsDebeziums(String type, String value) {
    assertThat(key(type, value)).isEqualTo(key(FORMER, type, value));
    assertThat(inConnect(key(SCHEMAS, type, value))).hasSize(1);
  }

  @Test
  void theTextFollowsTheColumnsAndIsDeclared() {
    assertThat(key("bit varying", "01")).isEqualTo("{\"k\":\"AQ==\",\"__text_k\":\"01\"}");
    assertThat(inConnect(key(SCHEMAS, "bit varying", "1"))).containsExactly("\"AQ==\"", "\"1\"");
  }

  @Test
  void plainKeysStayAsTheyAreForTheirDeletes() {
    assertThat(key(FORMER, "bit varying", "01")).isEqualTo("{\"k\":\"AQ==\"}");
    assertThat(key(FORMER, "numeric", "Infinity")).isEqualTo("{\"k\":null}");
  }

  @Test
  void aKeyStaysWhenItsTypeIsWidened() {
    assertThat(key(SCHEMAS, "numeric(6,2)", "1.50"))
        .isEqualTo(key(SCHEMAS, "numeric(9,2)", "1.50"));
  }

  /** As Kafka Connect's converter reads a key: its declared fields, and a float as a number. */
  private static List<Object> inConnect(String key) {
    JsonNode json = JsonMapper.shared().readTree(key);
    List<Object> values = new ArrayList<>();
    for (JsonNode field : json.get("schema").get("fields")) {
      JsonNode value = json.get("payload").get(field.get("field").asText());
      boolean floating = Set.of("float", "double").contains(field.get("type").asText());
      values.add(floating && !value.isNumber() ? "0" : value.toString());
    }
    return values;
  }

  private static String key(String type, String value) {
    return key(FORMER.withKeys("p", false), type, value);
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
