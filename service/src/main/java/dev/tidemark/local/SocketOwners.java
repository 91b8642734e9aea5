package dev.tidemark.local;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringTokenizer;

/** Tells which user of this machine opened a TCP connection, from Linux's table of sockets. */
final class SocketOwners {
  private static final List<Path> TABLES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));

  /** The kernel hands the table out in pages, and can skip a row if others close in between. */
  private static final int READS = 3;

  /** What comes before an IPv4 address in a socket of the IPv6 family, as Java opens them. */
  private static final String IPV4_PREFIX = hex(HexFormat.of().parseHex("0".repeat(20) + "FFFF"));

  private Map<String, String> owners = Map.of();
  private long readNanos = System.nanoTime();

  /** This process's user id. Empty on a system that does not say whose a connection is. */
  static Optional<String> self() {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    SocketOwners owners = new SocketOwners();
    try (ServerSocket server = new ServerSocket(0, 1, loopback);
        Socket client = new Socket(loopback, server.getLocalPort())) {
      return owners.of(
          new InetSocketAddress(loopback, client.getLocalPort()),
          new InetSocketAddress(loopback, server.getLocalPort()),
          System.nanoTime());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The user id behind a connection. One read of the table serves all that were made before it.
   *
   * @param openNanos a time at which it was open. An earlier read may show another that had the
   *     same port.
   */
  synchronized Optional<String> of(
      InetSocketAddress client, InetSocketAddress server, long openNanos) {
    String connection = key(client) + " " + key(server);
    String owner = readNanos - openNanos > 0 ? owners.get(connection) : null;
    for (int read = 0; owner == null && read < READS; read++) {
      readNanos = System.nanoTime();
      owners = read();
      owner = owners.get(connection);
    }
    return Optional.ofNullable(owner);
  }

  private static Map<String, String> read() {
    Map<String, String> owners = new HashMap<>();
    for (Path table : TABLES.stream().filter(Files::isReadable).toList()) {
      try (BufferedReader rows = Files.newBufferedReader(table)) {
        rows.lines().skip(1).forEach(row -> add(row, owners));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return owners;
  }

  /** A row is: number, local, remote, state, queues, timer, resends, user id, probes, inode. */
  private static void add(String row, Map<String, String> owners) {
    StringTokenizer words = new StringTokenizer(row);
    String[] fields = new String[10];
    for (int index = 0; index < fields.length; index++) {
      fields[index] = words.nextToken();
    }
    // A socket that its process has closed has no inode, and can show as root's.
    if (!fields[9].equals("0")) {
      owners.put(unmapped(fields[1]) + " " + unmapped(fields[2]), fields[7]);
    }
  }

  private static String unmapped(String address) {
    return address.startsWith(IPV4_PREFIX) ? address.substring(IPV4_PREFIX.length()) : address;
  }

  private static String key(InetSocketAddress address) {
    return hex(address.getAddress().getAddress()) + ":%04X".formatted(address.getPort());
  }

  /** The table has an address as 32-bit words in the processor's byte order. */
  private static String hex(byte[] address) {
    StringBuilder text = new StringBuilder();
    ByteBuffer words = ByteBuffer.wrap(address).order(ByteOrder.nativeOrder());
    while (words.hasRemaining()) {
      text.append("%08X".formatted(words.getInt()));
    }
    return text.toString();
  }
}
