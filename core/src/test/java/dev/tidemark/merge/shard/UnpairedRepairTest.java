package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** 0.3.0 replaced a key's row by a delete and a read, where later releases make one update. */
class UnpairedRepairTest {
  private static final int ITS_VERSION = 2;

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aRepairThatItCommittedIsReplayedWithNoLoss() {
    Settings settings = new Settings(Format.DEBEZIUM, false, false, false, false);
    var columns = List.of(Samples.column("id", "text"), Samples.column("note", "text"));
    table.capture = capture(PLACEMENT, settings, columns, List.of(0));
    table.goLive();
    shard.insert("1");
    table.beginRead();
    shard.settle();
    table.heartbeat();
    shard.step();
    shard.step();
    // That release did not save its state after a chunk.
    byte[] state = shard.recover().orElseThrow().state().toArray();
    table.offer(shard.stage("1", Map.of("1", -1L, "1,new", 1L)), true);
    shard.hurry();
    assertThat(shard.lane().seq()).isEqualTo(2);

    Checkpoint.Place place = Checkpoint.Place.decode(shard.recover().orElseThrow().place());
    shard.commitPart(Envelope.sealJson(ITS_VERSION, new Checkpoint.Place(place.at(), 3)), state);
    shard.takeOver();
    shard.insert("2");
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().seq()).isEqualTo(4);
  }
}
