package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.progress.LaneProgress.Gap;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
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
  @KnownIssue("a table's second gap hides its first from a consumer that was away")
  void theReportOfASecondGapStillCoversTheFirst() {
    goLiveAndLoseLog();

    assertThat(shard.lane().gap().from()).isLessThanOrEqualTo(first.from());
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
