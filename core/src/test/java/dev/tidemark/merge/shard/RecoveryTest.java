package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A shard's rare ways through lost history. The simulator once found a wrong output on most of
 * them. They are scripted here because a seed takes another course whenever the code changes.
 */
class RecoveryTest {
  private static final Placement TWO_LANES = Samples.placement("p", "t", 0, 1);

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aMergerThatIsBehindDoesNotWaitToGatherChanges() {
    table.goLive();
    shard.gapMillis = 250;
    shard.insert("first");
    shard.step();
    shard.step();

    shard.commitMicros += 300_000;
    shard.insert("soon after");
    shard.hurry();
    assertThat(table.values()).endsWith("first");

    shard.commitMicros += 400_000;
    shard.insert("a gap after");
    shard.hurry();
    assertThat(table.values()).endsWith("soon after", "a gap after");
  }

  @Test
  void aStartThatARestoredLogBringsBackIsIgnored() {
    shard.lineage = Fixtures.lineage(2, 2, 0, 0, 0);
    shard.mark(Fixtures.start(capture(PLACEMENT, Format.JSON, "c"), 1, 0, false, 0, 0));
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aSlowTransactionIsCommittedInPartsThatASuccessorGoesOnFrom() {
    shard.patienceMillis = 5000;
    table.goLive();
    String large = "b".repeat(10_000);
    shard.insertWithoutCommit("a");
    shard.insertWithoutCommit(large);
    shard.settle();
    assertThat(table.values()).containsExactly("a");

    shard.takeOver();
    shard.commitTransaction();
    shard.settle();
    long pos = shard.cursor.pos();
    assertThat(shard.sent)
        .isEqualTo(shard.committed)
        .containsExactly(
            new Sent(1, pos, "a", RecordFlags.MORE), new Sent(2, pos, large, RecordFlags.EXACT));
  }

  @Test
  void aLaneWithNoRowsJoinsTheRepairOfOneThatHasSome() {
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), true);
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void aLaneWithNoRowsJoinsTheRetractionOfADroppedTableThatHasSome() {
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    shard.mark(new Mark.Retire(TWO_LANES, table.generation, true, Cause.GONE));
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void aLaneWithNoRowsTakesANewShapeThoughAnotherHasSome() {
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "renamed"), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isFalse();
    assertThat(shard.lane().generation()).isEqualTo(table.generation);
  }

  /** A repair would send each delete to the lane that the new key hashes to. */
  @Test
  void underANewKeyEachLaneRetractsItsOwnRows() {
    Capture keyless = capture(TWO_LANES, Format.DEBEZIUM, "c");
    table.start(keyless, false);
    table.start(keyless, true);
    Shape keyed =
        new Shape(TWO_LANES.table(), 1, 1, keyless.shape().columns(), List.of(0), List.of());
    table.start(new Capture(keyed, TWO_LANES, keyless.settings(), List.of()), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void aRetractionThatOutlivesItsLaneDoesNotPlaceTheTable() {
    shard.mark(new Mark.Low(TWO_LANES.only(0, 0), 1, 1, Range.ALL));
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    shard.settle();

    assertThat(shard.lane().placement()).isEqualTo(TWO_LANES);
  }

  @Test
  void aLateWriteThatNoRelayComparedIsAGapAfterTheSourceRestarts() {
    table.goLive();
    long comparedPos = shard.cursor.pos();
    shard.insert("late");
    shard.lineage = Fixtures.lineage(1, 2, comparedPos, comparedPos, 0);
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
    assertThat(shard.lane().gap().from()).isEqualTo(comparedPos);
  }

  @Test
  void aRepeatedWriteIsAGapIfItsRelayFoundNoJournalAfterARestart() {
    table.goLive();
    shard.cursor = Cursor.after(shard.cursor.pos() - 2);
    shard.lineage = Fixtures.lineage(1, 2, 0, 0, 0);
    table.heartbeat();
    table.heartbeat();
    // The next relay compares the source with those batches, and finds nothing wrong.
    shard.lineage = Fixtures.lineage(1, 2, shard.cursor.pos(), shard.cursor.pos(), 0);
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aGapThatIsSavedHasAlsoBeenReported() {
    Capture capture = capture(PLACEMENT, Format.JSON, "c");
    table.generation =
        shard.mark(Fixtures.start(capture, 1, Long.MAX_VALUE, false, 0, 0).confirmed(0, true));
    shard.step();
    shard.step();
    table.heartbeat();
    shard.hurry();

    assertThat(shard.gaps.getLast()).isEqualTo(new LaneProgress.Gap(0, shard.cursor.pos()));
  }
}
