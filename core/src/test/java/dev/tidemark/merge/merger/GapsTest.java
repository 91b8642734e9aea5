package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress.Gap;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A consumer that comes back sees only a table's latest report. */
class GapsTest {
  private ScriptedMerger shard;
  private Gap first;

  @BeforeEach
  void reportAGap(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    first = goLiveAndLoseLog();
    assertThat(shard.lane().gap()).isEqualTo(first);
  }

  @Test
  void theReportOfASecondGapStillCoversTheFirst() {
    Gap second = goLiveAndLoseLog();

    ShardProgress report = reportOfASuccessor();
    assertThat(report.lanes().getFirst().gap().stretches())
        .containsExactly(toItsBarrier(first), second);
  }

  @Test
  void theShardsOwnReportOfASecondGapStillCoversTheFirst() {
    shard.mark(new Mark.Heartbeat(new Token(shard.pos + 2, List.of()), 0, List.of(), List.of()));
    Gap closed = first.endingAt(shard.pos);
    Gap second = goLiveAndLoseLog();

    assertThat(reportOfASuccessor().gap().stretches()).containsExactly(closed, second);
  }

  @Test
  void theOldestOfManyAreJoined() {
    List<Gap> later = Stream.generate(this::goLiveAndLoseLog).limit(9).toList();

    assertThat(reportOfASuccessor().lanes().getFirst().gap().stretches())
        .hasSize(5)
        .startsWith(toItsBarrier(first.endingAt(later.get(4).to())))
        .containsSequence(later.subList(5, 8).stream().map(GapsTest::toItsBarrier).toList())
        .endsWith(later.getLast());
  }

  @Test
  void aShardsGapFromZeroOutlastsTheTransactionsThatWereOpenInIt(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.blank(2, false, List.of(), 0));
    shard.mark(new Mark.Heartbeat(new Token(102, List.of(50L)), 0, List.of(), List.of()));
    shard.mark(new Mark.Heartbeat(new Token(103, List.of(102L)), 0, List.of(), List.of()));
    shard.commit();

    assertThat(reportOfASuccessor().gap()).isEqualTo(new Gap(0, 102));
  }

  /** A table's gap takes in the start and the heartbeat that follow the lost log. */
  private static Gap toItsBarrier(Gap lost) {
    return lost.endingAt(lost.to() + 2);
  }

  private ShardProgress reportOfASuccessor() {
    shard.reopen();
    return ProgressJson.decode(ProgressJson.encode(shard.merger.report(shard.pos, true)));
  }

  private Gap goLiveAndLoseLog() {
    shard.mark(shard.startOf(Samples.capture(Samples.placement("p", "t", 0), Format.JSON)));
    shard.cover();
    // Gaps with no report between them are reported as one.
    shard.merger.report(shard.pos, true);
    Gap lost = new Gap(shard.pos, shard.pos + 50);
    shard.merger.gap(lost.from(), lost.to());
    shard.pos = lost.to();
    return lost;
  }
}
