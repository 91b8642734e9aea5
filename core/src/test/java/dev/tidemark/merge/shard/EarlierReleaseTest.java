package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Earlier releases saved no last transaction with a position, and a replay finds one. */
class EarlierReleaseTest {
  @Test
  void aShardThatOneSavedGoesOnWithNoNewCopy(@TempDir Path spills) {
    ScriptedShard shard = new ScriptedShard(spills);
    shard.takeOver();
    var capture = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
    shard.mark(Fixtures.start(capture, 1, Long.MAX_VALUE, false, 0, 0));
    shard.settle();
    shard.mark(new Mark.PauseAll(false));
    shard.step();
    shard.mark(new Mark.PauseAll(false));
    shard.hurry();

    ShardLog.Saved saved = shard.recover().orElseThrow();
    Checkpoint state = Checkpoint.decode(saved.state());
    Checkpoint.Place place = Checkpoint.Place.decode(saved.place());
    assertThat(place.at().offset()).isGreaterThan(state.at().offset());
    shard.commit(
        new Checkpoint.Place(bare(place.at()), place.emitted()).encode(),
        new Checkpoint(bare(state.windowsFrom()), bare(state.at()), state.merger(), 0).encode(),
        null);
    shard.takeOver();
    shard.mark(new Mark.PauseAll(false));
    shard.settle();

    assertThat(shard.committed).isEmpty();
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  private static JournalPosition bare(JournalPosition at) {
    return new JournalPosition(at.offset(), at.epoch(), at.boot(), at.cursor());
  }
}
