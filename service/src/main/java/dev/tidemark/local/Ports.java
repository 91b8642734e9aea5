package dev.tidemark.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Finds ports for servers whose address must be known before they start. */
public final class Ports {
  private static final Set<Integer> HANDED_OUT = ConcurrentHashMap.newKeySet();

  private Ports() {}

  /**
   * A free port on loopback. It lies below the range that the kernel hands out, so that no outgoing
   * connection takes it while its server starts or restarts.
   */
  public static int free() {
    for (int attempt = 0; attempt < 1000; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(16_000, 32_000);
      if (HANDED_OUT.add(port)) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
          return port;
        } catch (BindException taken) {
          // Another process has it.
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    throw new IllegalStateException("found no free port on loopback");
  }

  /** {@code 127.0.0.1:} and a free port. */
  public static String freeAddress() {
    return "127.0.0.1:" + free();
  }
}
