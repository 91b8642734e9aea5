package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table's move is overtaken, by its end or by the way back. */
class PassingMovesTest {
  private static final Placement OWN = Samples.placement("p", "t", 0).with(Placement.Tie.ROOT);

  @TempDir private Path spills;

  /** Each truncate has its own placement and seq, and no row lies between them. */
  @Test
  void bothPlacementsOnlyTruncateIfItIsDroppedAcrossANewEpoch() {
    Placement next = OWN.withVersion(1, 500);
    ScriptedMerger shard = new ScriptedMerger(spills, owing(OWN, next));
    shard.mark(
        new Mark.Retire(next, shard.pos, false, Cause.GONE, new Token(shard.pos + 1, List.of())));
    shard.mark(Mark.Retire.ofMove(OWN, true, Cause.RECOPY));

    assertThat(shard.records)
        .containsExactly("truncate " + (next.baseAfter(1000) + 1), "truncate 1001");
    assertThat(shard.merger.report(shard.pos, true).lanes())
        .hasSize(2)
        .allMatch(lane -> lane.state() == TableState.RETIRED && lane.digest().rows() == 0);
  }

  @Test
  void theFormerTruncatesFirstIfOneTransactionRetiresBoth() {
    Placement next = OWN.withVersion(1, 500);
    ScriptedMerger shard = new ScriptedMerger(spills, owing(OWN, next));
    shard.commit(
        Stream.of(
                new Mark.Revive(Tombstone.of(next, List.of()), true),
                Mark.Retire.ofMove(OWN, true, Cause.RECOPY),
                new Mark.Retire(
                    next, shard.pos, false, Cause.GONE, new Token(shard.pos + 1, List.of())))
            .map(mark -> new Entry.Marked(1, mark))
            .toArray(Entry[]::new));

    assertThat(shard.records)
        .containsExactly("truncate 1001", "truncate " + (next.baseAfter(1000) + 1));
  }

  private static MergerState owing(Placement... tables) {
    List<Debt> debts =
        Stream.of(tables)
            .map(table -> Samples.capture(table, Format.JSON))
            .map(table -> new Debt(table, null, new Abandoned(1, null, false, 0)))
            .toList();
    return MergerState.blank(0, false, debts, 1000);
  }
}
