package dev.tidemark.kafka.topics;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;

/** Times the network to the brokers by TCP's handshake, which a busy broker does not delay. */
final class RoundTrip {
  private static final int BROKERS = 3;
  private static final int TRIES = 3;
  private static final int TIMEOUT_MILLIS = 500;

  private RoundTrip() {}

  /** The median of a few brokers' best times. Zero if none can be reached. */
  static Duration to(Collection<Node> brokers) {
    List<Duration> times =
        brokers.stream().limit(BROKERS).flatMap(broker -> best(broker).stream()).sorted().toList();
    return times.isEmpty() ? Duration.ZERO : times.get(times.size() / 2);
  }

  private static Optional<Duration> best(Node broker) {
    InetSocketAddress address = new InetSocketAddress(broker.host(), broker.port());
    return IntStream.range(0, TRIES)
        .mapToObj(_ -> handshake(address))
        .flatMap(Optional::stream)
        .min(Comparator.naturalOrder());
  }

  private static Optional<Duration> handshake(InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      long startNanos = System.nanoTime();
      socket.connect(address, TIMEOUT_MILLIS);
      return Optional.of(Duration.ofNanos(System.nanoTime() - startNanos));
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }
}
