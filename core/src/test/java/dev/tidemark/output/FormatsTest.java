package dev.tidemark.output;

import static dev.tidemark.output.Samples.column;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.encoding.Codecs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What holds for every format. */
class FormatsTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);
  private static final String ALPHABET = "ab \"\\/\n\r\t\b\u0001\u001f\u007f{}[],:é 世";

  @ParameterizedTest
  @EnumSource
  void randomChangesComeBackExactly(Format format) {
    Random random = new Random(3);
    Recorder out = new Recorder(Samples.capture(TABLE, format));
    List<OutputRow> expected = new ArrayList<>();
    for (int seq = 1; seq <= 5_000; seq++) {
      int kind = random.nextInt(4);
      Slice before = kind == 1 || kind == 2 ? randomImage(random) : null;
      Slice after = kind <= 1 ? randomImage(random) : null;
      Change.Origin origin = random.nextBoolean() ? null : Change.Origin.BOUNDARY;
      Change change = new Change(seq, 9, before, after, 5, 1_000_123, origin);
      out.splitter.change(
          change,
          seq == 5_000 || (seq > 4_000 && seq % 7 == 0) ? RecordFlags.LAST : RecordFlags.MORE);
      expected.add(new OutputRow(seq, 9, Op.of(change), 1, before, after, 5, 1_000_123, origin));
    }
    assertThat(out.decode()).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void onlyDebeziumGivesACopiedRowTheTimeOfItsMark(Format format) {
    Recorder out = new Recorder(Samples.capture(TABLE, format));
    Segment row = Samples.segments(1, List.of(image("1", "a"))).getFirst();
    out.splitter.rows(new CopiedRows(1, 9, 1_000_123, row, false), RecordFlags.LAST);

    assertThat(out.decode())
        .extracting(OutputRow::commitMicros)
        .containsExactly(format == Format.DEBEZIUM ? 1_000_123L : 0L);
  }

  @ParameterizedTest
  @EnumSource
  void aRepairDeletesAKeysOldRowBeforeItsNewOneAlsoAcrossSegments(Format format) {
    Recorder out = new Recorder(Samples.capture(TABLE, format));
    out.splitter.rows(
        new CopiedRows(
            1,
            9,
            0,
            Samples.segments(1, List.of(image("1", "a"), image("2", "a"))).getFirst(),
            true),
        RecordFlags.MORE);
    assertThat(out.splitter.isHolding()).isTrue();
    out.splitter.rows(
        new CopiedRows(3, 9, 0, Samples.segments(-1, List.of(image("2", "b"))).getFirst(), true),
        RecordFlags.EXACT);
    assertThat(out.splitter.isHolding()).isFalse();
    assertThat(out.decode())
        .extracting(
            OutputRow::seq, OutputRow::op, OutputRow::before, OutputRow::after, OutputRow::origin)
        .containsExactly(
            tuple(1L, Op.READ, null, image("1", "a"), Change.Origin.REPAIR),
            tuple(2L, Op.DELETE, image("2", "b"), null, Change.Origin.REPAIR),
            tuple(3L, Op.READ, null, image("2", "a"), Change.Origin.REPAIR));
  }

  @ParameterizedTest
  @EnumSource
  void copiesAreCountedOrRepeated(Format format) {
    Recorder out = new Recorder(Samples.capture(TABLE, format));
    out.splitter.rows(
        new CopiedRows(
            5, 9, 0, Samples.segments(50_000, List.of(image("1", "a"))).getFirst(), false),
        RecordFlags.EXACT);
    List<OutputRow> rows = out.decode();
    assertThat(rows.stream().mapToLong(OutputRow::count).sum()).isEqualTo(50_000);
    assertThat(rows.getLast().seq())
        .isEqualTo(format.hasCounts() ? 5 : 50_004)
        .isEqualTo(4L + rows.size());
    if (format != Format.ARROW) {
      assertThat(out.values())
          .filteredOn(json -> json.contains("\"exact\":true"))
          .containsExactly(out.values().getLast());
    }
  }

  @ParameterizedTest
  @EnumSource
  void olderRecordsAreReadAfterAColumnIsAddedButNotAfterOneIsRenamed(Format format) {
    Settings settings = Fixtures.settings(format, false, true, false, false);
    Column id = column("id", "bigint");
    Recorder out = new Recorder(Samples.capture(TABLE, settings, List.of(id), List.of()));
    out.splitter.change(insert(1, 9, image("4")), RecordFlags.LAST);
    assertThat(
            out.decode(
                Samples.capture(TABLE, settings, List.of(id, column("new", "text")), List.of())))
        .extracting(OutputRow::after)
        .containsExactly(image("4"));
    assertThatThrownBy(() ->
            out.decode(
                Samples.capture(TABLE, settings, List.of(column("di", "bigint")), List.of())))
        .isInstanceOf(DamagedDataException.class);
  }

  @ParameterizedTest
  @EnumSource
  void damagedRecordsRaiseNothingButDamage(Format format) {
    List<Column> columns =
        Stream.of("bigint", "text", "boolean", "numeric", "timestamp with time zone", "bytea")
            .map(type -> column(type, type))
            .toList();
    Capture capture =
        Samples.capture(
            TABLE, Fixtures.settings(format, false, false, false, false), columns, List.of());
    Slice row = image("1", "a\"\u0001", "t", "1.5", "2027-01-05 14:02:23.25+00", "\\x00");
    Recorder out = new Recorder(capture);
    out.splitter.change(insert(1, 9, row), RecordFlags.LAST);
    out.splitter.rows(
        new CopiedRows(
            2, 9, 0, Samples.segments(1, Collections.nCopies(200, row)).getFirst(), false),
        RecordFlags.LAST);
    Codec codec = Codecs.of(capture);
    Random random = new Random(5);
    int refused = 0;
    for (int round = 0; round < 10_000; round++) {
      byte[] bytes = out.records.get(round % 2).value().toArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      int length = round % 10 == 0 ? random.nextInt(bytes.length) : bytes.length;
      try {
        codec.decoder(_ -> {}).accept(new Slice(bytes, 0, length));
      } catch (DamagedDataException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(3_000);
  }

  @Test
  void jsonHasTheDocumentedBytes() {
    Recorder out = new Recorder(Samples.capture(TABLE, Format.JSON));
    out.splitter.rows(
        new CopiedRows(
            41,
            208,
            0,
            Samples.segments(200_000, List.of(image("7", "X\n\u0001"))).getFirst(),
            false),
        RecordFlags.MORE);
    out.splitter.change(
        new Change(42, 960, image("7", null, "t"), image("-8", "", "f"), 731, 17, null),
        RecordFlags.EXACT);
    out.splitter.change(
        new Change(50, 961, null, null, 0, 0, Change.Origin.REPAIR), RecordFlags.LAST);
    assertThat(String.join("\n", out.values()) + "\n")
        .isEqualTo(
            """
            {"seq":41,"pos":208,"op":"read","count":200000,"before":null,"after":{"id":7,"note":"X\\n\\u0001","paid":null},"last":false,"exact":false}
            {"seq":42,"pos":960,"op":"update","count":1,"before":{"id":7,"note":null,"paid":true},"after":{"id":-8,"note":"","paid":false},"txid":731,"ts":17,"last":true,"exact":true}
            {"seq":50,"pos":961,"op":"truncate","count":1,"before":null,"after":null,"origin":"repair","last":true,"exact":false}
            """);
    assertThat(out.records)
        .extracting(Recorder.Written::key)
        .containsExactly("{\"id\":7}", "{\"id\":-8}", "");
  }

  @Test
  void aStockParserReadsEveryString() {
    Random random = new Random(8);
    Recorder out = new Recorder(Samples.capture(TABLE, Format.JSON));
    for (int seq = 1; seq <= 2_000; seq++) {
      String text = randomText(random);
      out.splitter.change(insert(seq, 9, image("1", text)), RecordFlags.LAST);
      JsonNode json = JsonMapper.shared().readTree(out.records.getLast().value().toArray());
      assertThat(json.at("/after/note").stringValue()).isEqualTo(text);
    }
  }

  @Test
  void schemasHaveTheDocumentedBytes() {
    Capture capture = Samples.capture(Samples.placement("p", "t", 3, 5), Format.ARROW);
    Recorder out = new Recorder(capture);
    SchemaJson.write(new Lane(capture, 1), 4, 90, out);
    assertThat(out.values())
        .containsExactly(
            """
            {"version":1,"table":"public.t","schema":"public","name":"t","topic":"p.public.t",\
            "partition":1,"lane":1,"lanes":2,"seq":4,"pos":90,"format":"arrow","relation":7,"columns":[\
            {"name":"id","type":"bigint","kind":"integer","nullable":true},\
            {"name":"note","type":"text","kind":"text","nullable":true},\
            {"name":"paid","type":"boolean","kind":"boolean","nullable":true}],"key":["id"]}\
            """);
  }

  private static Slice randomImage(Random random) {
    long[] ids = {
      0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong() >> random.nextInt(64)
    };
    return image(
        random.nextInt(9) == 0 ? null : String.valueOf(ids[random.nextInt(ids.length)]),
        random.nextInt(4) == 0 ? null : randomText(random),
        random.nextBoolean() ? null : random.nextBoolean() ? "t" : "f");
  }

  private static String randomText(Random random) {
    StringBuilder text = new StringBuilder("x".repeat(random.nextInt(3) * random.nextInt(70)));
    random
        .ints(random.nextInt(20), 0, ALPHABET.length())
        .forEach(index -> text.append(ALPHABET.charAt(index)));
    return text.toString();
  }
}
