package dev.tidemark.kafka.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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
    return Checkpoints.readThrough(
        Slice.utf8("own"),
        visitor ->
            Stream.of(claims)
                .map(claim ->
                    new ConsumerRecord<>("t", 0, 0, "claim".getBytes(UTF_8), claim.getBytes(UTF_8)))
                .forEach(record -> assertThat(visitor.test(record)).isTrue()));
  }
}
