package dev.tidemark.kafka.protocol.connection;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests of one {@link BrokerClient} that are under way, at most one for each broker. Each ends
 * by itself, so a quick broker can be given its next while a slow one is at work.
 */
final class Calls {
  private static final Logger LOG = LoggerFactory.getLogger(Calls.class);

  private final NetworkClient client;
  private final BrokerViews views;
  private final int timeoutMillis;
  private final LongConsumer poll;
  private final Waits waits;
  private final Map<Node, Call> open = new HashMap<>();

  /** {@code poll} does the client's work for at most so many milliseconds. */
  Calls(
      NetworkClient client, BrokerViews views, int timeoutMillis, LongConsumer poll, Waits waits) {
    this.client = client;
    this.views = views;
    this.timeoutMillis = timeoutMillis;
    this.poll = poll;
    this.waits = waits;
  }

  /** The request leaves during a wait, once there is a connection. */
  void start(Node broker, AbstractRequest.Builder<?> request) {
    if (open.putIfAbsent(broker, new Call(broker, request)) != null) {
      throw new IllegalStateException(broker + " has a request already");
    }
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  int count() {
    return open.size();
  }

  /** Closes the connections of those that are under way, so that their answers never arrive. */
  void abandon() {
    open.keySet().forEach(broker -> client.close(broker.idString()));
    open.clear();
  }

  /**
   * Waits until some have ended, or for so long, and returns those. One that has no answer may
   * still take effect.
   */
  Map<Node, Optional<AbstractResponse>> awaitAny(long millis) {
    long startedAt = now();
    while (true) {
      Map<Node, Optional<AbstractResponse>> ended = new HashMap<>();
      open.values().forEach(Call::advance);
      open.forEach((broker, call) -> {
        if (call.hasEnded) {
          ended.put(broker, call.answer());
          long tookMillis = now() - call.startedAt;
          waits.add(broker, tookMillis);
          LOG.trace("{} to broker {} took {} ms", call.kind, broker.id(), tookMillis);
        }
      });
      open.keySet().removeAll(ended.keySet());
      long leftMillis = millis - (now() - startedAt);
      if (!ended.isEmpty() || open.isEmpty() || leftMillis <= 0) {
        return ended;
      }
      poll.accept(Math.min(leftMillis, BrokerClient.POLL_MILLIS));
    }
  }

  private static long now() {
    return MonotonicTime.CLOCK.milliseconds();
  }

  private final class Call {
    private final Node broker;
    private final long startedAt = now();
    private final Set<Integer> lostBefore = views.lost();
    private final ApiKeys kind;
    private AbstractRequest.@Nullable Builder<?> unsent;
    private @Nullable ClientResponse response;
    private boolean hasEnded;

    Call(Node broker, AbstractRequest.Builder<?> request) {
      this.broker = broker;
      unsent = request;
      kind = request.apiKey();
    }

    void advance() {
      if (unsent != null) {
        send(unsent, now());
      }
      if (hasEnded) {
        return;
      }
      // A leader asks the coordinator before it takes a transaction's first batch, and waits 30 s
      // for a dead one. No other request waits for a third broker once Kafka has given that up.
      if (kind == ApiKeys.PRODUCE && views.hasLostBesides(lostBefore)) {
        client.disconnect(broker.idString());
      }
    }

    Optional<AbstractResponse> answer() {
      if (response != null && response.versionMismatch() != null) {
        throw response.versionMismatch();
      }
      return Optional.ofNullable(response).map(ClientResponse::responseBody);
    }

    private void send(AbstractRequest.Builder<?> request, long now) {
      if (client.ready(broker, now)) {
        unsent = null;
        client.send(
            client.newClientRequest(
                broker.idString(), request, now, true, timeoutMillis, this::end),
            now);
      } else if (client.connectionFailed(broker) || now > startedAt + timeoutMillis) {
        NetworkClientUtils.maybeThrowAuthFailure(client, broker);
        hasEnded = true;
      }
    }

    private void end(ClientResponse ending) {
      response = ending;
      hasEnded = true;
    }
  }
}
