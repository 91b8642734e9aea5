package dev.tidemark.testbed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Duration;

/**
 * The delays between the brokers of a testbed, and between them and their clients.
 *
 * @param firstBrokerExtra is added to the round trip of everything that the first broker sends or
 *     receives, but for the controllers' traffic
 */
public record Network(Duration roundTrip, Duration firstBrokerExtra) {
  public static final Network LOOPBACK = new Network(Duration.ZERO, Duration.ZERO);

  /** A broker that calls another begins its client id, in the first request, with its own id. */
  Duration roundTripTo(int broker, byte[] firstRequest) {
    boolean far = broker == 0 || new String(firstRequest, ISO_8859_1).contains("broker-0-");
    return far ? roundTrip.plus(firstBrokerExtra) : roundTrip;
  }
}
