package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.common.KafkaOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClientsTest {
  @Test
  void anAdminHangsUpOnAPausedBrokerInTimeToAskAnother() throws IOException {
    try (var paused = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        var clients =
            new Clients(
                new KafkaOptions("p", "127.0.0.1:" + paused.getLocalPort(), Map.of(), 1, false))) {
      var answer = clients.admin().describeCluster().nodes();

      try (Socket first = paused.accept()) {
        first.setSoTimeout(clients.settings().requestMillis() * 4 / 5);
        assertThat(first.getInputStream().readAllBytes()).isNotEmpty();
      }
      assertThat(answer).isNotDone();
    }
  }
}
