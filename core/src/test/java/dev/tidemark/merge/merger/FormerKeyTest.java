package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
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
