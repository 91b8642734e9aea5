package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderlyStopTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderlyStopLeavesNoAbortedRecord(boolean insideATransaction, @TempDir Path spills) {
    ScriptedShard shard = new ScriptedShard(spills);
    ScriptedTable table = new ScriptedTable(shard);
    table.goLive();
    shard.insertWithoutCommit("first");
    shard.insertWithoutCommit("second");
    if (!insideATransaction) {
      shard.commitTransaction();
    }
    shard.step();
    assertThat(shard.sent).isNotEmpty();
    assertThat(shard.committed).isEmpty();

    shard.finish();
    shard.takeOver();
    assertThat(shard.committed).isEqualTo(shard.sent);

    if (insideATransaction) {
      shard.commitTransaction();
    }
    shard.settle();
    assertThat(table.values()).containsExactly("first", "second");
  }
}
