package dev.tidemark.kafka.protocol.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Addresses;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLServerSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each mistake in reaching Kafka gets a message of its own. */
class FirstContactIT {
  private static final List<String> FREE =
      Broker.freeAddresses(5).stream().map(Addresses::format).toList();
  private static final String PLAIN = FREE.get(0);
  private static final String WANTS_LOGIN = FREE.get(1);
  private static final String ADVERTISES_CLOSED_PORT = FREE.get(2);
  private static final String CLOSED_PORT = FREE.get(3);
  private static final String CONTROLLER = FREE.get(4);

  private static Broker broker;

  @BeforeAll
  static void start(@TempDir Path directory) {
    String listeners = "CLIENT://%s,LOGIN://%s,ASTRAY://%s";
    broker =
        Brokers.start(
            directory,
            PLAIN,
            Map.of(
                "listeners",
                listeners.formatted(PLAIN, WANTS_LOGIN, ADVERTISES_CLOSED_PORT)
                    + ",CONTROLLER://"
                    + CONTROLLER,
                "advertised.listeners",
                listeners.formatted(PLAIN, WANTS_LOGIN, CLOSED_PORT),
                "controller.quorum.voters",
                "0@" + CONTROLLER,
                "listener.security.protocol.map",
                "CLIENT:PLAINTEXT,LOGIN:SASL_PLAINTEXT,ASTRAY:PLAINTEXT,CONTROLLER:PLAINTEXT",
                "sasl.enabled.mechanisms",
                "PLAIN",
                "listener.name.login.plain.sasl.jaas.config",
                "org.apache.kafka.common.security.plain.PlainLoginModule required user_node='p';"));
  }

  @AfterAll
  static void stop() {
    broker.close();
  }

  @Test
  void aPortThatWantsTlsIsNamed() throws IOException {
    try (ServerSocket tls =
        SSLServerSocketFactory.getDefault()
            .createServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> {
        try (Socket client = tls.accept()) {
          client.getInputStream().read();
        } catch (IOException notTls) {
          // The socket has sent its alert.
        }
      });

      assertNamed("127.0.0.1:" + tls.getLocalPort(), "PLAINTEXT", "wants TLS");
    }
  }

  @Test
  void aPortThatDoesNotUseTlsIsNamed() {
    assertNamed(PLAIN, "SSL", "does not use TLS");
  }

  @Test
  void aServerOfAnotherProtocolIsNamed() throws IOException {
    try (ServerSocket other = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> {
        try (Socket client = other.accept()) {
          client.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
          client.getInputStream().readAllBytes();
        } catch (IOException gone) {
          // The client has seen enough.
        }
      });

      assertNamed("127.0.0.1:" + other.getLocalPort(), "PLAINTEXT", "is not a Kafka broker");
    }
  }

  @Test
  void aClosedPortIsNamed() {
    assertNamed(CLOSED_PORT, "PLAINTEXT", "refuses connections");
  }

  @Test
  void aMissingLoginIsNamed() {
    assertNamed(WANTS_LOGIN, "PLAINTEXT", "set security.protocol to SASL_PLAINTEXT");
  }

  @Test
  void anAdvertisedAddressThatCannotBeReachedIsNamed() {
    assertNamed(
        ADVERTISES_CLOSED_PORT,
        "PLAINTEXT",
        "advertised.listeners cannot be used from here: " + CLOSED_PORT);
  }

  private static void assertNamed(String bootstrap, String protocol, String mistake) {
    Map<String, String> properties =
        Map.of(
            "security.protocol", protocol,
            "request.timeout.ms", "3000",
            "default.api.timeout.ms", "3000");
    try (Pipeline pipeline =
        Pipeline.open(new KafkaOptions("p", bootstrap, properties, 1, false))) {
      assertThatThrownBy(pipeline::exists)
          .isInstanceOf(PipelineException.class)
          .hasMessageContaining(mistake);
    }
  }
}
