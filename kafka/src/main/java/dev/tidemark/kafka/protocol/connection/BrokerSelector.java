package dev.tidemark.kafka.protocol.connection;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;

/**
 * The network of each of a process's Kafka clients, stock ones included. <b>No client has a
 * connection to a broker that Kafka has given up.</b> To the client that broker seems to have hung
 * up and to refuse connections, so it ends what it had sent there and asks another for the new
 * leaders. It thus neither waits for a dead machine, nor believes a broker that is cut off from its
 * peers or has just woken.
 */
final class BrokerSelector implements Selectable {
  /** A loss is noticed only between two waits. */
  private static final long LONGEST_WAIT_MILLIS = 100;

  private final Selector selector;
  private final Transfers transfers;
  private final BrokerViews views;

  private BrokerSelector(NetworkClient client, BrokerViews views) {
    selector = (Selector) ClientFields.get(client, "selector");
    transfers = new Transfers(client, selector);
    this.views = views;
  }

  static void install(NetworkClient client, BrokerViews views) {
    ClientFields.set(client, "selector", new BrokerSelector(client, views));
  }

  @Override
  public void connect(String broker, InetSocketAddress address, int sendBytes, int receiveBytes)
      throws IOException {
    if (isLost(broker)) {
      throw new ConnectException("Kafka has given up broker " + broker);
    }
    selector.connect(broker, address, sendBytes, receiveBytes);
  }

  @Override
  public void send(NetworkSend request) {
    selector.send(transfers.begin(request));
  }

  @Override
  public void poll(long timeoutMillis) throws IOException {
    selector.poll(Math.min(timeoutMillis, LONGEST_WAIT_MILLIS));
    transfers.allowForProgress();
    for (KafkaChannel channel : selector.channels()) {
      if (isLost(channel.id())) {
        selector.close(channel.id());
        selector.disconnected().put(channel.id(), ChannelState.LOCAL_CLOSE);
      }
    }
  }

  private boolean isLost(String broker) {
    return views.lost().contains(Integer.parseInt(broker));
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
