package dev.tidemark.output.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ConnectSchemasTest {
  private static final Capture CAPTURE =
      Samples.capture(
          Samples.placement("p", "t", 0).withTopic("cdc.p.t"),
          Fixtures.settings(Format.DEBEZIUM, false, true, false, false).withKeys("p", false),
          List.of(required("id"), required("paid")),
          List.of(0));

  @Test
  void aRowFromBeforeANotNullColumnFitsTheSchemaOfItsRecord() {
    assertThat(optional(update(Samples.image("1")))).containsExactly(false, true);
  }

  /** A JDBC sink stops at a new field that is required and has no default. */
  @Test
  void onlyTheKeyIsRequired() {
    assertThat(optional(update(Samples.image("1", "a")))).containsExactly(false, true);
  }

  @Test
  void theSourceIsNamedAfterThePipelineWhateverTheTopic() {
    assertThat(update(Samples.image("1", "a")).at("/payload/source/name").asString())
        .isEqualTo("p");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric(18,0) | true  | {"scale":"0","connect.decimal.precision":"1000"}
          numeric(39,0) | true  | {"scale":"0","connect.decimal.precision":"1000"}
          numeric(5,-1) | true  | {"scale":"-1","connect.decimal.precision":"1000"}
          numeric(18,2) | true  | {"scale":"2"}
          numeric(18,0) | false | {"scale":"0"}
          """)
  void aWholeDecimalHasAPrecisionInAllButOlderKeys(String type, boolean newer, String parameters) {
    String key = changeOfKey(type, newer).records.getFirst().key();

    assertThat(new JsonMapper().readTree(key).at("/schema/fields/0/parameters"))
        .hasToString(parameters);
  }

  @Test
  void aKeyInAHeaderHasNoSchema() {
    assertThat(changeOfKey("integer", true).textHeaders)
        .containsExactly("0 __debezium.newkey {\"id\":20}", "1 __debezium.oldkey {\"id\":10}");
  }

  private static Recorder changeOfKey(String type, boolean keyPrecision) {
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
            keyPrecision,
            false,
            false);
    List<Column> columns = List.of(Samples.column("id", type));
    Recorder out =
        new Recorder(Samples.capture(CAPTURE.placement(), settings, columns, List.of(0)));
    out.splitter.change(
        new Change(1, 1, Samples.image("10"), Samples.image("20"), 5, 5, null), RecordFlags.LAST);
    return out;
  }

  private static List<Boolean> optional(JsonNode record) {
    return record
        .at("/schema/fields/0/fields")
        .valueStream()
        .map(field -> field.get("optional").asBoolean())
        .toList();
  }

  private static JsonNode update(Slice before) {
    Recorder out = new Recorder(CAPTURE);
    Change change = new Change(1, 1, before, Samples.image("1", "b"), 0, 0, Change.Origin.REPAIR);
    new DebeziumCodec(CAPTURE).changes(List.of(change), RecordFlags.LAST, out);
    assertThat(out.decode()).singleElement().returns(before, row -> row.before());
    return new JsonMapper().readTree(out.values().getFirst());
  }

  private static Column required(String name) {
    return new Column(name, "text", Column.Kind.TEXT, Column.Order.NONE, false, List.of());
  }
}
