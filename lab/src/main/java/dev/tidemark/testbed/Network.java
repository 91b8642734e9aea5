package dev.tidemark.testbed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Duration;
import java.util.function.BiFunction;

/**
 * The links between the brokers of a testbed, and between them and their clients. The controllers'
 * traffic does not use them.
 *
 * @param firstBrokerExtra is added to the round trip of everything that the first broker sends or
 *     receives
 * @param firstBrokerBytesPerSecond the most that it sends, and the most that it receives; zero for
 *     no limit
 */
public record Network(
    Duration roundTrip, Duration firstBrokerExtra, long firstBrokerBytesPerSecond) {
  public static final Network LOOPBACK = new Network(Duration.ZERO, Duration.ZERO, 0);

  /** Gives the link of a connection, from the broker that is called and the first request. */
  BiFunction<Integer, byte[], DelayProxy.Link> newLinks() {
    Bandwidth in = new Bandwidth(firstBrokerBytesPerSecond);
    Bandwidth out = new Bandwidth(firstBrokerBytesPerSecond);
    Duration far = roundTrip.plus(firstBrokerExtra);
    return (broker, firstRequest) -> {
      if (broker == 0) {
        return new DelayProxy.Link(far, in, out);
      }
      // A broker that calls another begins its client id with its own id.
      return new String(firstRequest, ISO_8859_1).contains("broker-0-")
          ? new DelayProxy.Link(far, out, in)
          : new DelayProxy.Link(roundTrip, Bandwidth.UNLIMITED, Bandwidth.UNLIMITED);
    };
  }
}
