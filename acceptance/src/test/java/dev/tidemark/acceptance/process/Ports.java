package dev.tidemark.acceptance.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Free loopback ports, below those that an outgoing connection could take while a server is down.
 */
public final class Ports {
  private Ports() {}

  /** The next port is free too, as a broker needs both. */
  public static int free() {
    while (true) {
      int port = 2 * ThreadLocalRandom.current().nextInt(5_000, 10_000);
      if (isFree(port) && isFree(port + 1)) {
        return port;
      }
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
