package dev.tidemark.merge.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.merge.delivery.Lease.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private static final Destination TOPIC = new Destination("p.public.t", 0);
  private static final Replica FIRST = new Replica("id", 1);
  private static final Replica MOVED = new Replica("id", 2);
  private static final Replica MADE_AGAIN = new Replica("other id", 1);

  private long nowMillis;
  private int questions;
  private final Lease lease = new Lease(() -> nowMillis, 30_000);

  @BeforeEach
  void commit() {
    lease.prove(
        0,
        new Offsets(
            List.of(1L), new TreeMap<>(Map.of(TOPIC, new Offsets.Next("id".hashCode(), 10)))));
  }

  @Test
  void theCoordinatorIsAskedOnlyAboutANewReplicaOrAfterASilence() {
    assertThat(List.of(FIRST, FIRST, MOVED, MOVED, MADE_AGAIN))
        .map(this::send)
        .containsExactly(1, 1, 2, 2, 3);
    nowMillis += 2000;
    assertThat(List.of(MADE_AGAIN, MADE_AGAIN)).map(this::send).containsExactly(4, 4);
    assertThatThrownBy(() -> lease.require(Map.of(TOPIC, FIRST), () -> false))
        .isInstanceOf(Lease.LostException.class);
  }

  @Test
  void aBatchIsSentAgainOnlyToAReplicaThatWouldHaveItsFirstCopy() {
    lease.requireResendable(TOPIC, FIRST, FIRST, () -> 11);
    lease.requireResendable(TOPIC, FIRST, MOVED, () -> 10);
    assertThatThrownBy(() -> lease.requireResendable(TOPIC, FIRST, MOVED, () -> 11))
        .isInstanceOf(Lease.LostException.class);
    assertThatThrownBy(() -> lease.requireResendable(TOPIC, FIRST, MADE_AGAIN, () -> 0))
        .isInstanceOf(Lease.LostException.class);
    assertThatThrownBy(
            () -> lease.requireResendable(TOPIC, MADE_AGAIN, new Replica("other id", 2), () -> 1))
        .isInstanceOf(Lease.LostException.class);
  }

  /** Returns how often the coordinator has been asked so far. */
  private int send(Replica to) {
    lease.require(Map.of(TOPIC, to), () -> ++questions > 0);
    return questions;
  }
}
