package dev.tidemark.kafka.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.shard.PartialStates;
import dev.tidemark.merge.shard.PartialStatesTest;
import dev.tidemark.merge.shard.PartialStatesTest.Sample;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which state a shard's whole and partial checkpoints add up to. */
class CheckpointsTest {
  private final Checkpoints.Latest latest = new Checkpoints.Latest();
  private final CheckpointScan scan = new CheckpointScan(0);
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

  @Test
  void aWholeStateReplacesAPartialOneThatPrecedesItInTheSameTransaction() {
    commit(first.whole());
    commit(first.partial(), other.whole());

    assertThat(scanned()).contains(other.whole());
  }

  @Test
  void aPartialStateCountsAfterAWholeOneInTheSameTransaction() {
    commit(first.whole());
    commit(first.partial(), other.whole(), other.partial());

    assertThat(scanned()).contains(other.joined());
  }

  @Test
  void aTornTransactionWithAWholeAndAPartialStateIsFinishedWithTheirJoin() {
    Map<Slice, Slice> records =
        Map.of(
            Checkpoints.STATE, sealed(other.whole()), Checkpoints.PARTIAL, sealed(other.partial()));

    assertThat(Checkpoints.stateIn(records)).isEqualTo(sealed(other.joined()));
  }

  /** One transaction with these states, as a sender that is behind joins its waiting commits. */
  private void commit(Slice... states) {
    Manifest.Producer producer = new Manifest.Producer(7, 1);
    for (Slice state : states) {
      Slice key = PartialStates.isPartial(state) ? Checkpoints.PARTIAL : Checkpoints.STATE;
      scan.take(producer, false, key, sealed(state));
      scan.take(producer, false, Checkpoints.PLACE, sealed(Slice.utf8("place")));
    }
    scan.marker(0, producer.id(), true);
  }

  private Optional<Slice> scanned() {
    return scan.found().map(found -> found.saved().state());
  }

  private void take(Slice key, Slice body) {
    latest.take(key, sealed(body));
  }

  private static Slice sealed(Slice body) {
    return Slice.of(Envelope.seal(1, Slice.of(new byte[2 * Long.BYTES]), body));
  }

  private Optional<Slice> state() {
    return latest.found().map(found -> found.saved().state());
  }
}
