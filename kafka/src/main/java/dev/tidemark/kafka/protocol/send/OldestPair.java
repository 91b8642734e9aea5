package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import java.util.OptionalInt;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/**
 * The oldest pair of a shard's {@link TransactionalIds} that an owner must still fence. Kafka
 * forgets the earlier ones after a week, as nobody renews them.
 *
 * <p>The number is kept as the timeout of one more id, under which nobody writes. So it can be read
 * before any fence, outlasts the loss of any topic, and expires together with the ids.
 */
public final class OldestPair {
  /** Kafka gives the replication of an id's state only as long as that id's timeout. */
  private static final int BASE_MILLIS = 10_000;

  private final BrokerClient brokerClient;
  private final String id;

  public OldestPair(BrokerClient brokerClient, String firstId) {
    this.brokerClient = brokerClient;
    id = firstId + "-oldest";
  }

  /** From now on, every owner of the shard leaves a pair that has had an abort. */
  public void establish() {
    if (read().isEmpty()) {
      write(0);
    }
  }

  /** Empty unless it has been established. */
  OptionalInt read() {
    var state = new TransactionCoordinator(brokerClient, id).presentState();
    return state.errorCode() == Errors.NONE.code()
        ? OptionalInt.of(state.transactionTimeoutMs() - BASE_MILLIS)
        : OptionalInt.empty();
  }

  /** A late write can lower the number, which only has the next owner fence more ids. */
  void write(int pair) {
    var past = new ProducerFencer.Past(Set::of, () -> {});
    var _ = new ProducerFencer(brokerClient, id, past).raise(BASE_MILLIS + pair, () -> {});
  }
}
