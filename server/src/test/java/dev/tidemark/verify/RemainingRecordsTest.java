package dev.tidemark.verify;

import static dev.tidemark.output.Samples.image;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import dev.tidemark.output.TopicReader.Stored;
import dev.tidemark.output.encoding.FormerShapes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RemainingRecordsTest {
  private static final Slice TABLE = Slice.utf8("public.t");

  @Test
  void onlyTheOldestRecordsMayBeMissing() {
    for (Format format : Format.values()) {
      assertThat(flaws(format, 1, 9, inserts(format))).isEmpty();
      assertThat(flaws(format, 1, 9, inserts(format, 7, 8, 9))).isEmpty();
      assertThat(flaws(format, 1, 9, inserts(format, 7, 9))).containsExactly("seq 8 is missing");
      assertThat(flaws(format, 1, 9, inserts(format, 7))).containsExactly("seq 8 to 9 are missing");
      assertThat(flaws(format, 1, 9, inserts(format, 8, 8, 9)))
          .containsExactly("seq 8 comes again at offset 1");
    }
  }

  @Test
  void recordsMayExpireAheadOfTheReading() {
    RemainingRecords records = new RemainingRecords(FormerShapes.none(capture(Format.JSON)), 1);
    inserts(Format.JSON, 3, 4, 8, 9).forEach(records::accept);
    assertThat(records.finish(9, () -> 2)).isEmpty();
  }

  @Test
  void whatPrecedesTheLatestCopyIsOfNoConcern() {
    List<Stored> records = inserts(Format.JSON, 2, 2, 5, 400_006, 400_007);
    assertThat(flaws(Format.JSON, 400_007, 400_007, records)).isEmpty();
    assertThat(flaws(Format.JSON, 6, 7, inserts(Format.JSON, 5, 7)))
        .containsExactly("seq 6 is missing");
  }

  @Test
  void aRecordOfManyRowsMayBeginBeforeTheLatestCopy() {
    Recorder out = new Recorder(capture(Format.ARROW));
    out.splitter.change(insert(7), RecordFlags.MORE);
    out.splitter.change(insert(8), RecordFlags.LAST);
    assertThat(out.records).hasSize(1);
    Stored both = new Stored(0, TABLE, 8, 1, out.records.getFirst().value());

    assertThat(flaws(Format.ARROW, 8, 8, List.of(both))).isEmpty();
  }

  @Test
  void aChangeOfKeyMayHaveExpiredInPart() {
    Change move = new Change(8, 1, image("7", "", "t"), image("8", "", "t"), 5, 5, null);
    List<Stored> records = stored(Format.DEBEZIUM, List.of(insert(7), move, insert(9)));
    assertThat(flaws(Format.DEBEZIUM, 1, 9, records)).isEmpty();
    assertThat(flaws(Format.DEBEZIUM, 1, 9, records.subList(1, 4))).isEmpty();
    assertThat(flaws(Format.DEBEZIUM, 1, 9, records.subList(2, 4))).isEmpty();
    records.remove(1);
    assertThat(flaws(Format.DEBEZIUM, 1, 9, records)).hasSize(1);
  }

  @Test
  void theOldestRecordIsCheckedToo() {
    Slice junk = Slice.utf8("junk");
    for (Format format : Format.values()) {
      assertThat(flaws(format, 1, 9, List.of(new Stored(0, null, -1, -1, junk))))
          .containsExactly("the record at offset 0 lacks this table's headers");
      assertThat(flaws(format, 1, 9, List.of(new Stored(0, TABLE, 9, 1, junk))))
          .anyMatch(flaw -> flaw.contains("cannot be decoded"));
    }
  }

  private static List<String> flaws(Format format, long firstSeq, long lastSeq, List<Stored> kept) {
    RemainingRecords records = new RemainingRecords(FormerShapes.none(capture(format)), firstSeq);
    kept.forEach(records::accept);
    return records.finish(lastSeq, () -> kept.getFirst().offset());
  }

  private static List<Stored> inserts(Format format, long... seqs) {
    return stored(format, LongStream.of(seqs).mapToObj(RemainingRecordsTest::insert).toList());
  }

  private static Change insert(long seq) {
    return Samples.insert(seq, 1, image(String.valueOf(seq), "", "t"));
  }

  private static List<Stored> stored(Format format, List<Change> changes) {
    Recorder out = new Recorder(capture(format));
    changes.forEach(change -> out.splitter.change(change, RecordFlags.LAST));
    List<Stored> records = new ArrayList<>();
    for (Recorder.Written record : out.records) {
      long seq = record.headers().getOrDefault("seq", -1L);
      records.add(new Stored(records.size(), TABLE, seq, 1, record.value()));
    }
    return records;
  }

  private static Capture capture(Format format) {
    return Samples.capture(Samples.placement("p", "t", 0), format);
  }
}
