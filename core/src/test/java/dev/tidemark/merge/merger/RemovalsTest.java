package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change.Origin;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What the records that empty a lane say. A successor takes over before they are emitted. */
@ParameterizedClass
@EnumSource(Format.class)
class RemovalsTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);
  private static final long RELATION = 7;

  @Parameter private Format format;
  private ScriptedMerger shard;
  private Capture table;
  private Slice row;

  @BeforeEach
  void goLiveWithARow(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    table = Samples.capture(TABLE, format);
    shard.goLiveWithARow(table);
    row = Samples.image(String.valueOf(shard.pos - 1));
  }

  @Test
  void aTableThatIsDroppedWhileLiveIsLabelledDropped() {
    drop();
    retire(false);

    assertEmptiedAs(Origin.DROPPED);
  }

  @Test
  void aTableThatIsDroppedBeforeItsRepairIsLabelledIncomplete() {
    shard.mark(new Mark.Resnapshot(TABLE));
    drop();
    retire(false);

    assertEmptiedAs(Origin.INCOMPLETE);
  }

  @Test
  void theSchemasTellWhereACopyOrARepairWithNoRecordsEndsUnlessItIsInDebezium() {
    shard.mark(new Mark.Resnapshot(TABLE));
    shard.mark(shard.startOf(table));
    shard.cover();

    assertThat(shard.liveSeqs).isEqualTo(format.hasTruncate() ? List.of(1L, 2L) : List.of());
  }

  @Test
  void aTableThatIsDroppedInAGapIsLabelledIncomplete() {
    shard.gapTo(shard.pos + 10);
    retire(false);

    assertEmptiedAs(Origin.INCOMPLETE);
  }

  @Test
  void aDropThatAFailoverMayHaveUndoneIsLabelledIncomplete() {
    drop();
    shard.merger.gap(shard.pos - 1, shard.pos += 10);
    retire(false);

    assertEmptiedAs(Origin.INCOMPLETE);
  }

  @Test
  void aTableThatIsRenamedIsLabelledRecopy() {
    rename();
    retire(true);

    assertEmptiedAs(Origin.RECOPY);
  }

  @Test
  void aTableThatMovesIsLabelledRecopy() {
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.RECOPY));

    assertEmptiedAs(Origin.RECOPY);
  }

  @Test
  void aDropJustBeforeTheMarkOfAnEarlierMoveIsLabelledDropped() {
    drop();
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.RECOPY));

    assertEmptiedAs(Origin.DROPPED);
  }

  @Test
  void aTableThatGetsOtherColumnsIsLabelledRecopy() {
    Shape other =
        new Shape(
            table.name(), RELATION, 2, List.of(Samples.column("x", "int")), List.of(), List.of());
    shard.commit(new Entry.Altered(1, RELATION, new Description.Usable(other), true));
    shard.mark(shard.startOf(table.with(other, List.of())));

    assertEmptiedAs(Origin.RECOPY);
  }

  @Test
  void aNamesakesStartLabelsTheLastTablesRowsDropped() {
    drop();
    startANamesake();

    assertEmptiedAs(Origin.DROPPED);
  }

  @Test
  void aNamesakesTruncateIsEarlyAndLeavesTheLastTablesRowsToItsStart() {
    Capture namesake = Samples.namesakeOf(table);
    rename();
    shard.mark(new Mark.Created(namesake, false, false, false, null));
    shard.commit(new Entry.Truncate(1, namesake.shape().relation()));
    assertThat(shard.records).containsExactly("change 1", "early 1");
    startANamesake();

    assertEmptiedAs(format.hasTruncate() ? Origin.RECOPY : Origin.REPAIR);
  }

  @Test
  void aNamesakesStartAfterAGapLabelsTheLastTablesRowsIncomplete() {
    shard.gapTo(shard.pos + 10);
    startANamesake();

    assertEmptiedAs(Origin.INCOMPLETE);
  }

  @Test
  void deletesThatAGapInterruptsGoOnWithTheirLabel() {
    drop();
    retire(false);
    shard.gapTo(shard.pos + 10);
    shard.reopen();
    retire(false);

    assertEmptiedAs(Origin.DROPPED);
  }

  @Test
  void aDropThatAnEarlierReleasesMarkHasKeptStaysKeptAtALaterMark() {
    drop();
    shard.mark(
        new Mark.Retire(TABLE, shard.pos, true, Cause.KEPT, new Token(shard.pos + 1, List.of())));
    shard.reopen();
    retire(false);

    assertThat(shard.records).containsExactly("change 1");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  private void assertEmptiedAs(Origin origin) {
    shard.reopen();
    if (format == Format.DEBEZIUM) {
      shard.retract(row);
    }
    assertThat(shard.origins).containsExactly(origin);
    assertThat(shard.lane().digest().rows()).isZero();
  }

  private void drop() {
    shard.commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    shard.reopen();
  }

  private void rename() {
    Description elsewhere = new Description.Refused(new TableName("a", "b"), "it is not included");
    shard.commit(new Entry.Altered(1, RELATION, elsewhere, false));
  }

  private void retire(boolean recopy) {
    Token listed = new Token(shard.pos + 1, List.of());
    shard.mark(new Mark.Retire(TABLE, shard.pos, true, recopy ? Cause.RECOPY : Cause.GONE, listed));
  }

  private void startANamesake() {
    Capture namesake = Samples.namesakeOf(table);
    shard.mark(new Mark.Start(namesake, 0, shard.pos, true, 0, 0, 0, true, true, 0));
  }
}
