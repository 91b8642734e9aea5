package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Retries;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsResponse;

/** Finds the transactional ids of producers. A broker lists only those that this user may see. */
final class ListedIds {
  private ListedIds() {}

  /** Those that Kafka still knows. Waits until every broker has answered or been given up. */
  static List<String> of(BrokerClient brokerClient, Set<Long> producerIds) {
    if (producerIds.isEmpty()) {
      return List.of();
    }
    var question = new ListTransactionsRequestData().setProducerIdFilters(List.copyOf(producerIds));
    Retries retries = brokerClient.retries("list transactional ids");
    while (true) {
      Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
      brokerClient
          .findBrokers()
          .forEach(broker -> requests.put(broker, new ListTransactionsRequest.Builder(question)));
      Collection<AbstractResponse> answers = brokerClient.call(requests).values();
      Errors error =
          answers.isEmpty() || answers.size() < requests.size()
              ? Errors.NETWORK_EXCEPTION
              : answers.stream()
                  .map(Retries::cause)
                  .filter(one -> one != Errors.NONE)
                  .findAny()
                  .orElse(Errors.NONE);
      if (error == Errors.NONE) {
        return answers.stream()
            .flatMap(one -> ((ListTransactionsResponse) one).data().transactionStates().stream())
            .map(listed -> listed.transactionalId())
            .toList();
      }
      retries.failed(error);
    }
  }
}
