package dev.tidemark.testbed;

import dev.tidemark.bytes.Slice;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Forwards a loopback port to another, as a long link would: each byte arrives half a round trip
 * late. It takes bytes as fast as they come, so a small socket buffer does not limit the link as it
 * would on a real network.
 */
final class DelayProxy implements AutoCloseable {
  /** The most that one direction of a connection has on its way, as with Linux's own buffers. */
  private static final int WINDOW_BYTES = 6 << 20;

  private static final int READ_BYTES = 256 << 10;

  /** So much of one connection passes a narrow link before the next has its turn. */
  private static final int TURN_BYTES = 16 << 10;

  /** What a connection passes through, to the server and back. */
  record Link(Duration roundTrip, Bandwidth there, Bandwidth back) {}

  /** No bytes stand for the end of the stream. */
  private record Packet(Slice bytes, long dueNanos) {}

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  private final ServerSocket server;
  private final InetSocketAddress target;
  private final Function<byte[], Link> links;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  /** {@code links} is given the first bytes that a client sends on a connection. */
  DelayProxy(int port, InetSocketAddress target, Function<byte[], Link> links) {
    this.target = target;
    this.links = links;
    try {
      server = new ServerSocket(port, 1024, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on port " + port + ": " + e, e);
    }
    start(() -> {
      while (true) {
        Socket client = server.accept();
        start(() -> serve(client));
      }
    });
  }

  @Override
  public void close() {
    try (server) {
      for (Socket socket : sockets) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serve(Socket client) throws IOException, InterruptedException {
    Socket peer = new Socket();
    sockets.add(client);
    sockets.add(peer);
    try (client;
        peer) {
      peer.connect(new InetSocketAddress(target.getHostString(), target.getPort()));
      client.setTcpNoDelay(true);
      peer.setTcpNoDelay(true);
      byte[] first = read(client.getInputStream(), new byte[READ_BYTES]);
      Link link = links.apply(first);
      long delayNanos = link.roundTrip().toNanos() / 2;
      start(() ->
          forward(peer, client, read(peer.getInputStream(), new byte[1]), delayNanos, link.back()));
      forward(client, peer, first, delayNanos, link.there());
    } finally {
      sockets.remove(client);
      sockets.remove(peer);
    }
  }

  /** Returns once the stream has ended, and closes both sockets. */
  private static void forward(
      Socket from, Socket to, byte[] first, long delayNanos, Bandwidth bandwidth)
      throws IOException, InterruptedException {
    BlockingQueue<Packet> packets = new LinkedBlockingQueue<>();
    Semaphore window = new Semaphore(WINDOW_BYTES);
    Thread receiver =
        start(() -> {
          byte[] buffer = new byte[READ_BYTES];
          try {
            for (byte[] bytes = first;
                bytes.length > 0;
                bytes = read(from.getInputStream(), buffer)) {
              window.acquire(bytes.length);
              packets.add(new Packet(Slice.of(bytes), System.nanoTime() + delayNanos));
            }
          } finally {
            packets.add(new Packet(Slice.of(new byte[0]), 0));
          }
        });
    try (from;
        to) {
      for (Packet next = packets.take(); next.bytes().length() > 0; next = packets.take()) {
        sleepUntil(next.dueNanos());
        for (int left = next.bytes().length();
            bandwidth.isLimited() && left > 0;
            left -= TURN_BYTES) {
          sleepUntil(bandwidth.take(Math.min(left, TURN_BYTES), System.nanoTime()));
        }
        to.getOutputStream().write(next.bytes().array());
        window.release(next.bytes().length());
      }
    } finally {
      receiver.interrupt();
    }
  }

  private static void sleepUntil(long nanos) {
    while (nanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }

  private static byte[] read(InputStream in, byte[] buffer) throws IOException {
    return Arrays.copyOf(buffer, Math.max(0, in.read(buffer)));
  }

  private static Thread start(Work work) {
    return Thread.ofPlatform()
        .daemon()
        .name("delay-proxy")
        .start(() -> {
          try {
            work.run();
          } catch (IOException | InterruptedException closed) {
            // One of the two ends has gone, and the other learns it from its own socket.
          }
        });
  }
}
