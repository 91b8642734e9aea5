package dev.tidemark.local.access;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Asks Linux which user of this machine opened a TCP connection. The messages are those of {@code
 * sock_diag(7)}:
 *
 * <pre>
 * question: header: 16 | family, protocol, 0: 4 | states: 4 | socket: 48
 * answer:   header: 16 | family, state, timer: 4 | socket: 48 | queues: 12 | user: 4 | inode: 4
 * socket:   own port: 2 | other port: 2 | own address: 16 | other: 16 | interface: 4 | cookie: 8
 * </pre>
 */
public final class SocketOwner {
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM = 2;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_LISTEN = 10;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;

  private static final int QUESTION_BYTES = 72;
  private static final int TYPE_AT = 4;
  private static final int STATE_AT = 17;
  private static final int USER_AT = 80;
  private static final int INODE_AT = 84;

  private static final MethodHandle SOCKET = libc("socket", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle WRITE = libc("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle READ = libc("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle CLOSE = libc("close", JAVA_INT, JAVA_INT);

  private SocketOwner() {}

  /** Accepts the connections of this process's user and root. Empty if the system cannot tell. */
  public static Optional<Predicate<Socket>> ownOrRoot() {
    return self()
        .map(self ->
            accepted ->
                of(
                        (InetSocketAddress) accepted.getRemoteSocketAddress(),
                        (InetSocketAddress) accepted.getLocalSocketAddress())
                    .filter(user -> user.equals(self) || user.equals("0"))
                    .isPresent());
  }

  /** This process's user id. Empty on a system that does not say whose a connection is. */
  static Optional<String> self() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return Optional.empty();
    }
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket server = new ServerSocket(0, 1, loopback);
        Socket client = new Socket(loopback, server.getLocalPort())) {
      return of(
          new InetSocketAddress(loopback, client.getLocalPort()),
          new InetSocketAddress(loopback, server.getLocalPort()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The client's user id, unless it has closed the connection. */
  static Optional<String> of(InetSocketAddress client, InetSocketAddress server) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment memory = arena.allocate(1024);
      ByteBuffer message = memory.asByteBuffer().order(ByteOrder.nativeOrder());
      writeQuestion(message, client, server);
      // In place of a connection that is gone, the kernel gives a listener, or a remnant as root's.
      boolean found =
          exchange(memory) >= INODE_AT + Integer.BYTES
              && message.getShort(TYPE_AT) == SOCK_DIAG_BY_FAMILY
              && message.get(STATE_AT) != TCP_LISTEN
              && message.getInt(INODE_AT) != 0;
      return found
          ? Optional.of(Integer.toUnsignedString(message.getInt(USER_AT)))
          : Optional.empty();
    }
  }

  private static void writeQuestion(
      ByteBuffer out, InetSocketAddress client, InetSocketAddress server) {
    out.putInt(QUESTION_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST).putLong(0);
    out.put((byte) (client.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6));
    out.put((byte) IPPROTO_TCP).putShort((short) 0).putInt(-1);
    out.order(ByteOrder.BIG_ENDIAN);
    out.putShort((short) client.getPort()).putShort((short) server.getPort());
    out.order(ByteOrder.nativeOrder());
    out.put(Arrays.copyOf(client.getAddress().getAddress(), 16));
    out.put(Arrays.copyOf(server.getAddress().getAddress(), 16));
    out.putInt(0).putLong(-1);
  }

  /** Replaces the question by its answer, and returns that one's length, or -1. */
  private static long exchange(MemorySegment message) {
    try {
      int kernel = (int) SOCKET.invokeExact(AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG);
      try {
        return (long) WRITE.invokeExact(kernel, message, (long) QUESTION_BYTES) == QUESTION_BYTES
            ? (long) READ.invokeExact(kernel, message, message.byteSize())
            : -1;
      } finally {
        var _ = (int) CLOSE.invokeExact(kernel);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot ask the kernel about a socket", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle libc(String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }
}
