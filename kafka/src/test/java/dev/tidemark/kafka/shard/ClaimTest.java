package dev.tidemark.kafka.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Manifest;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A leader that has been replaced still answers reads, from a copy that lacks the latest claim. */
class ClaimTest {
  @Test
  void checkpointsWithoutTheOwnersClaimAreNotBelieved() {
    assertThatThrownBy(() -> readAmong("earlier")).hasMessageContaining("a broker that is behind");
    assertThatThrownBy(() -> readAmong()).hasMessageContaining("a broker that is behind");
  }

  @Test
  void aClaimIsNoCheckpoint() {
    assertThat(readAmong("earlier", "own", "later")).isEmpty();
  }

  private static Optional<Checkpoints.Found> readAmong(String... claims) {
    CheckpointScan scan = new CheckpointScan(2L * claims.length);
    for (int index = 0; index < claims.length; index++) {
      scan.take(
          new Manifest.Producer(7, index), true, Checkpoints.CLAIM, Slice.utf8(claims[index]));
      scan.marker(2L * index + 1, 7, true);
    }
    scan.require(Slice.utf8("own"));
    return scan.found();
  }
}
