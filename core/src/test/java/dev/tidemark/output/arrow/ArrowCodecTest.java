package dev.tidemark.output.arrow;

import static dev.tidemark.output.Samples.image;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.util.ValueVectorUtility;
import org.junit.jupiter.api.Test;

class ArrowCodecTest {
  private final Recorder out =
      new Recorder(Samples.capture(Samples.placement("p", "t", 0), Format.ARROW));

  @Test
  void arrowsOwnLibraryReadsARunOfChanges() throws IOException {
    out.splitter.change(
        new Change(4, 9, image("1", "a", "t"), image("1", null, "f"), 7, 8, null),
        RecordFlags.MORE);
    out.splitter.change(new Change(5, 9, null, null, 0, 0, Change.Origin.REPAIR), RecordFlags.MORE);
    out.splitter.change(new Change(6, 9, null, image("-2", "é"), 7, 8, null), RecordFlags.EXACT);
    Recorder.Written record = out.records.getFirst();
    assertThat(out.records).hasSize(1);
    assertThat(record.headers()).isEqualTo(Map.of("seq", 4L, "last_seq", 6L, "pos", 9L));
    assertThat(read(record))
        .containsExactly(
            "4 9 update 1 {\"id\":1,\"note\":\"a\",\"paid\":true} {\"id\":1,\"paid\":false} 7 8 null false false",
            "5 9 truncate 1 null null null null repair false false",
            "6 9 insert 1 null {\"id\":-2,\"note\":\"é\"} 7 8 null true true");
  }

  @Test
  void aJumpInSeqBeginsARecord() {
    out.splitter.change(new Change(5, 9, null, null, 0, 0, Change.Origin.REPAIR), RecordFlags.MORE);
    out.splitter.change(
        new Change(400_006, 9, null, null, 0, 0, Change.Origin.REPAIR), RecordFlags.LAST);

    assertThat(out.records)
        .map(record -> record.headers().get("seq"))
        .containsExactly(5L, 400_006L);
  }

  @Test
  void arrowsOwnLibraryReadsCompressedSegments() throws IOException {
    List<Segment> segments = Samples.segments(3, Samples.images(5_000));
    long seq = 1;
    for (Segment segment : segments) {
      out.splitter.rows(new CopiedRows(seq, 9, 0, segment, false), RecordFlags.MORE);
      seq += segment.entries();
    }
    assertThat(out.records).hasSameSizeAs(segments);
    assertThat(out.records.getFirst().value().length()).isLessThan(Segment.TARGET_BYTES / 4);
    List<String> rows = new ArrayList<>();
    for (Recorder.Written record : out.records) {
      rows.addAll(read(record));
    }
    assertThat(rows).isEqualTo(IntStream.range(0, 5_000).mapToObj(id -> expectedRead(id)).toList());
  }

  @Test
  void aRecordPrintsAsTheJsonFormatsRecords() {
    Recorder json = new Recorder(Samples.capture(Samples.placement("p", "t", 0), Format.JSON));
    for (Recorder each : List.of(out, json)) {
      each.splitter.change(
          new Change(4, 9, image("1", "\"é", "t"), image("-1", null, "f"), 7, 8, null),
          RecordFlags.MORE);
      each.splitter.change(
          new Change(5, 9, null, null, 0, 0, Change.Origin.REPAIR), RecordFlags.EXACT);
      each.splitter.change(
          Change.altering(6, 9, new Alteration(List.of("x"), Map.of("y", "z"), Map.of())),
          RecordFlags.LAST);
      each.splitter.rows(
          new CopiedRows(7, 10, 0, Samples.segments(3, Samples.images(1_000)).getFirst(), false),
          RecordFlags.LAST);
    }
    List<String> lines = new ArrayList<>();
    out.records.forEach(record -> ArrowCodec.toJson(record.value(), lines::add));
    assertThat(lines).isEqualTo(json.values());
  }

  /** A resend must have the same bytes, also from another release. */
  @Test
  void theBytesStayTheSame() {
    out.splitter.change(Samples.insert(1, 9, image("1", "a", "t")), RecordFlags.LAST);
    out.splitter.rows(
        new CopiedRows(2, 9, 0, Samples.segments(1, Samples.images(1_000)).getFirst(), false),
        RecordFlags.LAST);
    assertThat(out.records)
        .extracting(record -> Digest.EMPTY.plus(record.value(), 1).hex())
        .containsExactly("b0235ef1e78597cff0bb35f7763604ee", "2fd40ddedd45b88811a8809edadc8043");
  }

  private static String expectedRead(int id) {
    return "%d 9 read 3 null {\"id\":%d,\"note\":\"note \\\"%2$d\\\" %s\",\"paid\":true} null null null false false"
        .formatted(id + 1, id, "x".repeat(id % 200));
  }

  private static List<String> read(Recorder.Written record) throws IOException {
    try (RootAllocator memory = new RootAllocator();
        ArrowStreamReader reader =
            new ArrowStreamReader(
                new ByteArrayInputStream(record.value().toArray()),
                memory,
                CommonsCompressionFactory.INSTANCE)) {
      assertThat(reader.loadNextBatch()).isTrue();
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      ValueVectorUtility.validateFull(batch);
      assertThat(batch.getSchema().getFields())
          .extracting(field -> field.getName())
          .containsExactly(
              "seq", "pos", "op", "count", "before", "after", "txid", "ts", "origin", "last",
              "exact");
      List<String> rows =
          IntStream.range(0, batch.getRowCount())
              .mapToObj(row ->
                  batch.getFieldVectors().stream()
                      .map(vector -> String.valueOf(vector.getObject(row)))
                      .collect(Collectors.joining(" ")))
              .toList();
      assertThat(reader.loadNextBatch()).isFalse();
      return rows;
    }
  }
}
