package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.encoding.FormerShapes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class OwnedRowsTest {
  private static final Repair.Abandoned BLANK = new Repair.Abandoned(1, null, false, 0);

  @TempDir private Path spills;
  private final List<TopicReader.Stored> topic = new ArrayList<>();
  private final List<Slice> owned = new ArrayList<>();
  private boolean expired;

  @Test
  void aKeyThatASiblingHasTakenIsNotDeleted() {
    Capture old = table("old", true, 0);
    Capture heir = table("heir", true, 0);
    insert(heir, "1", "first");
    insert(old, "1", "a");
    insert(old, "2", "b");
    insert(heir, "2", "later");

    assertThat(scan(old, null)).isTrue();
    assertThat(deletes(old)).extracting(Recorder.Written::key).containsExactly("{\"id\":\"1\"}");
  }

  @Test
  void anUnrelatedTableTakesNoKey() {
    Capture one = table("one", false, 0);
    insert(one, "1", "a");
    insert(table("other", false, 0), "1", "b");

    assertThat(scan(one, BLANK)).isTrue();
    assertThat(owned).containsExactly(Image.of(List.of("1", "a")));
  }

  @Test
  void aRowIsDeletedUnderTheKeyThatItWasWrittenWith() {
    insert(table("t", false, 0), "1", "a");
    for (Capture now : List.of(table("t", false, 1), table("t", false))) {
      assertThat(scan(now, BLANK)).isTrue();

      Recorder.Written delete = deletes(now).getFirst();
      assertThat(delete.key()).isEqualTo("{\"id\":\"1\"}");
      assertThat(delete.value().text()).startsWith("{\"before\":{\"id\":\"1\"},\"after\":null,");
      assertThat(JsonMapper.shared().readTree(delete.value().text()).get("op").asString())
          .isEqualTo("d");
    }
  }

  @Test
  void keylessRowsAreKnownOnlyFromASeqAtWhichThereWereNone() {
    Capture keyless = table("t", false);
    insert(keyless, "1", "a");

    assertThat(scan(keyless, BLANK)).isFalse();
    assertThat(scan(table("t", false, 0), new Repair.Abandoned(1, 1L, false, 0))).isFalse();
    assertThat(scan(keyless, new Repair.Abandoned(1, 1L, false, 0))).isTrue();
    assertThat(owned).containsExactly(Image.of(List.of("1", "a")));
  }

  @Test
  void aPlacementDoesNotOweWhatTheLastOneHasEmittedSinceALoss() {
    Capture former = table("t", true);
    insert(former, "1", "a");
    TopicReader.Stored record = topic.removeFirst();
    topic.add(new TopicReader.Stored(1, record.table(), 5001, 1, record.value()));
    Capture next =
        new Capture(
            former.shape(), former.placement().withVersion(1, 1000), former.settings(), List.of());

    assertThat(scan(next, new Repair.Abandoned(1001, Repair.Abandoned.UNREPORTED, false, 0)))
        .isTrue();
    assertThat(owned).isEmpty();
  }

  @Test
  void aTopicThatLacksItsLastReportedRecordIsDoubted() {
    Capture table = table("t", false, 0);
    insert(table, "1", "a");
    Repair.Abandoned reported = new Repair.Abandoned(1, 1L, false, 2);
    assertThat(scan(table, reported)).isFalse();

    insert(table, "2", "b");
    assertThat(scan(table, reported)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noRecordThatFollowsAReportOfNoRowsMayHaveExpired(boolean keyed) {
    Capture table = keyed ? table("t", false, 0) : table("t", false);
    insert(table, "1", "a");
    insert(table, "2", "b");
    Repair.Abandoned unreported = Repair.Abandoned.afterNoRows(1, 1, 0);
    expired = true;
    assertThat(scan(table, unreported)).isTrue();

    topic.removeFirst();

    assertThat(scan(table, unreported)).isFalse();
  }

  @Test
  void keylessRecordsThatAddUpToNothingAreNotCountedInPart() {
    Capture keyless = table("t", false);
    insert(keyless, "1", "a");
    change(keyless, Image.of(List.of("1", "a")), null);
    insert(keyless, "2", "b");
    topic.removeFirst();
    expired = true;

    assertThat(scan(keyless, Repair.Abandoned.afterNoRows(1, 1, 2))).isTrue();
    assertThat(owned).containsExactly(Image.of(List.of("2", "b")));
  }

  @Test
  void aKeylessSinkThatIsInDoubtGetsNoDeletes() {
    Capture keyless = table("t", false);
    insert(keyless, "1", "a");

    assertThat(scan(keyless, new Repair.Abandoned(1, 1L, true, 1))).isFalse();
    assertThat(owned).isEmpty();
  }

  @Test
  void aTopicWhoseFirstKeyHasExpiredIsDoubted() {
    assertThat(scanAfterAnExpiry(false)).isFalse();
  }

  @Test
  void aCompactedTopicWhoseFirstKeyHasExpiredIsDoubted() {
    assertThat(scanAfterAnExpiry(true)).as("whether all keys pass for known").isFalse();
  }

  @Test
  void aTopicWhoseFirstRecordWasOnlyCompactedAwayIsNotDoubted() {
    assertThat(scanWithoutTheFirstRecord(true)).isTrue();
  }

  private boolean scanAfterAnExpiry(boolean compact) {
    expired = true;
    return scanWithoutTheFirstRecord(compact);
  }

  private boolean scanWithoutTheFirstRecord(boolean compact) {
    Capture plain = table("t", false, 0);
    Settings settings =
        Fixtures.settings(Format.DEBEZIUM, false, false, false, false, compact, false);
    Placement own = new Placement(plain.name(), "topic", false, List.of(0));
    Capture table = new Capture(plain.shape(), own, settings, List.of());
    insert(table, "1", "a");
    insert(table, "2", "b");
    topic.removeFirst();
    return scan(table, new Repair.Abandoned(1, 1L, false, 2));
  }

  private boolean scan(Capture capture, Repair.Abandoned abandoned) {
    long firstSeq = capture.placement().baseSeq() + 1;
    return scan(capture, new Repair.Records(0, firstSeq, Long.MAX_VALUE, true), abandoned);
  }

  private boolean scan(Capture capture, Repair.Records all, Repair.Abandoned abandoned) {
    owned.clear();
    Limits limits = new Limits(1 << 20, 1 << 20, spills);
    try (OwnedRows rows =
        new OwnedRows(
            FormerShapes.none(capture),
            limits,
            all,
            abandoned,
            (image, _, taken) -> {
              if (!taken) {
                owned.add(image);
              }
            })) {
      topic.forEach(rows::accept);
      return rows.finish(() -> expired);
    }
  }

  private List<Recorder.Written> deletes(Capture capture) {
    Recorder recorder = new Recorder(capture);
    owned.forEach(image ->
        recorder.splitter.change(
            new Change(9, 9, image, null, 0, 0, Change.Origin.REPAIR), RecordFlags.LAST));
    return recorder.records;
  }

  private void insert(Capture capture, String id, String note) {
    change(capture, null, Image.of(List.of(id, note)));
  }

  private void change(Capture capture, Slice before, Slice after) {
    change(capture, before, after, null);
  }

  private void change(Capture capture, Slice before, Slice after, Change.Origin origin) {
    Recorder recorder = new Recorder(capture);
    long seq = topic.size() + 1L;
    recorder.splitter.change(new Change(seq, seq, before, after, 1, 1, origin), RecordFlags.LAST);
    Recorder.Written record = recorder.records.getFirst();
    Slice key = record.key().isEmpty() ? null : Slice.utf8(record.key());
    topic.add(
        new TopicReader.Stored(
            seq, Slice.utf8(capture.name().toString()), seq, seq, record.value(), key));
  }

  private static Capture table(String table, boolean family, Integer... key) {
    TableName name = new TableName("public", table);
    List<Column> columns =
        Stream.of("id", "note")
            .map(one ->
                new Column(one, "text", Column.Kind.TEXT, Column.Order.NONE, false, List.of()))
            .toList();
    Placement placement = new Placement(name, "topic", true, List.of(0));
    return new Capture(
        new Shape(name, 1, 1, columns, List.of(key), List.of()),
        family ? placement.inFamily(List.of(0), null) : placement,
        Settings.of(Format.DEBEZIUM),
        List.of());
  }
}
