package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.merge.delivery.Manifest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;

/** The broker that keeps the state of one transactional id, wherever it moves. */
final class TransactionCoordinator {
  private final BrokerClient brokerClient;
  private final String id;
  private @Nullable Node broker;

  TransactionCoordinator(BrokerClient brokerClient, String id) {
    this.brokerClient = brokerClient;
    this.id = id;
  }

  /** The one that was asked last, unless that failed. */
  @Nullable Node broker() {
    return broker;
  }

  /** Sends the request until it succeeds, or fails with {@code accepted}. */
  AbstractResponse insist(AbstractRequest.Builder<?> request, Errors accepted, Retries retries) {
    while (true) {
      AbstractResponse response = ask(request, retries);
      Errors error = Retries.cause(response);
      if (error == Errors.NONE || error == accepted) {
        return requireNonNull(response);
      }
      failed(error, retries);
    }
  }

  /** Sends the request once, when there is a connection. Null if no answer came. */
  @Nullable AbstractResponse ask(AbstractRequest.Builder<?> request, Retries retries) {
    while (broker == null || !brokerClient.reaches(broker)) {
      if (broker != null) {
        failed(Errors.NETWORK_EXCEPTION, retries);
      }
      AbstractResponse response = brokerClient.call(brokerClient.anyBroker(), search());
      Errors error = Retries.cause(response);
      if (error == Errors.NONE) {
        broker = named(requireNonNull(response));
      } else {
        retries.failed(error);
      }
    }
    return brokerClient.call(broker, request);
  }

  /**
   * Has the next producer epoch granted, and throws if it was not this one's to ask for. That is a
   * replicated write, which a deposed coordinator cannot make.
   *
   * @param held {@link Manifest.Producer#NONE} to ask on no condition
   */
  Manifest.Producer raise(Manifest.Producer held, int timeoutMillis) {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(timeoutMillis)
            .setProducerId(held.id())
            .setProducerEpoch((short) held.epoch());
    var answer =
        insist(
            new InitProducerIdRequest.Builder(request),
            Errors.NONE,
            brokerClient.retries("write for " + id));
    var granted = ((InitProducerIdResponse) answer).data();
    return new Manifest.Producer(granted.producerId(), granted.producerEpoch());
  }

  private FindCoordinatorRequest.Builder search() {
    return new FindCoordinatorRequest.Builder(
        new FindCoordinatorRequestData()
            .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
            .setKey(id));
  }

  private static Node named(AbstractResponse answer) {
    var found = ((FindCoordinatorResponse) answer).coordinators().getFirst();
    return new Node(found.nodeId(), found.host(), found.port());
  }

  /**
   * The state at the broker that every leader of these partitions names as the coordinator. A
   * deposed one shows an old state, but a leader that has stored records since knows its successor.
   */
  TransactionState confirmedState(Set<TopicPartition> partitions) {
    Retries retries = brokerClient.retries("find the coordinator of " + id);
    while (true) {
      Map<TopicPartition, Node> leaders = brokerClient.leaders(partitions);
      List<Node> named =
          brokerClient.callLeaders(leaders, _ -> search()).stream()
              .filter(answer -> Retries.cause(answer) == Errors.NONE)
              .map(TransactionCoordinator::named)
              .toList();
      TransactionState state = presentState();
      if (Collections.frequency(named, broker) == Set.copyOf(leaders.values()).size()) {
        return state;
      }
      failed(Errors.NOT_COORDINATOR, retries);
    }
  }

  /** Whether the coordinator has decided the transaction, and not all its markers are written. */
  static boolean isCompleting(TransactionState state) {
    return state.transactionState().startsWith("Prepare");
  }

  /** Waits while the coordinator is sending markers. */
  TransactionState state() {
    return state(_ -> false);
  }

  /** Also returns once a transaction's markers are overdue, if {@code isStuck} then says so. */
  TransactionState state(Predicate<TransactionState> isStuck) {
    Retries retries = brokerClient.retries("look up " + id);
    long awaitedStartMillis = Long.MIN_VALUE;
    long sinceNanos = 0;
    while (true) {
      var state = presentState();
      if (!isCompleting(state)) {
        return state;
      }
      if (state.transactionStartTimeMs() != awaitedStartMillis) {
        awaitedStartMillis = state.transactionStartTimeMs();
        sinceNanos = System.nanoTime();
      } else if (System.nanoTime() - sinceNanos > Transactions.OVERDUE_NANOS
          && isStuck.test(state)) {
        return state;
      }
      retries.failed(Errors.CONCURRENT_TRANSACTIONS);
    }
  }

  TransactionState presentState() {
    var request = new DescribeTransactionsRequestData().setTransactionalIds(List.of(id));
    var response =
        (DescribeTransactionsResponse)
            insist(
                new DescribeTransactionsRequest.Builder(request),
                Errors.TRANSACTIONAL_ID_NOT_FOUND,
                brokerClient.retries("look up " + id));
    return response.data().transactionStates().getFirst();
  }

  void failed(Errors error, Retries retries) {
    if (error != Errors.CONCURRENT_TRANSACTIONS) {
      broker = null;
    }
    retries.failed(error);
  }
}
