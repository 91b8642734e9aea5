package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Cursor;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateBatchesTest {
  @Test
  void theFurthestBatchIsKeptForTheNextRelayThoughOldOnesFollowIt(@TempDir Path spills) {
    ScriptedShard shard = new ScriptedShard(spills);
    Cursor heldUp = shard.cursor;
    shard.insert("a");
    shard.insert("b");
    shard.insert("c");
    shard.cursor = heldUp;
    shard.insert("a");
    shard.insert("b");
    shard.takeOver();
    shard.step();
    shard.settle();

    assertThat(shard.trimmedOffset).isEqualTo(2);
  }
}
