package dev.tidemark.output.debezium;

import static dev.tidemark.output.Samples.column;
import static dev.tidemark.output.Samples.image;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Change;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.encoding.FormerShapes;
import dev.tidemark.output.encoding.LaneReplay;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class DebeziumCodecTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      textBlock =
          """
          smallint                       | -7                          | -7                              | true
          oid                            | 4000000000                  | 4000000000                      | true
          real                           | 1e+20                       | 1e+20                           | true
          double precision               | -Infinity                   | "-Infinity"                     | true
          numeric(12,2)                  | 1.50                        | "AJY="                          | true
          numeric(12,2)                  | -0.01                       | "/w=="                          | true
          numeric(12,2)                  | NaN                         | null                            | false
          numeric(3,-2)                  | 1200                        | "DA=="                          | true
          numeric                        | 1.5                         | {"scale":1,"value":"Dw=="}      | true
          numeric                        | 1.50                        | {"scale":1,"value":"Dw=="}      | false
          numeric                        | 100                         | {"scale":0,"value":"ZA=="}      | true
          money                          | -$1,234.50                  | "/h3G"                          | false
          bytea                          | \\x00ff                     | "AP8="                          | true
          bytea                          | \\x                         | ""                              | true
          bit(1)                         | 1                           | true                            | true
          bit(10)                        | 1000000001                  | "AQI="                          | false
          bit(10)                        | 0000000001                  | "AQ=="                          | false
          date                           | 1970-01-11                  | 10                              | true
          date                           | 0001-12-31 BC               | -719163                         | false
          date                           | infinity                    | 2146033979                      | false
          time without time zone         | 24:00:00                    | 86400000000                     | true
          time(3) without time zone      | 00:00:01.5                  | 1500                            | true
          time with time zone            | 01:00:00.5+02               | "23:00:00.5Z"                   | false
          timestamp without time zone    | 1969-12-31 23:59:59.75      | -250000                         | true
          timestamp without time zone    | 294276-12-31 23:59:59       | 9223372036854775807             | false
          timestamp without time zone    | -infinity                   | -9223372036854775808            | false
          timestamp(0) without time zone | 1970-01-01 00:00:02         | 2000                            | true
          timestamp with time zone       | 2027-01-05 14:02:23.25+00   | "2027-01-05T14:02:23.250000Z"   | true
          timestamp(0) with time zone    | 2027-01-05 14:02:00+00      | "2027-01-05T14:02:00Z"          | true
          timestamp with time zone       | 0002-01-05 14:02:00+00 BC   | "-0001-01-05T14:02:00.000000Z"  | false
          timestamp with time zone       | infinity                    | "infinity"                      | true
          interval                       | 1 mon -1 days -00:00:00.5   | 2543399500000                   | false
          interval day to second(3)      | 2 days                      | 172800000000                    | false
          jsonb                          | {"a": 1}                    | "{\\"a\\": 1}"                  | true
          integer[]                      | [0:2]={1,NULL,3}            | [1,null,3]                      | false
          integer[]                      | {{1},{2}}                   | null                            | false
          s."in (20270107120000)"        | (1)                         | "(1)"                           | true
          s."in (1,20270107120000)"[]    | {a}                         | ["a"]                           | false
          boolean[]                      | {}                          | []                              | false
          text[]                         | {"a,\\"b","NULL",""}        | ["a,\\"b","NULL",""]            | false
          date[]                         | {1970-01-02}                | [1]                             | false
          """)
  void valuesAreEncodedAndComeBackExactly(
      String type, String text, String json, boolean needsNoText) {
    Settings settings = Fixtures.settings(Format.DEBEZIUM, false, true, false, false);
    Recorder out =
        new Recorder(Samples.capture(TABLE, settings, List.of(column("v", type)), List.of()));
    out.splitter.change(new Change(1, 9, image(text), image(text), 5, 5, null), RecordFlags.LAST);
    String value = out.values().getFirst();
    assertThat(value).contains("\"after\":{\"v\":" + json + "}");
    assertThat(
            JsonMapper.shared().readTree(value).at("/payload/source/after_text/v").isMissingNode())
        .isEqualTo(needsNoText);
    assertThat(out.decode())
        .extracting(OutputRow::before, OutputRow::after)
        .containsExactly(tuple(image(text), image(text)));
  }

  @Test
  void theEnvelopeHasTheDocumentedBytes() {
    Settings strings = Fixtures.settings(Format.DEBEZIUM, false, false, false, true);
    Recorder out =
        new Recorder(Samples.capture(TABLE, strings, List.of(column("sum", "numeric")), List.of()));
    out.splitter.change(
        new Change(3, 9, null, image("1.50"), 731, 2_000_500, null), RecordFlags.EXACT);
    assertThat(out.values())
        .containsExactly(
            """
            {"before":null,"after":{"sum":"1.50"},"source":{"version":"tidemark-1",\
            "connector":"postgresql","name":"p","db":"p","schema":"public","table":"t",\
            "sequence":null,"xmin":null,"origin":null,"origin_lsn":null,\
            "snapshot":"false","ts_ms":2000,"ts_us":2000500,\
            "ts_ns":2000500000,"txId":731,"lsn":9,"seq":3,"last":true,"exact":true},\
            "transaction":null,"op":"c","ts_ms":2000,"ts_us":2000500,"ts_ns":2000500000}\
            """);
  }

  @Test
  void aChangeOfKeyIsADeleteATombstoneAndAnInsert() {
    Settings settings = Fixtures.settings(Format.DEBEZIUM, false, false, true, false);
    Recorder out =
        new Recorder(
            Samples.capture(TABLE, settings, List.of(column("id", "integer")), List.of(0)));
    out.splitter.change(new Change(3, 9, image("1"), image("2"), 5, 5, null), RecordFlags.LAST);
    assertThat(out.records)
        .extracting(
            Recorder.Written::key,
            record -> record.headers().get("seq") + "." + record.headers().get("part"),
            record -> record.value().text().replaceFirst(".*\"op\":\"(.).*", "$1"))
        .containsExactly(
            tuple("{\"id\":1}", "3.0", "d"),
            tuple("{\"id\":1}", "3.1", ""),
            tuple("{\"id\":2}", "3.2", "c"));
    assertThat(out.textHeaders)
        .containsExactly(
            "0 __debezium.newkey {\"id\":2}",
            "1 __debezium.newkey {\"id\":2}",
            "2 __debezium.oldkey {\"id\":1}");
    assertThat(out.decode())
        .containsExactly(new OutputRow(3, 9, Op.UPDATE, 1, image("1"), image("2"), 5, 5, null));

    LaneReplay after =
        new LaneReplay(
            FormerShapes.none(
                Samples.capture(TABLE, settings, List.of(column("id", "integer")), List.of(0))),
            4,
            Assertions::assertNull);
    out.records.forEach(
        record -> after.accept(new TopicReader.Stored(0, after.table(), 3, 9, record.value())));
    assertThat(after.flaws()).as("its parts are no repeats to a reader that skips them").isEmpty();
  }
}
