package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Relayed;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A history is lost while a move is still on record, and no report has its old lane. */
class ForgottenLanesTest {
  private static final Capture KEPT =
      Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM).keepingOnDrop();
  private static final TableRecord MOVING =
      TableRecord.of(KEPT.placement(), false)
          .withRelation(7)
          .movedTo(KEPT.placement().withTopic("p.own"), TableRecord.Leaving.KEEP, 1000);

  @Test
  void oneThatHasRetiredWithItsRowsOwesNothing() {
    assertThat(debtsOfTheOldLane(MOVING, TableState.PENDING, TableState.RETIRED)).isEmpty();
  }

  @Test
  void oneThatAnEarlierLossHasCutOffStillOwes() {
    assertThat(debtsOfTheOldLane(MOVING, TableState.RETIRED, TableState.PENDING)).hasSize(1);
  }

  @Test
  void soDoesOneWithAnOpenQuestion() {
    TableRecord asking = MOVING.asking(new TableRecord.Question(KEPT.placement(), 2000, false));

    assertThat(debtsOfTheOldLane(asking, TableState.RETIRED)).hasSize(1);
  }

  private static List<Debt> debtsOfTheOldLane(TableRecord record, TableState... endings) {
    Debts debts =
        new Debts(
            Config.parse("name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'"),
            Map.of(record.name(), record),
            Set.of(record.name()),
            Map.of(),
            false,
            new Doubts(true, Map.of(), Relayed.NOTHING, Set.of(), Set.of()));
    LaneProgress live = Samples.live(KEPT, 5);
    List<ShardProgress> last =
        Stream.of(endings)
            .map(state -> ShardProgress.ending(0, 1, 100, 0, live.cutOff(100, state, "", false)))
            .toList();
    return debts.of(last.getLast().withLanes(List.of()), last).stream()
        .filter(debt -> debt.capture().placement().version() == 0)
        .toList();
  }
}
