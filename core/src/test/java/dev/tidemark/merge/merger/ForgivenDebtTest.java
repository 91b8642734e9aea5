package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgivenDebtTest {
  private static final Capture KEPT =
      Samples.capture(Samples.placement("p", "t", 0), Format.JSON).keepingOnDrop();

  @Test
  void aNamesakeThatComesBeforeTheAnswerCountsFromTheBase(@TempDir Path spills) {
    Debt debt = new Debt(KEPT, 0, null, new Abandoned(1, null, false, 0), Verdict.VANISHED);
    var shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));
    shard.mark(Mark.Retire.ofMove(KEPT.placement(), true, false));
    assertThat(shard.lane().error()).endsWith("--keep-rows");

    shard.mark(new Mark.Created(KEPT, false, false, false, null));
    shard.mark(new Mark.Resnapshot(KEPT.placement(), true));

    assertThat(shard.lane().seq()).isEqualTo(5000);
    assertThat(shard.schemas)
        .as("consumers can tell the jump from a loss")
        .contains(List.of(5001L, 5001L));
  }
}
