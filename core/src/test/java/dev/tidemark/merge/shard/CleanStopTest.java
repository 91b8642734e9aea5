package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CleanStopTest {
  @Test
  void anOwnerOfPlainBatchesLeavesNoTail(@TempDir Path spills) {
    ScriptedShard shard = new ScriptedShard(spills);
    try (ShardRunner owner =
        new ShardRunner(0, plain(shard), (_, _, _, _) -> {}, 1 << 20, spills)) {
      shard.insert("a");
      owner.step(1000);
      owner.step(2000);
      shard.insert("b");
      owner.step(2030);
      owner.step(2060);
      assertThat(committedPos(shard)).isLessThan(shard.cursor.pos());

      owner.finish(2061);
    }

    assertThat(committedPos(shard)).isEqualTo(shard.cursor.pos());
  }

  private static long committedPos(ShardLog log) {
    return Checkpoint.Place.decode(log.recover().orElseThrow().place()).at().cursor().pos();
  }

  private static ShardLog plain(ShardLog log) {
    return (ShardLog)
        Proxy.newProxyInstance(
            ShardLog.class.getClassLoader(),
            new Class<?>[] {ShardLog.class},
            (_, method, arguments) ->
                method.getName().equals("isPlain") ? true : method.invoke(log, arguments));
  }
}
