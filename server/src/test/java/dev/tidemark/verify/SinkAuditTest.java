package dev.tidemark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.TopicReader.Stored;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics as 0.6.0 could leave them. The table is the relation 7, and its present copy is exact. */
class SinkAuditTest {
  private static final Placement OWN = Samples.placement("p", "t", 0, 1);

  @TempDir private Path spills;
  private final List<List<Stored>> partitions = List.of(new ArrayList<>(), new ArrayList<>());
  private final List<LaneProgress> lanes = new ArrayList<>();
  private final TopicHistory history = new TopicHistory();
  private final LeftRowCounts leftRows = new LeftRowCounts();
  private boolean keyPrecision = true;

  @Test
  void rowsThatAnEndedPartitionHasLeftAreCountedByKey() {
    List<TableName> root = List.of(new TableName("public", "root"));
    Placement old = new Placement(new TableName("public", "old"), "root", true, List.of(0), root);
    Placement heir = new Placement(OWN.table(), "root", true, List.of(0), root);
    Capture ended = table(old.inFamily(List.of(0), null), "id integer", 1);
    write(ended, 0, 1, null, "1");
    write(ended, 0, 2, null, "2");
    history.ended(report(ended, 0, TableState.RETIRED, 6, 1, 2, 2));
    copy(table(heir.inFamily(List.of(0), null), "id integer", 1), 0, 1, "1");

    assertThat(flaws()).isEmpty();
    assertThat(leftRows.sentences(history.lastReports(), _ -> true))
        .containsExactly(
            "Not compared: 2 rows that public.old left in root when it ended; the topic has 1 of them as the last record of their key.");
  }

