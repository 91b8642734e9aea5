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
    assertThat(timeAnAnswerOfAMebibyte(Bandwidth.UNLIMITED)).isGreaterThanOrEqualTo(ROUND_TRIP);
  }

  @Test
  void anAnswerArrivesNoSoonerThanItsLinkCanCarryIt() throws IOException {
    assertThat(timeAnAnswerOfAMebibyte(new Bandwidth(2 << 20)))
        .isGreaterThan(Duration.ofMillis(500));
  }

  private static Duration timeAnAnswerOfAMebibyte(Bandwidth back) throws IOException {
    byte[] answer = new byte[1 << 20];
    new Random(1).nextBytes(answer);
    int port = Ports.free();
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK);
        DelayProxy _ =
            new DelayProxy(
                port,
                new InetSocketAddress(LOOPBACK, server.getLocalPort()),
                _ -> new DelayProxy.Link(ROUND_TRIP, Bandwidth.UNLIMITED, back));
        Socket client = new Socket(LOOPBACK, port)) {
      long startNanos = System.nanoTime();
      client.getOutputStream().write(7);
      try (Socket served = server.accept()) {
        assertThat(served.getInputStream().read()).isEqualTo(7);
        served.getOutputStream().write(answer);
      }
      assertThat(client.getInputStream().readAllBytes()).isEqualTo(answer);
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  @Test
  void theFirstBrokerIsFartherBothWhenItIsCalledAndWhenItCalls() {
    var links = new Network(Duration.ofMillis(10), Duration.ofMillis(40), 0).newLinks();
    assertThat(links.apply(0, "producer".getBytes(UTF_8)).roundTrip()).hasMillis(50);
    assertThat(links.apply(1, "broker-0-fetcher-0".getBytes(UTF_8)).roundTrip()).hasMillis(50);
    assertThat(links.apply(1, "broker-2-fetcher-0".getBytes(UTF_8)).roundTrip()).hasMillis(10);
  }

  @Test
  void whatTheFirstBrokerIsSentAndWhatItFetchesShareItsLink() {
    var links = new Network(Duration.ZERO, Duration.ZERO, 1000).newLinks();
    Bandwidth sent = links.apply(0, "producer".getBytes(UTF_8)).there();
    Bandwidth fetched = links.apply(1, "broker-0-fetcher-0".getBytes(UTF_8)).back();
    long passedNanos = sent.take(1000, 0);
    assertThat(fetched.take(500, 0) - passedNanos).isEqualTo(500_000_000);
    assertThat(links.apply(1, "producer".getBytes(UTF_8)).there().isLimited()).isFalse();
  }
}
