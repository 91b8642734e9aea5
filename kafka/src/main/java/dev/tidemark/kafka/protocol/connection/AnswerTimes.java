package dev.tidemark.kafka.protocol.connection;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** Times how long brokers take to answer a request that needs no right and no other broker. */
public final class AnswerTimes {
  private AnswerTimes() {}

  /**
   * Asks each broker again and again for so long, and returns the mean times. A mean also shows a
   * broker that is mostly quick and often stands still.
   */
  public static Map<Node, Duration> of(
      BrokerClient brokerClient, Collection<Node> brokers, Duration stretch) {
    var request = new ApiVersionsRequest.Builder();
    // Connecting is no part of the time.
    var _ = brokerClient.call(brokers.stream().collect(Collectors.toMap(one -> one, _ -> request)));
    Map<Node, Integer> answers = new HashMap<>();
    Calls calls = brokerClient.calls();
    brokers.forEach(broker -> calls.start(broker, request));
    long endNanos = System.nanoTime() + stretch.toNanos();
    while (!calls.isEmpty() && System.nanoTime() - endNanos < 0) {
      calls
          .awaitAny(BrokerClient.POLL_MILLIS)
          .forEach((broker, answer) -> {
            if (answer.isPresent()) {
              answers.merge(broker, 1, Integer::sum);
              calls.start(broker, request);
            }
          });
    }
    calls.abandon();
    return brokers.stream()
        .collect(
            Collectors.toMap(one -> one, one -> stretch.dividedBy(answers.getOrDefault(one, 1))));
  }
}
