package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table has lost its primary key, and a sink still goes by it. */
class FormerKeyTest {
  private static final Capture KEYED =
      Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
  private static final Capture TABLE =
      Samples.capture(
          KEYED.placement(),
          KEYED.settings().withFormerKey(KEYED.sinkKey().orElseThrow()),
          KEYED.shape().columns(),
          List.of());

  @TempDir private Path spills;

  @Test
  void allDeletesComeBeforeItIsReadAgain() {
    ScriptedMerger shard = live();

    shard.mark(new Mark.Resnapshot(TABLE.placement()));

    assertDeletesAndThenACopy(shard);
  }

  @Test
  void soTheyDoAfterATruncate() {
    ScriptedMerger shard = live();

    shard.commit(new Entry.Truncate(1, TABLE.shape().relation()));

    assertDeletesAndThenACopy(shard);
  }

  /** A start would wait anew for open transactions, which can outlast the next truncate. */
  @Test
  void aTruncateOfAnEmptyLaneNeedsNoStart() {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(TABLE));
    shard.commit(new Entry.Truncate(1, TABLE.shape().relation()));
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  @Test
  @KnownIssue("they are deleted as keyless rows, by records with no key")
  void aKeptLeafThatReturnsWithAKeyDeletesItsRowsByTheFormerOne() {
    Capture deleting = deletesAfterAReturn(withoutKey(leaf(0)), leaf(2));
    assertThat(deleting.sinkKey()).isEqualTo(leaf(0).sinkKey());
    assertThat(deleting.hasFormerKey()).isTrue();
  }

  @Test
  void oneThatReturnsWithoutItsKeyDeletesThemAsKeyedOnes() {
    Capture deleting = deletesAfterAReturn(leaf(0), withoutKey(leaf(2)));
    assertThat(deleting.sinkKey()).isEqualTo(leaf(0).sinkKey());
    assertThat(deleting.hasFormerKey()).isFalse();
  }

  @Test
  @KnownIssue("a table that moves to another topic forgets its former key")
  void aLeafKeepsItWhileItsRootHasAnotherName() {
    Capture leaf = leaf(0);
    Placement home = leaf.placement();
    TableRecord record =
        TableRecord.of(home, false)
            .admitting(leaf)
            .movedTo(home.withTopic("p.public.renamed"), TableRecord.Leaving.DELETE, 1_000)
            .movedTo(home, TableRecord.Leaving.DELETE, 2_000);
    assertThat(record.sinkKey()).isEqualTo(leaf.sinkKey().orElseThrow());
  }

  @Test
  void anEmptyLaneIsNotCopiedWhileAnotherDeletesItsRows() {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    Capture wide =
        new Capture(TABLE.shape(), Samples.placement("p", "t", 0, 1), TABLE.settings(), List.of());
    shard.mark(shard.startOf(wide));

    shard.mark(Fixtures.start(wide, 0, shard.pos, true, 0, 0));

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  @KnownIssue("a sink has one slot for the rows that share a former key")
  void theSinkHasBothRowsOfOneKey() {
    Recorder out = new Recorder(TABLE);
    out.splitter.change(
        new Change(1, 1, null, Samples.image("1", "one"), 5, 5, null), RecordFlags.LAST);
    out.splitter.change(
        new Change(2, 2, null, Samples.image("1", "two"), 6, 6, null), RecordFlags.LAST);

    Map<String, String> sink = new HashMap<>();
    out.records.forEach(record -> sink.put(record.key(), record.value().text()));

    assertThat(sink).hasSize(2);
  }

  private Capture deletesAfterAReturn(Capture left, Capture back) {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(left);
    shard.mark(Mark.Retire.ofMove(left.placement(), true, false));
    shard.mark(new Mark.Forget(shard.lane().raise(Tombstone.of(left.placement(), List.of()))));
    shard.reopen();

    shard.mark(new Mark.Revive(Tombstone.of(back.placement(), List.of()).raised(0, 2002, 0, true)));
    shard.mark(shard.startOf(back));
    shard.scan();
    shard.reopen();

    assertThat(shard.lane().retracting()).isTrue();
    return shard.merger.copies().getFirst().capture();
  }

  private static Capture leaf(int version) {
    return ReturnsTest.leaf("leaf", version, 7);
  }

  private static Capture withoutKey(Capture keyed) {
    Shape shape = new Shape(keyed.name(), 7, 1, keyed.shape().columns(), List.of(), List.of());
    return new Capture(
        shape.withAttachment(keyed.shape().attachment()),
        keyed.placement(),
        keyed.settings().withFormerKey(keyed.sinkKey().orElseThrow()),
        List.of());
  }

  private ScriptedMerger live() {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(TABLE));
    shard.cover();
    shard.commit(
        new Entry.Row(
            1, TABLE.shape().relation(), TABLE.shape().layout(), null, Samples.image("1")));
    return shard;
  }

  private static void assertDeletesAndThenACopy(ScriptedMerger shard) {
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
    shard.mark(shard.startOf(TABLE));
    assertThat(shard.lane().retracting()).isTrue();

    shard.retract(Samples.image("1"));
    shard.mark(shard.startOf(TABLE));

    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }
}
