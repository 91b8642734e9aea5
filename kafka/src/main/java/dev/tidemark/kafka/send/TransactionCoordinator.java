package dev.tidemark.kafka.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.connection.Attempts;
import dev.tidemark.kafka.connection.Link;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.jspecify.annotations.Nullable;

/** The broker that keeps the state of one transactional id, wherever it moves. */
final class TransactionCoordinator {
  private final Link link;
  private final String id;
  private @Nullable Node broker;

  TransactionCoordinator(Link link, String id) {
    this.link = link;
    this.id = id;
  }

  /** The one that was asked last, unless that failed. */
  @Nullable Node broker() {
    return broker;
  }

  /** Sends the request until it succeeds, or fails with {@code accepted}. */
  AbstractResponse insist(AbstractRequest.Builder<?> request, Errors accepted, Attempts attempts) {
    while (true) {
      AbstractResponse response = ask(request, attempts);
      Errors error = Attempts.cause(response);
      if (error == Errors.NONE || error == accepted) {
        return requireNonNull(response);
      }
      failed(error, attempts);
    }
  }

  /** Sends the request once, when there is a connection. Null if no answer came. */
  @Nullable AbstractResponse ask(AbstractRequest.Builder<?> request, Attempts attempts) {
    while (broker == null || !link.reaches(broker)) {
      if (broker != null) {
        failed(Errors.NETWORK_EXCEPTION, attempts);
      }
      FindCoordinatorRequestData query =
          new FindCoordinatorRequestData()
              .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
              .setKey(id);
      AbstractResponse response =
          link.call(link.anyBroker(), new FindCoordinatorRequest.Builder(query));
      Errors error = Attempts.cause(response);
      if (error == Errors.NONE) {
        var found = ((FindCoordinatorResponse) requireNonNull(response)).coordinators().getFirst();
        broker = new Node(found.nodeId(), found.host(), found.port());
      } else {
        attempts.failed(error);
      }
    }
    return link.call(broker, request);
  }

  /** Waits while the coordinator is sending markers. */
  DescribeTransactionsResponseData.TransactionState state() {
    Attempts attempts = link.attempts("look up " + id);
    while (true) {
      var state = presentState();
      if (!state.transactionState().startsWith("Prepare")) {
        return state;
      }
      attempts.failed(Errors.CONCURRENT_TRANSACTIONS);
    }
  }

  DescribeTransactionsResponseData.TransactionState presentState() {
    var request = new DescribeTransactionsRequestData().setTransactionalIds(List.of(id));
    var response =
        (DescribeTransactionsResponse)
            insist(
                new DescribeTransactionsRequest.Builder(request),
                Errors.TRANSACTIONAL_ID_NOT_FOUND,
                link.attempts("look up " + id));
    return response.data().transactionStates().getFirst();
  }

  void failed(Errors error, Attempts attempts) {
    if (error != Errors.CONCURRENT_TRANSACTIONS) {
      broker = null;
    }
    attempts.failed(error);
  }
}
