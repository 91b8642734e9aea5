package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.merge.delivery.Manifest;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/**
 * Fences an owner whose own transactional id cannot be fenced, as it is stuck. This id has no
 * transactions, so it never is.
 *
 * <p>A successor raises its producer epoch before it passes over a stuck id. An owner whose commit
 * was overdue raises it too, on condition that nobody else has. That is a replicated write, so a
 * deposed coordinator cannot vouch for the owner, as it could in answer to a question.
 */
final class OwnerId {
  private final BrokerClient brokerClient;
  private final String id;
  private final TransactionCoordinator coordinator;
  private final int timeoutMillis;
  private Manifest.Producer held = Manifest.Producer.NONE;

  OwnerId(BrokerClient brokerClient, String firstId, int timeoutMillis) {
    this.brokerClient = brokerClient;
    id = firstId + "-owner";
    coordinator = new TransactionCoordinator(brokerClient, id);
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
    raise(new InitProducerIdRequestData());
  }

  /** Throws if a successor has taken it. */
  void confirm() {
    raise(
        new InitProducerIdRequestData()
            .setProducerId(held.id())
            .setProducerEpoch((short) held.epoch()));
  }

  private void raise(InitProducerIdRequestData request) {
    request.setTransactionalId(id).setTransactionTimeoutMs(timeoutMillis);
    var answer =
        coordinator.insist(
            new InitProducerIdRequest.Builder(request),
            Errors.NONE,
            brokerClient.retries("write under " + id));
    var granted = ((InitProducerIdResponse) answer).data();
    held = new Manifest.Producer(granted.producerId(), granted.producerEpoch());
  }
}
