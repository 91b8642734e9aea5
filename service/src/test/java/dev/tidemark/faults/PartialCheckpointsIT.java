package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Tidewater;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard of many tables saves only the lanes that have changed, and is taken over from those. */
class PartialCheckpointsIT {
  @Test
  void aSuccessorGoesOnFromAPartialCheckpoint() {
    try (Rig rig =
        Rig.on(TestSource.Kind.STORE)
            .tables(Tidewater.tables(1000, 20_000))
            .nodes(1)
            .set("shards", 1)
            .set("output.topics", "shared")
            .build()) {
      rig.startNodes();
      rig.assertExact();
      rig.startLoad(20);
      rig.awaitWrites(100);
      rig.watch().await("the last state is partial", () -> endsWithAPartialState(rig));
      rig.killNodes();
      rig.startNodes();

      assertThat(rig.assertExact().recopies()).isZero();
    }
  }

  private static boolean endsWithAPartialState(Rig rig) {
    List<String> keys = new ArrayList<>();
    new TopicAccess(rig)
        .forEachRecord(Rig.NAME + "._checkpoints", record -> keys.add(record.key()));
    return keys.lastIndexOf("partial") > keys.lastIndexOf("state");
  }
}