  @Test
  void aTableThatIgnoresDropsHasNoExcuseForARowOfItsOwnEarlierCopy() {
    Capture table = table(OWN, "id integer", 1);
    write(table, 0, 1, null, "1");
    copy(table, 0, 100, "2");

    assertThat(flaws()).singleElement().asString().contains("former rows of public.t (1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id integer                     | 1                   | id integer                  | 1
          id integer                     | 1                   | id integer, depot integer   | 1,7
          id integer, depot integer      | 1,7                 | id integer                  | 1
          a integer, b integer           | 1,7                 | z integer, b integer        | 1,7
          at timestamp without time zone | 2026-01-01 00:00:00 | at timestamp with time zone | 2026-01-01 00:00:00+00
          """)
  void aRowMustBeCopiedIntoThePartitionOfItsDelete(
      String key, String row, String nextKey, String nextRow) {
    Capture old = table(OWN, key, key.split(",", -1).length);
    Capture next = table(OWN, nextKey, nextKey.split(",", -1).length);
    for (int lane = 0; lane < 2; lane++) {
      lanes.clear();
      partitions.forEach(List::clear);
      write(old, 0, 1, null, row);
      write(old, 0, 2, row, null);
      copy(next, lane, 3, nextRow);

      assertThat(flaws()).hasSize(lane).allMatch(flaw -> flaw.contains("other Kafka partitions"));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, has lost rows of public.t", "1, can lose rows of public.t"})
  void aPlainTableInAFamilysTopicDeletesALeafsRows(int shard, String flaw) {
    List<TableName> root = List.of(new TableName("public", "root"));
    Placement leaf = new Placement(OWN.table(), "root", true, List.of(0), root);
    Placement plain = new Placement(new TableName("public", "load"), "root", true, List.of(shard));
    Capture staging = table(plain.with(Placement.Tie.ROOT), "id integer", 1);
    write(staging, 0, 1, null, "1");
    copy(table(leaf.inFamily(List.of(0), null), "id integer", 1), 0, 1, "1");
    write(staging, 0, 2, "1", null);
    lanes.add(report(staging, 0, TableState.RETIRED, 6, 3, 2, 0));

    assertThat(flaws()).singleElement().asString().contains(flaw);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWholeDecimalInAKeyNeedsAPrecision(boolean has) {
    keyPrecision = has;
    copy(table(OWN, "id numeric(18,0)", 1), 0, 1, "1");

    assertThat(flaws()).hasSize(has ? 0 : 1).allMatch(flaw -> flaw.contains("no precision"));
  }

  @Test
  void onceItHasOneTheOlderRecordsAreOnlyNoted() {
    keyPrecision = false;
    write(table(OWN, "id numeric(18,0)", 1), 0, 1, "1", null);
    keyPrecision = true;
    copy(table(OWN, "id numeric(18,0)", 1), 0, 2, "1");

    assertThat(((Finding.Exact) audit()).notes()).singleElement().asString().contains("by hand");
  }

  @Test
  void equalBytesUnderTwoScalesAreTwoKeys() {
    write(table(OWN, "id numeric(10,0)", 1), 0, 1, "10", null);
    copy(table(OWN, "id numeric(12,1)", 1), 1, 2, "1.0");

    assertThat(flaws()).isEmpty();
  }

  private Capture table(Placement placement, String definition, int keyColumns) {
    List<Column> columns =
        Stream.of(definition.split(", ", -1))
            .map(column -> column.split(" ", 2))
            .map(words -> Samples.column(words[0], words[1]))
            .toList();
    Settings kept =
        new Settings(
            Format.DEBEZIUM,
            false,
            true,
            false,
            false,
            false,
            true,
            "p",
            false,
            keyPrecision,
            false,
            false);
    return Samples.capture(
        placement, kept, columns, IntStream.range(0, keyColumns).boxed().toList());
  }

  /** The table is live with a fresh copy of one row. */
  private void copy(Capture table, int lane, long seq, String row) {
    write(table, lane, seq, null, row);
    for (int each = 0; each < table.placement().lanes(); each++) {
      lanes.add(report(table, each, TableState.LIVE, 7, seq, seq, 0));
    }
  }

  private void describe(Capture table, long seq) {
    Placement placement = table.placement();
    for (int lane = 0; lane < placement.lanes(); lane++) {
      history.described(
          new SchemaJson.Place(placement.topic(), placement.partition(lane), seq), table.shape());
    }
  }

  private void write(Capture table, int lane, long seq, String before, String after) {
    describe(table, seq);
    Recorder out = new Recorder(table);
    out.splitter.change(
        new Change(seq, 1, image(before), image(after), 5, 5, null), RecordFlags.LAST);
    Recorder.Written record = out.records.getFirst();
    List<Stored> partition = partitions.get(table.placement().partition(lane));
    Slice name = Slice.utf8(table.name().toString());
    Slice key = record.key().isEmpty() ? null : Slice.utf8(record.key());
    partition.add(new Stored(partition.size(), name, seq, 1, record.value(), key));
  }

  private static Slice image(String row) {
    return row == null ? null : Samples.image(row.split(",", -1));
  }

  private static LaneProgress report(
      Capture table, int lane, TableState state, long relation, long firstSeq, long seq, int rows) {
    return Fixtures.lane(
        table.placement(),
        lane,
        state,
        relation,
        9,
        table.settings(),
        5,
        seq,
        0,
        firstSeq,
        new Digest(rows, 0, 0),
        null,
        0,
        0,
        0,
        false,
        false,
        null,
        false,
        null,
        null,
        "",
        0,
        0,
        0,
        firstSeq == 1 ? 0 : firstSeq);
  }

  private List<String> flaws() {
    return audit() instanceof Finding.Differs wrong ? wrong.flaws() : List.of();
  }

  private Finding audit() {
    TopicReader topic =
        (table, lane, _, visitor) ->
            partitions.get(table.partition(lane)).stream().takeWhile(visitor).forEach(_ -> {});
    SinkAudit audit =
        new SinkAudit(
            new SinkAudit.Access(lanes::stream, topic, history, leftRows, 1 << 20, spills));
    Finding exact = new Finding.Exact(OWN.table(), 1, false, List.of());
    return audit.amend(List.of(exact)).getFirst();
  }
}
