package dev.tidemark.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Finds ports for servers whose address must be known before they start. */
public final class Ports {
  /**
   * A port is unbound while its server starts or is down. Holding the UDP port of the same number
   * keeps every other caller off it meanwhile, in any process, and is not in the server's way.
   */
  private static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

  private Ports() {}

  /**
   * A free port on loopback, reserved until this process ends. It lies below the range that the
   * kernel hands out, so that no outgoing connection takes it either.
   */
  public static int free() {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    for (int attempt = 0; attempt < 1000; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(16_000, 32_000);
      try {
        // First, so that the trial below never holds a port whose owner is about to bind it.
        RESERVATIONS.add(new DatagramSocket(port, loopback));
        new ServerSocket(port, 1, loopback).close();
        return port;
      } catch (BindException taken) {
        // Try another.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new IllegalStateException("found no free port on loopback");
  }

  /** {@code 127.0.0.1:} and a free port. */
  public static String freeAddress() {
    return "127.0.0.1:" + free();
  }
}
