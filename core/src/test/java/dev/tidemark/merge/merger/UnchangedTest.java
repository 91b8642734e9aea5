package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a lane makes of a scan that has found its table as it was emitted. */
class UnchangedTest {
  private static final Capture TABLE = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);

  private ScriptedMerger shard;
  private long generation;

  @BeforeEach
  void beginAComparison(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(TABLE);
    shard.gapTo(shard.pos + 50);
    shard.mark(shard.startOf(TABLE));
    generation = shard.pos;
    shard.mark(new Mark.Heartbeat(new Token(shard.pos + 2, List.of()), generation));
    shard.mark(new Mark.Low(TABLE.placement(), generation, 1, Range.ALL));
    shard.records.clear();
  }

  @Test
  void theLaneGoesLiveAndEmitsNothing() {
    shard.reopen();
    shard.mark(unchanged(shard.pos));

    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.records).isEmpty();
  }

  @Test
  void aLaneThatHasHadAChangeStartsAgainAlsoAfterATakeover() {
    Mark mark = unchanged(shard.pos);
    shard.insert(TABLE);
    shard.reopen();
    assertThat(shard.lane().mayMatchItsTable()).isFalse();
    shard.mark(mark);

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aScanFromBeforeTheBarrierDoesNotCount() {
    shard.mark(unchanged(generation - 1));

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  private Mark unchanged(long tokenEnd) {
    return new Mark.Unchanged(TABLE.placement(), generation, 1, new Token(tokenEnd, List.of()));
  }
}
