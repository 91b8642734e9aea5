package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a debezium lane reports while a fresh copy deletes its rows. */
class FreshCopyReportsTest {
  @Test
  void theReportedRowsNeverFallBelowZeroDuringAFreshCopy(@TempDir Path spills) {
    Capture table = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(table);
    shard.mark(Fixtures.freshCopy(table.placement(), 5_000));
    shard.mark(shard.startOf(table));

    shard.retractSome(Samples.image("1"));

    assertThat(shard.lane().digest().holdsNoRows()).isTrue();
    assertThat(shard.lane().retracting()).isTrue();
  }
}
