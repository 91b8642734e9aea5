package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LaneProgress.Gap;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.SchemaJson;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** A takeover finds that early, or the topic of a forgotten table, has lost its last records. */
class HolesTest {
  private static final Holes IN_EARLY = new Holes(Set.of(), Set.of(), true);
  private static final Holes IN_ITS_TOPIC = new Holes(Set.of(PLACEMENT.topic()), Set.of(), false);

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aHoleInEarlyIsAGapWithNoNewCopy() {
    table.beginRead();
    shard.insert("early");
    long pos = shard.cursor.pos();
    table.finishRead();
    find(IN_EARLY);
    shard.takeOver();
    shard.insert("later");
    shard.settle();

    Gap gap = shard.lane().gap();
    assertThat(gap).isNotNull();
    assertThat(pos).isBetween(gap.from() + 1, gap.to());
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(table.values()).containsExactly("early", "later");
  }

  @Test
  void aHoleInEarlyStopsNoShardThatIsTakenOverInsideALongTransaction() {
    table.beginRead();
    shard.insert("early");
    table.finishRead();
    shard.patienceMillis = 5000;
    for (Holes found : List.of(Holes.NONE, IN_EARLY)) {
      shard.insertWithoutCommit("a");
      shard.insertWithoutCommit("b");
      shard.findings = shard.found(found);
      shard.takeOver();
      shard.settle();
    }
    shard.commitTransaction();

    assertThatCode(() -> find(Holes.NONE)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNextOwnersReportAHoleThatWasFoundInsideALongTransaction(boolean inEarly) {
    table.beginRead();
    shard.insert("early");
    table.finishRead();
    shard.patienceMillis = 5000;
    Holes own = new Holes(Set.of(PLACEMENT.topic()), Set.of(PLACEMENT.table().toString()), false);
    int row = 0;
    for (Holes found : List.of(Holes.NONE, inEarly ? IN_EARLY : own, Holes.NONE)) {
      shard.insertWithoutCommit("a" + row++);
      shard.insertWithoutCommit("a" + row++);
      shard.findings = shard.found(found);
      shard.takeOver();
      shard.settle();
      shard.finish();
    }
    shard.commitTransaction();
    find(Holes.NONE);

    assertThat(inEarly ? shard.lane().gap().from() : shard.lane().eventsTo()).isZero();
    assertThat(shard.lane().state()).isEqualTo(inEarly ? TableState.LIVE : TableState.FAILED);
    assertThat(table.values())
        .isEqualTo(
            List.of("early", "a0", "a1", "a2", "a3", "a4", "a5").subList(0, inEarly ? 7 : 2));
  }

  @Test
  void aHoleInEarlySparesATableThatHadNoEarlyChange() {
    table.goLive();
    find(IN_EARLY);

    assertThat(shard.gaps).isEmpty();
  }

  @Test
  void aForgottenTableGetsThatGapInANewLastReport() {
    table.beginRead();
    shard.insert("early");
    long pos = shard.cursor.pos();
    table.finishRead();
    forget();
    int described = shard.described.size();
    find(IN_EARLY);
    find(IN_EARLY);

    Gap gap = shard.described.getLast().lastReport().lanes().getFirst().gap();
    assertThat(gap).isNotNull();
    assertThat(pos).isBetween(gap.from() + 1, gap.to());
    assertThat(shard.described).hasSize(described + 1);
  }

  @Test
  void aTableThatWasDroppedBeforeItsStartGetsTheGapInANewLastReport() {
    shard.mark(Fixtures.created(table.capture, false, null));
    shard.insert("early");
    forget();
    find(IN_EARLY);

    Recorder schemas = new Recorder(table.capture);
    SchemaJson.write(shard.described.getLast(), 1, 1, schemas);
    Lane ended = SchemaJson.ended(schemas.records.getLast().value()).orElseThrow();
    assertThat(ended.lastReport().lanes().getFirst().gap().from()).isZero();
  }

  @Test
  void aTableThatFailedBeforeItsStartLeavesItsOwnGapInALastReport() {
    LaneProgress last = failAndForget(Tombstone.of(PLACEMENT, List.of(1L)));

    assertThat(last.state()).isEqualTo(TableState.RETIRED);
    assertThat(last.gap()).isNotNull().isEqualTo(shard.gaps.getLast());
    assertThat(SchemaJson.isBare(JsonMapper.shared().readTree(lastSchema().toArray()))).isTrue();
  }

  @Test
  void aFailedTablesLastReportLeavesConsumersTheRowsOfAKeptNamesake() {
    Tombstone kept = Tombstone.of(PLACEMENT, List.of(1L)).raised(0, 300, 0, true);
    shard.mark(new Mark.Revive(kept));
    LaneProgress last = failAndForget(kept);

    assertThat(last.seq()).isEqualTo(300);
    assertThat(last.firstSeq()).isOne();
  }

  @Test
  void aLateMarkForAForgottenTableDoesNotReplaceItsLastReport() {
    Tombstone dead = dropAndForget();

    assertThat(failAndForget(dead).seq()).isEqualTo(shard.committed.getLast().seq());
    assertThat(SchemaJson.isBare(JsonMapper.shared().readTree(lastSchema().toArray()))).isFalse();
  }

  @Test
  void aForgottenTableComesBackAsFailed() {
    dropAndForget();

    find(IN_ITS_TOPIC);

    assertThat(table.values()).containsExactly("old", "truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
  }

  @Test
  void aHoleInAnotherTopicDoesNotBringItBack() {
    dropAndForget();
    int described = shard.described.size();

    find(new Holes(Set.of("another"), Set.of(), false));

    assertThat(shard.lastReport().orElseThrow().lanes()).isEmpty();
    assertThat(shard.described).hasSize(described);
  }

  @Test
  void theRemedyForAHoleEmptiesAForgottenTablesTopicAgain() {
    dropAndForget();
    find(IN_ITS_TOPIC);

    table.copyAfresh();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, false, Cause.GONE));
    shard.settle();

    assertThat(table.values()).containsExactly("old", "truncate", "truncate");
    assertThat(shard.committed).map(Sent::seq).isSorted().doesNotHaveDuplicates();
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostTruncateIsEmittedAgainThoughTheNextMarkLeavesRows(boolean isForgotten) {
    table.goLive();
    shard.insert("old");
    if (isForgotten) {
      forget();
    } else {
      shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, Cause.GONE));
      shard.settle();
    }
    find(new Holes(Set.of(PLACEMENT.topic()), Set.of(PLACEMENT.table().toString()), false));
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    table.copyAfresh();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, false, Cause.KEPT));
    shard.settle();

    assertThat(table.values()).containsExactly("old", "truncate", "truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @Test
  void aNamesakeThatHasYetToStartBeginsWithATruncate() {
    Tombstone dead = dropAndForget();
    shard.mark(new Mark.Revive(dead));
    shard.settle();
    find(IN_ITS_TOPIC);
    table.copyAfresh();
    shard.mark(new Mark.Revive(dead));
    table.goLive();
    shard.insert("new");
    shard.settle();

    assertThat(table.values()).containsExactly("old", "truncate", "truncate", "new");
    assertThat(shard.committed).map(Sent::seq).isSorted().doesNotHaveDuplicates();
    assertThat(shard.lane().gap().from()).isZero();
  }

  @Test
  void aLastReportListsEveryRelationThatWasBuriedWithIt() {
    shard.mark(Fixtures.created(table.capture, false, null));
    shard.drop();

    failAndForget(Tombstone.of(PLACEMENT, List.of(7L, 1L)));

    assertThat(SchemaJson.tombstones(lastSchema())).flatMap(Tombstone::relations).contains(7L, 1L);
  }

  @Test
  void aDebeziumTableWhoseDropWasIgnoredLosesNoRow() {
    Settings kept = Fixtures.settings(Format.DEBEZIUM, false, false, false, false, false, true);
    table.capture =
        ScriptedTable.capture(PLACEMENT, kept, table.capture.shape().columns(), List.of(0));
    table.goLive();
    shard.insert("old");
    shard.drop();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, false, Cause.KEPT));
    shard.settle();
    find(new Holes(Set.of(PLACEMENT.topic()), Set.of(PLACEMENT.table().toString()), false));

    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(table.values()).containsExactly("old");
    assertThat(shard.lane().eventsTo()).isZero();
  }

  /** Returns the latest last report, as it is read back. */
  private LaneProgress failAndForget(Tombstone dead) {
    shard.mark(new Mark.Refuse(PLACEMENT, Long.MAX_VALUE, "it has no replica identity", true));
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, false, Cause.GONE));
    shard.settle();
    shard.mark(new Mark.Forget(dead));
    shard.settle();

    assertThat(shard.described).isNotEmpty();
    return SchemaJson.ended(lastSchema()).orElseThrow().lastReport().lanes().getFirst();
  }

  private Slice lastSchema() {
    Recorder schemas = new Recorder(table.capture);
    SchemaJson.write(shard.described.getLast(), 1, 1, schemas);
    return schemas.records.getLast().value();
  }

  private Tombstone dropAndForget() {
    table.goLive();
    shard.insert("old");
    return forget();
  }

  private Tombstone forget() {
    shard.drop();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, Cause.GONE));
    shard.settle();
    Tombstone dead =
        Tombstone.of(PLACEMENT, List.of(1L))
            .raised(0, shard.lane().seq(), shard.lane().earlySeq(), false);
    shard.mark(new Mark.Forget(dead));
    shard.settle();
    return dead;
  }

  private void find(Holes holes) {
    shard.findings = shard.found(holes);
    shard.takeOver();
    table.heartbeat();
    shard.settle();
    shard.findings = null;
  }
}
