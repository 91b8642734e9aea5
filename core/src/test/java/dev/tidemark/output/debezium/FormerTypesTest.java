package dev.tidemark.output.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.FormerValue;
import dev.tidemark.model.table.Format;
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

class FormerTypesTest {
  private static final Slice AFTER = Samples.image("1", "7");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text                     | abc
          numeric(9,2)             | 1.25
          numeric                  | NaN
          boolean                  | t
          timestamp with time zone | 2027-01-05 14:02:00+00
          interval                 | 1 mon
          integer[]                | {1,NULL}
          """)
  void aRepairsBeforeHasAnOldValueJustAsItWasWritten(String type, String text) {
    Recorder earlier = recorder(type);
    earlier.splitter.change(Samples.insert(1, 5, Samples.image("1", text)), RecordFlags.LAST);
    Slice before = Samples.image("1", new FormerValue(type, Slice.utf8(text)).cell().text());

    Recorder repair = repair(before);

    JsonNode was = envelope(earlier);
    JsonNode now = envelope(repair);
    assertThat(now.at("/payload/before")).isEqualTo(was.at("/payload/after"));
    assertThat(now.at("/schema/fields/0/fields")).isEqualTo(was.at("/schema/fields/1/fields"));
    assertThat(now.at("/schema/fields/1/fields/1/type").asString()).isEqualTo("int32");
    assertThat(now.at("/payload/source/before_types/v").asString()).isEqualTo(type);
    assertThat(repair.decode().getFirst().before()).isEqualTo(before);
    assertThat(repair.decode().getFirst().after()).isEqualTo(AFTER);
  }

  @Test
  void aValueThatOnlyASinkMayStillHaveIsNullInBefore() {
    Slice before = Samples.image("1", FormerValue.UNKNOWN.cell().text());

    Recorder repair = repair(before);

    assertThat(envelope(repair).at("/payload/before/v").isNull()).isTrue();
    assertThat(repair.decode().getFirst().before()).isEqualTo(before);
    assertThat(FormerValue.unmarked(before)).isEqualTo(Samples.image("1"));
  }

  private static Recorder repair(Slice before) {
    Recorder repair = recorder("integer");
    repair.splitter.change(
        new Change(2, 9, before, AFTER, 0, 1, Change.Origin.REPAIR), RecordFlags.LAST);
    return repair;
  }

  private static Recorder recorder(String type) {
    return new Recorder(
        Samples.capture(
            Samples.placement("p", "t", 0),
            Fixtures.settings(Format.DEBEZIUM, false, true, false, false),
            List.of(Samples.column("id", "bigint"), Samples.column("v", type)),
            List.of(0)));
  }

  private static JsonNode envelope(Recorder one) {
    return JsonMapper.shared().readTree(one.values().getFirst());
  }
}
