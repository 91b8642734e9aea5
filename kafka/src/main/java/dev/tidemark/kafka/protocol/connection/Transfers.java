package dev.tidemark.kafka.protocol.connection;

import java.io.IOException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.TransferableChannel;

/**
 * Makes a request's time limit count from the last byte that moved. Kafka's client counts from the
 * request's start, so a record that needs longer than the limit to cross the link would be given up
 * and begun again for ever. A silent broker is still given up as soon as before.
 *
 * <p>The client has one way to extend a limit, which it uses for a quota's delay. That is used
 * here.
 */
final class Transfers {
  private final Selector selector;
  private final Object inFlight;
  private final Method extend;
  private final Map<String, Transfer> transfers = new HashMap<>();

  /** The traffic on one connection since its latest request began. */
  private static final class Transfer {
    long movedMillis = MonotonicTime.CLOCK.milliseconds();
    boolean wrote;
    int receivedBytes;
  }

  Transfers(NetworkClient client, Selector selector) {
    this.selector = selector;
    inFlight = ClientFields.get(client, "inFlightRequests");
    try {
      extend =
          inFlight.getClass().getDeclaredMethod("incrementThrottleTime", String.class, long.class);
    } catch (NoSuchMethodException e) {
      throw ClientFields.hidden("time limits", e);
    }
    extend.setAccessible(true);
  }

  /** Returns the request to send in its place. */
  NetworkSend begin(NetworkSend request) {
    Transfer transfer = new Transfer();
    transfers.put(request.destinationId(), transfer);
    return new NetworkSend(request.destinationId(), request.send()) {
      @Override
      public long writeTo(TransferableChannel channel) throws IOException {
        long bytes = super.writeTo(channel);
        transfer.wrote |= bytes > 0;
        return bytes;
      }
    };
  }

  /** Call it after each poll. */
  void allowForProgress() {
    transfers.forEach(this::allowForProgress);
  }

  private void allowForProgress(String broker, Transfer transfer) {
    KafkaChannel channel = selector.channel(broker);
    NetworkReceive answer = channel == null ? null : channel.currentReceive();
    int receivedBytes = answer == null ? 0 : answer.bytesRead();
    if (transfer.wrote || receivedBytes != transfer.receivedBytes) {
      long nowMillis = MonotonicTime.CLOCK.milliseconds();
      try {
        extend.invoke(inFlight, broker, nowMillis - transfer.movedMillis);
      } catch (ReflectiveOperationException e) {
        throw ClientFields.hidden("time limits", e);
      }
      transfer.movedMillis = nowMillis;
      transfer.wrote = false;
      transfer.receivedBytes = receivedBytes;
    }
  }
}
