package dev.tidemark.testing;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;

/**
 * Forwards a loopback port to another, and can stall either direction. Like a real partition, it
 * closes nothing and loses nothing: bytes and closes wait, and arrive late once it heals.
 */
public final class TcpProxy implements AutoCloseable {
  /** Which traffic a partition stops. */
  public enum Cut {
    NONE,
    REQUESTS,
    REPLIES,
    BOTH
  }

  /** Sees each piece of one connection's traffic before it is passed on, and may block. */
  public interface Watcher {
    void passing(boolean request, byte[] bytes, int length) throws InterruptedException;
  }

  private final ServerSocket server;
  private final int targetPort;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile Supplier<Watcher> watchers = () -> (_, _, _) -> {};
  private volatile Cut cut = Cut.NONE;

  public TcpProxy(int targetPort) {
    this.targetPort = targetPort;
    try {
      server = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform().daemon().name("proxy-" + port()).start(this::accept);
  }

  public int port() {
    return server.getLocalPort();
  }

  public synchronized void cut(Cut newCut) {
    cut = newCut;
    notifyAll();
  }

  /** Gives each later connection a watcher of its own. */
  public void watch(Supplier<Watcher> newWatchers) {
    watchers = newWatchers;
  }

  private void accept() {
    while (!server.isClosed()) {
      try {
        Socket client = server.accept();
        sockets.add(client);
        Thread.ofPlatform().daemon().start(() -> serve(client));
      } catch (IOException closed) {
        return;
      }
    }
  }

  private void serve(Socket client) {
    try (client) {
      awaitPassage(true);
      try (Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
        client.setTcpNoDelay(true);
        target.setTcpNoDelay(true);
        Watcher watcher = watchers.get();
        CountDownLatch ended = new CountDownLatch(1);
        Thread.ofPlatform().daemon().start(() -> pump(client, target, true, watcher, ended));
        Thread.ofPlatform().daemon().start(() -> pump(target, client, false, watcher, ended));
        ended.await();
      }
    } catch (IOException | InterruptedException refused) {
      // The client sees its connection close, as it would without the proxy.
    } finally {
      sockets.remove(client);
    }
  }

  private void pump(Socket from, Socket to, boolean request, Watcher watcher, CountDownLatch end) {
    byte[] buffer = new byte[64 << 10];
    try {
      try {
        InputStream in = from.getInputStream();
        OutputStream out = to.getOutputStream();
        for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
          watcher.passing(request, buffer, length);
          awaitPassage(request);
          out.write(buffer, 0, length);
        }
      } catch (IOException reset) {
        // A reset is passed on as a close.
      }
      awaitPassage(request);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      end.countDown();
    }
  }

  private synchronized void awaitPassage(boolean request) throws InterruptedException {
    while (cut == Cut.BOTH || cut == (request ? Cut.REQUESTS : Cut.REPLIES)) {
      wait();
    }
  }

  @Override
  public void close() {
    try {
      server.close();
      for (Socket socket : sockets) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cut(Cut.NONE);
  }
}
