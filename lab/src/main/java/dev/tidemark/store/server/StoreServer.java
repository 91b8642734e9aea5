package dev.tidemark.store.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.store.log.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** A running store. */
public final class StoreServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 4_096;

  private final FileChannel folderLock;
  private final ServerSocket listener;
  private final ClientConnection.Context context;
  private final Worker acceptor;
  private final CompletableFuture<Throwable> failure;

  private StoreServer(
      FileChannel folderLock,
      ServerSocket listener,
      Role role,
      String secret,
      Predicate<Socket> trusted,
      CompletableFuture<Throwable> failure) {
    this.folderLock = folderLock;
    this.listener = listener;
    this.failure = failure;
    context =
        new ClientConnection.Context(
            role, secret, trusted, new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    acceptor = new Worker("store-listener", failure::complete, this::accept);
  }

  /**
   * Recovers the data folder, or makes it, and only then listens. Without a secret, it serves the
   * connections that are {@code trusted}.
   */
  public static StoreServer start(StoreOptions options, Predicate<Socket> trusted) {
    Deque<AutoCloseable> opened = new ArrayDeque<>();
    try {
      if (Files.notExists(options.directory())) {
        DurableFiles.createDirectory(options.directory());
        Files.setPosixFilePermissions(
            options.directory(), PosixFilePermissions.fromString("rwx------"));
      }
      FileChannel lock = FileChannel.open(options.directory().resolve("lock"), CREATE, WRITE);
      opened.push(lock);
      if (!tryLock(lock)) {
        throw new IOException("another store is using " + options.directory());
      }
      CompletableFuture<Throwable> failure = new CompletableFuture<>();
      Role role =
          options.primary() == null
              ? new Primary(options, failure::complete)
              : new Replica(options.directory(), options.primary(), failure::complete);
      opened.push(role);
      ServerSocket listener = new ServerSocket();
      opened.push(listener);
      listener.setReuseAddress(true);
      listener.bind(options.listen(), MAX_CONNECTIONS);
      return new StoreServer(lock, listener, role, options.secret(), trusted, failure);
    } catch (IOException e) {
      closeAll(opened, e);
      throw new UncheckedIOException(
          "the store cannot start in %s on port %d: %s"
              .formatted(options.directory(), options.listen().getPort(), e),
          e);
    } catch (RuntimeException e) {
      closeAll(opened, e);
      throw e;
    }
  }

  public int port() {
    return listener.getLocalPort();
  }

  /** As {@code host:port}. */
  public String address() {
    InetAddress host = listener.getInetAddress();
    String text = host.getHostAddress();
    return (host instanceof Inet6Address ? "[" + text + "]" : text) + ":" + port();
  }

  /** Without the secret. */
  public String url() {
    return "store://" + address();
  }

  /** Waits until the store cannot go on, as when its disk is full. The process should then exit. */
  public Throwable awaitFailure() {
    return failure.join();
  }

  /** After a failure, commits may never finish, so nothing is waited for or freed. */
  @Override
  public void close() {
    if (listener.isClosed()) {
      return;
    }
    try (folderLock) {
      acceptor.stop();
      listener.close();
      acceptor.close();
      context.conversations().forEach(ClientConnection::disconnect);
      if (!failure.isDone()) {
        context.conversations().forEach(ClientConnection::awaitEnd);
        context.role().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void accept() throws IOException {
    Socket socket = listener.accept();
    if (context.conversations().size() < MAX_CONNECTIONS) {
      new ClientConnection(socket, context).start();
    } else {
      socket.close();
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  private static void closeAll(Deque<AutoCloseable> opened, Exception cause) {
    for (AutoCloseable each : opened) {
      try {
        each.close();
      } catch (Exception e) {
        cause.addSuppressed(e);
      }
    }
  }
}
