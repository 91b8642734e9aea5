package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.merge.delivery.Manifest;
import org.apache.kafka.common.protocol.Errors;

/**
 * Fences an owner whose own transactional id cannot be fenced, as it is stuck. This id has no
 * transactions, so it never is.
 *
 * <p>A successor raises its producer epoch before it passes over a stuck id. An owner whose commit
 * was overdue raises it too, on condition that nobody else has. A mere question would not do, as a
 * deposed coordinator can answer that.
 */
final class OwnerId {
  private final TransactionCoordinator coordinator;
  private final int timeoutMillis;
  private Manifest.Producer held = Manifest.Producer.NONE;

  OwnerId(BrokerClient brokerClient, String firstId, int timeoutMillis) {
    coordinator = new TransactionCoordinator(brokerClient, firstId + "-owner");
    this.timeoutMillis = timeoutMillis;
  }

  /** Call it before the first commit. */
  void hold() {
    var state = coordinator.presentState();
    if (state.errorCode() == Errors.NONE.code()) {
      held = new Manifest.Producer(state.producerId(), state.producerEpoch());
    } else {
      take();
    }
  }

  /** From now on no earlier owner can {@link #confirm} it. */
  void take() {
    held = coordinator.raise(Manifest.Producer.NONE, timeoutMillis);
  }

  /** Throws if a successor has taken it. */
  void confirm() {
    held = coordinator.raise(held, timeoutMillis);
  }
}
