package dev.tidemark.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DelayProxyTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Duration ROUND_TRIP = Duration.ofMillis(200);

  @Test
  void anAnswerArrivesWholeAndNoSoonerThanARoundTripLater() throws IOException {
    byte[] answer = new byte[1 << 20];
    new Random(1).nextBytes(answer);
    int port = Ports.free();
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK);
        DelayProxy _ =
            new DelayProxy(
                port, new InetSocketAddress(LOOPBACK, server.getLocalPort()), _ -> ROUND_TRIP);
        Socket client = new Socket(LOOPBACK, port)) {
      long startNanos = System.nanoTime();
      client.getOutputStream().write(7);
      try (Socket served = server.accept()) {
        assertThat(served.getInputStream().read()).isEqualTo(7);
        served.getOutputStream().write(answer);
      }
      assertThat(client.getInputStream().readAllBytes()).isEqualTo(answer);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(ROUND_TRIP);
    }
  }

  @Test
  void theFirstBrokerIsFartherBothWhenItIsCalledAndWhenItCalls() {
    Network network = new Network(Duration.ofMillis(10), Duration.ofMillis(40));
    assertThat(network.roundTripTo(0, "producer".getBytes(UTF_8))).hasMillis(50);
    assertThat(network.roundTripTo(1, "broker-0-fetcher-0".getBytes(UTF_8))).hasMillis(50);
    assertThat(network.roundTripTo(1, "broker-2-fetcher-0".getBytes(UTF_8))).hasMillis(10);
  }
}
