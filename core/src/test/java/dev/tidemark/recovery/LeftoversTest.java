package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.LeftRows;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.merge.merger.Verdict;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Relayed;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeftoversTest {
  private static final Capture KEPT =
      Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM).keepingOnDrop();
  private static final long ID = KEPT.shape().relation();

  @ParameterizedTest
  @CsvSource({
    "true, 0, t, OPEN",
    "true, 0, other, OPEN",
    "true, 1, t,",
    "false, 0, t, OPEN",
    "false, 1, t, VANISHED",
    "false, 0, other, VANISHED",
    "false, 1, other,"
  })
  void aTableThatWasLeftOutIsKnownAsFarAsTheEvidenceGoes(
      boolean hasItsSource, long offset, String name, Verdict verdict) {
    Map<Long, TableName> listed = Map.of(ID + offset, new TableName(KEPT.name().schema(), name));
    List<LeftRows> left =
        find(hasItsSource, listed, List.of(), ended(Samples.live(KEPT, 5), TableState.RETIRED));

    assertThat(left)
        .hasSize(verdict == null ? 0 : 1)
        .allMatch(rows -> rows.verdict() == verdict && rows.relation() == ID + offset);
  }

  @Test
  void oneThatHasBeenBackOwesNothingButItsDebt() {
    LaneProgress back = ended(Samples.live(KEPT, 9), TableState.PENDING);
    Debt debt = new Debt(KEPT, back, new Abandoned(1, null, false, 0));

    assertThat(find(List.of(debt), ended(Samples.live(KEPT, 5), TableState.RETIRED), back))
        .singleElement()
        .returns(true, LeftRows::owed);
  }

  @Test
  void theRowsOfAnEarlierDebtStandUnlessTheLaneHasGoneOn(@TempDir Path spills) {
    LaneProgress cutOff = ended(Samples.live(KEPT, 5), TableState.PENDING);
    Shape other = new Shape(KEPT.name(), ID + 1, 1, KEPT.shape().columns(), List.of(), List.of());
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(KEPT.with(other, List.of())));
    LaneProgress namesake = ended(shard.lane(), TableState.RETIRED);

    assertThat(find(List.of(), cutOff)).singleElement().returns(false, LeftRows::owed);
    assertThat(find(List.of(), cutOff, namesake)).isEmpty();
  }

  @Test
  void aReturnThatAwaitsItsCopyHasTakenNoneBack(@TempDir Path spills) {
    LaneProgress left = ended(Samples.live(KEPT, 5), TableState.RETIRED);
    List<LeftRows> rows = find(List.of(), left);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY.with(rows));
    shard.mark(new Mark.Revive(left.raise(Tombstone.of(KEPT.placement(), List.of()))));
    shard.mark(shard.startOf(KEPT));

    assertThat(find(List.of(), left, ended(shard.lane(), TableState.PENDING)))
        .hasSize(1)
        .isEqualTo(rows);
  }

  @Test
  @KnownIssue("after a new epoch, a kept table with no key fails if it returns with other columns")
  void theRowsOfOneWithNoKeyAreNotedWithTheirColumns() {
    List<Column> columns = KEPT.shape().columns();
    Capture keyless = Samples.capture(KEPT.placement(), KEPT.settings(), columns, List.of());

    assertThat(find(List.of(), ended(Samples.live(keyless, 5), TableState.RETIRED)))
        .singleElement()
        .returns(columns, LeftRows::columns);
  }

  private static LaneProgress ended(LaneProgress lane, TableState state) {
    return lane.cutOff(100, state, "", false);
  }

  private static List<LeftRows> find(List<Debt> debts, LaneProgress... lanes) {
    return find(true, Map.of(ID, KEPT.name()), debts, lanes);
  }

  private static List<LeftRows> find(
      boolean hasItsSource, Map<Long, TableName> listed, List<Debt> debts, LaneProgress... lanes) {
    List<ShardProgress> endings =
        Stream.of(lanes).map(lane -> ShardProgress.ending(0, 1, 100, 0, lane)).toList();
    return new Leftovers(
            new Doubts(hasItsSource, listed, Relayed.NOTHING, Set.of(), Set.of()), 1, Map.of())
        .among(endings, debts);
  }
}
