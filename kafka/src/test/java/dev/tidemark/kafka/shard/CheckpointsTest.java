package dev.tidemark.kafka.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.shard.PartialStatesTest;
import dev.tidemark.merge.shard.PartialStatesTest.Sample;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which state a shard's whole and partial checkpoints add up to. */
class CheckpointsTest {
  private final Checkpoints.Latest latest = new Checkpoints.Latest();
  private Sample first;
  private Sample other;

  @BeforeEach
  void draw(@TempDir Path spills) {
    first = PartialStatesTest.sample(spills, 0);
    other = PartialStatesTest.sample(spills, 1);
    take(Checkpoints.PLACE, Slice.utf8("place"));
  }

  @Test
  void aPartialStateCountsUntilTheNextWholeOne() {
    take(Checkpoints.STATE, first.whole());
    take(Checkpoints.PARTIAL, first.partial());
    assertThat(state()).contains(first.joined());

    take(Checkpoints.STATE, other.whole());
    assertThat(state()).contains(other.whole());
  }

  @Test
  void aPartialStateWhoseWholeOneIsLostIsNoCheckpoint() {
    take(Checkpoints.PARTIAL, first.partial());
    assertThat(state()).isEmpty();

    take(Checkpoints.STATE, other.whole());
    take(Checkpoints.PARTIAL, first.partial());
    assertThat(state()).isEmpty();
  }

  private void take(Slice key, Slice body) {
    latest.take(key, Slice.of(Envelope.seal(1, Slice.of(new byte[2 * Long.BYTES]), body)));
  }

  private Optional<Slice> state() {
    return latest.found().map(found -> found.saved().state());
  }
}
