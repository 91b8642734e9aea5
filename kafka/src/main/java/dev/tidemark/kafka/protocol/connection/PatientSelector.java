package dev.tidemark.kafka.protocol.connection;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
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
final class PatientSelector implements Selectable {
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

  private PatientSelector(NetworkClient client) {
    selector = (Selector) ClientFields.get(client, "selector");
    inFlight = ClientFields.get(client, "inFlightRequests");
    try {
      extend =
          inFlight.getClass().getDeclaredMethod("incrementThrottleTime", String.class, long.class);
    } catch (NoSuchMethodException e) {
      throw ClientFields.hidden("time limits", e);
    }
    extend.setAccessible(true);
  }

  static void install(NetworkClient client) {
    ClientFields.set(client, "selector", new PatientSelector(client));
  }

  @Override
  public void send(NetworkSend request) {
    Transfer transfer = new Transfer();
    transfers.put(request.destinationId(), transfer);
    selector.send(
        new NetworkSend(request.destinationId(), request.send()) {
          @Override
          public long writeTo(TransferableChannel channel) throws IOException {
            long bytes = super.writeTo(channel);
            transfer.wrote |= bytes > 0;
            return bytes;
          }
        });
  }

  @Override
  public void poll(long timeoutMillis) throws IOException {
    selector.poll(timeoutMillis);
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

  @Override
  public void connect(String broker, InetSocketAddress address, int sendBytes, int receiveBytes)
      throws IOException {
    selector.connect(broker, address, sendBytes, receiveBytes);
  }

  @Override
  public void wakeup() {
    selector.wakeup();
  }

  @Override
  public void close() {
    selector.close();
  }

  @Override
  public void close(String broker) {
    selector.close(broker);
  }

  @Override
  public List<NetworkSend> completedSends() {
    return selector.completedSends();
  }

  @Override
  public Collection<NetworkReceive> completedReceives() {
    return selector.completedReceives();
  }

  @Override
  public Map<String, ChannelState> disconnected() {
    return selector.disconnected();
  }

  @Override
  public List<String> connected() {
    return selector.connected();
  }

  @Override
  public void mute(String broker) {
    selector.mute(broker);
  }

  @Override
  public void unmute(String broker) {
    selector.unmute(broker);
  }

  @Override
  public void muteAll() {
    selector.muteAll();
  }

  @Override
  public void unmuteAll() {
    selector.unmuteAll();
  }

  @Override
  public boolean isChannelReady(String broker) {
    return selector.isChannelReady(broker);
  }
}
