package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import dev.tidemark.recovery.Bases;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane's seq jumps only to a number that a mark carries. */
class SeqBaseTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);
  private static final Capture JSON = Samples.capture(TABLE, Format.JSON);

  private ScriptedMerger shard;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
  }

  @Test
  void aBlankLaneBeginsWithOneTruncateAboveItsBase() {
    shard.mark(Fixtures.withSeqBase(shard.startOf(JSON), 5000));
    shard.insert(JSON);
    shard.mark(Fixtures.withSeqBase(shard.startOf(JSON), 5000));
    shard.cover();
    shard.insert(JSON);

    assertThat(shard.records).containsExactly("truncate 5001", "early 5001", "change 5002");
  }

  /** The one that it has left may yet delete its rows, from the base itself. */
  @Test
  void aLaterPlacementBeginsHigher() {
    Capture moved = Samples.capture(TABLE.withVersion(1, 0), Format.JSON);
    shard.mark(Fixtures.withSeqBase(shard.startOf(moved), 5000));

    assertThat(shard.records).containsExactly("truncate 10000005001");
  }

  @Test
  void aTableThatIsRenamedOntoADebtHasTheLostHistorysGap(@TempDir Path spills) {
    Debt debt = new Debt(JSON, null, new Repair.Abandoned(1, null, false, 0));
    shard = new ScriptedMerger(spills, MergerState.blank(2, false, List.of(debt), 5000));
    shard.commit(
        new Entry.Altered(1, JSON.shape().relation(), new Description.Usable(JSON.shape()), false),
        new Entry.Marked(2, new Mark.Created(JSON, false, true, true, null)));

    assertThat(shard.lane().gap()).isEqualTo(new LaneProgress.Gap(0, shard.pos));
  }

  @Test
  void inDebeziumItDeletesTheKeysThatItsTopicShows() {
    Settings settings = Fixtures.settings(Format.DEBEZIUM, false, false, false, false);
    Capture keyed =
        Samples.capture(TABLE, settings, List.of(Samples.column("id", "text")), List.of(0));
    shard.mark(Fixtures.withSeqBase(shard.startOf(keyed), 5000));

    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.merger.copies().getFirst().abandoned().orElseThrow().fromSeq()).isOne();

    shard.cover();
    shard.mark(Fixtures.withSeqBase(shard.startOf(keyed), 5000));
    shard.cover();
    shard.insert(keyed);
    assertThat(shard.records).containsExactly("change 5001");
  }

  @Test
  void aLaneOwesItsOldKeysForAsLongAsTheirDeletesAreParked() {
    shard.mark(Fixtures.withSeqBase(shard.startOf(Samples.capture(TABLE, Format.DEBEZIUM)), 5000));
    LaneProgress owing = shard.lane();
    shard.cover();

    assertThat(shard.lane().owesOldKeys()).isFalse();
    assertThat(shard.lane().parkedSince(owing, 0, 100, "denied").owesOldKeys()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondFreshCopyStillOwesTheDeletesOfTheFirst(boolean allAreParked) {
    Capture keyless = Samples.capture(TABLE, Format.DEBEZIUM);
    shard.mark(shard.startOf(keyless));
    shard.cover();
    shard.insert(keyless);
    for (long base : List.of(5000L, 9000L)) {
      LaneProgress delivered = shard.lane();
      if (allAreParked && delivered.retracting()) {
        shard.retract(Samples.image("1"));
        shard.reopen();
      }
      LaneProgress parked = shard.lane().parkedSince(delivered, shard.pos, 100, "denied");
      shard.mark(Bases.freshCopy(TABLE, shard.pos, List.of(parked), base, false));
      shard.mark(shard.startOf(keyless));

      assertThat(shard.merger.copies().getFirst().abandoned().map(Repair.Abandoned::neededSeq))
          .contains(1L);
    }
  }

  @Test
  void aLaneThatIsSavedAsDamagedStillOwesItsDeletes() {
    Settings settings = Samples.capture(TABLE, Format.DEBEZIUM).settings();
    Capture keyed =
        Samples.capture(TABLE, settings, List.of(Samples.column("id", "text")), List.of(0));
    shard.mark(shard.startOf(keyed));
    shard.cover();
    shard.insert(keyed);
    shard.mark(new Mark.FreshCopy(TABLE, 5000, false, List.of(), shard.pos));
    shard.mark(shard.startOf(keyed));
    shard.merger.damage(List.of(TABLE), "its topic has a hole", shard.pos);
    shard.reopen();
    shard.mark(Fixtures.freshCopy(TABLE, 9000));
    shard.mark(shard.startOf(keyed));

    assertThat(shard.merger.copies().getFirst().abandoned().orElseThrow().fromSeq()).isOne();
  }

  @Test
  void aFreshCopyInAMoveStaysBelowTheNewLanesAndGivesThemAGap() {
    Capture moved = Samples.capture(TABLE.withVersion(1, 2 * Placement.SEQ_STRIDE), Format.JSON);
    shard.mark(shard.startOf(JSON));
    shard.cover();
    long parkedPos = shard.pos;
    shard.insert(JSON);
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.RECOPY));
    shard.mark(Fixtures.created(moved, false, null));
    shard.insert(moved);
    shard.mark(new Mark.FreshCopy(TABLE, 1L << 48, false, List.of(), parkedPos).ofFormerLanes());
    long givenUpPos = shard.pos;
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.RECOPY));

    List<LaneProgress> lanes = shard.merger.report(shard.pos, true).lanes();
    assertThat(lanes.getFirst().seq()).isBetween(1_000_000L, moved.placement().baseSeq());
    assertThat(lanes.getLast().gap()).isEqualTo(new LaneProgress.Gap(parkedPos, givenUpPos));
  }

  @Test
  void aDamagedLaneEmitsNothingUntilItGetsABase() {
    shard.mark(shard.startOf(JSON));
    shard.cover();
    shard.insert(JSON);
    shard.merger.damage(List.of(TABLE), "its topic has a hole", shard.pos);
    shard.reopen();

    shard.insert(JSON);
    shard.commit(new Entry.Truncate(1, JSON.shape().relation()));
    shard.mark(new Mark.Resnapshot(TABLE));
    shard.mark(Fixtures.freshCopy(TABLE, 1));
    shard.mark(new Mark.FreshCopy(TABLE, 8000, false, List.of(0L), null));
    shard.mark(shard.startOf(JSON));
    assertThat(shard.records).containsExactly("change 1");
    assertThat(shard.lane().error())
        .isEqualTo("its topic has a hole; run tidemark resnapshot --fresh");

    shard.mark(Fixtures.freshCopy(TABLE, 9000));
    shard.mark(shard.startOf(JSON));
    shard.cover();
    assertThat(shard.records).containsExactly("change 1", "truncate 9001");
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }
}
