package dev.tidemark.kafka.protocol.connection;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * Requests of one {@link BrokerClient} that are under way, at most one for each broker. Each ends
 * by itself, so a quick broker can be given its next while a slow one is at work.
 */
final class Calls {
  private static final int DOUBT_MILLIS = 500;

  /** A write that only waited for a lost broker's replicas is answered within this. */
  private static final int GRACE_MILLIS = 250;

  private final NetworkClient client;
  private final MetadataCache metadata;
  private final BrokerMonitor brokerMonitor;
  private final int timeoutMillis;
  private final LongConsumer poll;
  private final Consumer<Node> onStart;
  private final Map<Node, Call> open = new HashMap<>();
  private long doubtedAt = Long.MIN_VALUE;

  /** {@code poll} does the client's work for at most so many milliseconds. */
  Calls(
      NetworkClient client,
      MetadataCache metadata,
      BrokerMonitor brokerMonitor,
      int timeoutMillis,
      LongConsumer poll,
      Consumer<Node> onStart) {
    this.client = client;
    this.metadata = metadata;
    this.brokerMonitor = brokerMonitor;
    this.timeoutMillis = timeoutMillis;
    this.poll = poll;
    this.onStart = onStart;
  }

  /** The request leaves during a wait, once there is a connection. */
  void start(Node broker, AbstractRequest.Builder<?> request) {
    onStart.accept(broker);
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
    private final int metadataVersion = metadata.updateVersion();

    /** A request to a living broker may be waiting for one that it has sent to a dead one. */
    private final List<Node> others = metadata.fetch().nodes();

    private AbstractRequest.@Nullable Builder<?> unsent;
    private @Nullable ClientResponse response;
    private boolean hasEnded;
    private long giveUpAt = Long.MAX_VALUE;

    Call(Node broker, AbstractRequest.Builder<?> request) {
      this.broker = broker;
      unsent = request;
    }

    void advance() {
      long now = now();
      if (unsent != null) {
        send(unsent, now);
      }
      if (hasEnded) {
        return;
      }
      if (now > Math.max(startedAt, doubtedAt) + DOUBT_MILLIS) {
        doubtedAt = now;
        brokerMonitor.watch(now);
        metadata.requestUpdate(false);
      }
      if (metadata.updateVersion() != metadataVersion
          && (metadata.isDropped(broker) || others.stream().anyMatch(metadata::isDropped))) {
        giveUpAt = Math.min(giveUpAt, Math.max(now + GRACE_MILLIS, startedAt + DOUBT_MILLIS));
      }
      if (now > giveUpAt) {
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
