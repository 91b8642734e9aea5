package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.common.BrokerCapacity;
import dev.tidemark.kafka.protocol.connection.Clients;
import java.util.ArrayList;
import java.util.List;

/** Asks the brokers what they have to carry a copy with. */
public final class CapacityCheck {
  /** A follower gets no more than its receive buffer holds in each round trip to a leader. */
  private static final String RECEIVE_BUFFER = "replica.socket.receive.buffer.bytes";

  private static final long AMPLE_BUFFER_BYTES = 1 << 20;
  private static final String FETCHERS = "num.replica.fetchers";

  private CapacityCheck() {}

  /** Advises nothing on a setting that it may not read. */
  public static BrokerCapacity of(Clients clients, Topics topics) {
    List<String> advice = new ArrayList<>();
    SettingsCheck settings = new SettingsCheck(clients, topics);
    if (topics.replicas() > 1) {
      settings
          .brokerConfig()
          .ifPresent(broker -> {
            long bufferBytes =
                SettingsCheck.number(SettingsCheck.value(broker, RECEIVE_BUFFER), -1);
            if (bufferBytes >= 0 && bufferBytes < AMPLE_BUFFER_BYTES) {
              advice.add(RECEIVE_BUFFER + "=-1");
            }
            if (SettingsCheck.value(broker, FETCHERS).equals("1")) {
              advice.add(FETCHERS + "=4");
            }
          });
    }
    return new BrokerCapacity(topics.brokers().size(), topics.replicas(), List.copyOf(advice));
  }
}
