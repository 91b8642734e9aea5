package dev.tidemark.acceptance.process;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Free loopback ports, below those that an outgoing connection could take while a server is down.
 */
public final class Ports {
  /**
   * The UDP port of the same number keeps tests in other processes off a port until it is bound.
   */
  private static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

  private Ports() {}

  /** The next port is free too, as a broker needs both. */
  public static int free() {
    while (true) {
      int port = 2 * ThreadLocalRandom.current().nextInt(5_000, 10_000);
      if (reserve(port) && reserve(port + 1)) {
        return port;
      }
    }
  }

  private static boolean reserve(int port) {
    try {
      RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
