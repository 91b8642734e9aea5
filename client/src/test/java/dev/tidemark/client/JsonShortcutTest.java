package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the shortcut reads, the general parser reads the same. */
class JsonShortcutTest {
  private static final Schema SCHEMA =
      new Schema(
          "s.t",
          "s",
          "t",
          0,
          Stream.of("id", "n\"é", "paid").map(name -> new Schema.Column(name, "", true)).toList(),
          List.of());

  private static final String RECORD =
      """
      {"seq":4,"pos":9,"op":"update","count":1,"before":{"id":1,"n\\"é":%s,"paid":true},\
      "after":{"id":-10,"n\\"é":null,"paid":false},"txid":7,"ts":8,"last":true,"exact":true}\
      """;

  private final JsonShortcut shortcut = new JsonShortcut(SCHEMA);

  static Stream<String> usualCells() {
    return Stream.of(
        "0",
        "9223372036854775807",
        "-9223372036854775808",
        "false",
        "null",
        "\"\"",
        "\"plain\"",
        "\"é漢😀\uFFFD\"",
        "\"a\\\"b\\\\\"",
        "\"\\u0000\\n\\t\\ud83d\\ude00\"");
  }

  @ParameterizedTest
  @MethodSource("usualCells")
  void usualRecordsAreRead(String cell) {
    String update = RECORD.formatted(cell);
    String read =
        update
            .replace("update", "read")
            .replaceFirst(",\"after\".*,\"last\"", ",\"last\"")
            .replace("\"before\":", "\"before\":null,\"after\":");
    for (String json : List.of(update, read, read.replace("read", "insert"))) {
      LaneRecord record = record(json.getBytes(UTF_8));
      assertThat(record.open(SCHEMA)).containsExactly(shortcut.read(record));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9223372036854775808",
        "-9223372036854775809",
        "18446744073709551617",
        "01",
        "-",
        "1.5",
        "[]",
        " 1",
        "\"\\x\"",
        "\"\n\""
      })
  void anyOtherCellIsLeftToTheGeneralParser(String cell) {
    assertThat(shortcut.read(record(RECORD.formatted(cell).getBytes(UTF_8)))).isNull();
  }

  @ParameterizedTest
  @MethodSource("usualCells")
  void aDamagedRecordIsReadTheSameOrNotAtAll(String cell) {
    byte[] whole = RECORD.formatted(cell).getBytes(UTF_8);
    Random random = new Random(1);
    int read = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] damaged =
          Arrays.copyOf(whole, trial % 8 == 0 ? 1 + random.nextInt(whole.length) : whole.length);
      for (int flips = 1 + random.nextInt(2); flips > 0; flips--) {
        damaged[random.nextInt(damaged.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : whole[random.nextInt(whole.length)];
      }
      LaneRecord record = record(damaged);
      LaneRecord.Row row = shortcut.read(record);
      if (row != null) {
        assertThat(record.open(SCHEMA)).containsExactly(row);
        read++;
      }
    }
    assertThat(read).isGreaterThan(100);
  }

  @Test
  void aRowIsAnOrdinaryMapWithNoEntryForNull() {
    Map<String, Object> row =
        shortcut.read(record(RECORD.formatted("1").getBytes(UTF_8))).change().after();
    Map<String, Object> same = Map.of("id", -10L, "paid", false);

    assertThat(row).isEqualTo(same).hasSameHashCodeAs(same).doesNotContainKeys("n\"é", "other");
    assertThat(same).isEqualTo(row);
    assertThat(row.keySet()).containsExactly("id", "paid");
    assertThatThrownBy(() -> row.remove("id")).isInstanceOf(UnsupportedOperationException.class);
  }

  private static LaneRecord record(byte[] value) {
    return new LaneRecord(
        new LaneId("s.t", 2),
        0,
        4,
        4,
        new SourcePosition(0, 9),
        LaneRecord.UNORDERED,
        LaneRecord.UNNUMBERED,
        value);
  }
}
