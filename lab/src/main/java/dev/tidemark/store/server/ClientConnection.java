package dev.tidemark.store.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.store.protocol.Fields;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Wire;
import dev.tidemark.store.rows.PinnedView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.security.MessageDigest;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection, from its login to its end. Whatever it sends can end only itself. */
final class ClientConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int LOGIN_MILLIS = 10_000;

  /** What a server's connections have in common. */
  record Context(
      Role role,
      String secret,
      Predicate<Socket> trusted,
      ConcurrentMap<String, PinnedView> snapshots,
      Set<ClientConnection> conversations) {}

  private final Socket socket;
  private final Context context;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("store-client").unstarted(this::run);
  private volatile @Nullable String owner;

  ClientConnection(Socket socket, Context context) {
    this.socket = socket;
    this.context = context;
  }

  void start() {
    context.conversations().add(this);
    thread.start();
  }

  void disconnect() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("A socket did not close cleanly", e);
    }
  }

  void awaitEnd() {
    Worker.join(thread);
  }

  private void run() {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      Wire wire = new Wire(socket.getInputStream(), socket.getOutputStream());
      try (ReplyQueue answers = new ReplyQueue(wire, this::disconnect)) {
        converse(wire, answers);
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("A connection ended", e);
    } finally {
      context.conversations().remove(this);
    }
  }

  private void converse(Wire wire, ReplyQueue answers) throws IOException, InterruptedException {
    try {
      logIn(wire, answers);
      serve(wire, answers);
    } catch (StoreException e) {
      answers.failure(e);
    } catch (RuntimeException e) {
      // Only the class is named, as a parser's message may quote what it was given.
      String cause =
          e instanceof DamagedDataException || e instanceof UncheckedIOException
              ? e.getMessage()
              : e.getClass().getName();
      LOG.warn("Ending a connection whose request failed: {}", cause);
      answers.failure(new StoreException("the store could not serve a request: " + cause, e));
    }
  }

  private void logIn(Wire wire, ReplyQueue answers) throws IOException {
    String challenge = UUID.randomUUID().toString();
    socket.setSoTimeout(LOGIN_MILLIS);
    answers.json(new Reply.Greeting(challenge));
    Request request = Fields.json(wire.read(Wire.MAX_LOGIN_BYTES).body(), Request.class);
    if (!(request instanceof Request.Login login) || !admits(challenge, login.proof())) {
      throw new StoreException(
          StoreException.Reason.DENIED,
          "the store refused the secret; give it as in store://:SECRET@host:port");
    }
    if (context.secret().isEmpty() && !context.trusted().test(socket)) {
      throw new StoreException(
          StoreException.Reason.DENIED,
          "the store serves only its own user and root; to let others in, start it with TIDEMARK_STORE_SECRET");
    }
    owner = login.owner();
    socket.setSoTimeout(0);
    answers.json(new Reply.Welcome(context.role().identity()));
  }

  private boolean admits(String challenge, String proof) {
    byte[] expected = Wire.proof(context.secret(), challenge).getBytes(UTF_8);
    return context.secret().isEmpty() || MessageDigest.isEqual(expected, proof.getBytes(UTF_8));
  }

  private void serve(Wire wire, ReplyQueue answers) throws IOException, InterruptedException {
    try (SnapshotSession snapshot =
            new SnapshotSession(context.role(), answers, context.snapshots());
        PrimarySession session =
            context.role() instanceof Primary primary
                ? new PrimarySession(primary, answers, this::disconnect)
                : null) {
      while (!socket.isClosed()) {
        Wire.Frame frame = wire.read(Wire.MAX_FRAME_BYTES);
        try {
          switch (frame.kind()) {
            case COMMIT -> onPrimary(session).commit(frame.body());
            case SUBMIT -> onPrimary(session).submit(frame.body());
            case BEGIN -> onPrimary(session).begin(frame.body());
            case JSON ->
                handle(Fields.json(frame.body(), Request.class), answers, snapshot, session);
            case FAILURE, DATA -> throw new DamagedDataException("a frame is not a request");
          }
        } catch (StoreException e) {
          answers.failure(e);
        }
      }
    }
  }

  private void handle(
      Request request,
      ReplyQueue answers,
      SnapshotSession snapshot,
      @Nullable PrimarySession session)
      throws InterruptedException {
    answers.drain();
    switch (request) {
      case Request.ForPrimary forPrimary -> onPrimary(session).handle(forPrimary);
      case Request.ForSnapshot forSnapshot -> snapshot.handle(forSnapshot);
      case Request.Login _ -> throw StoreException.invalid("this connection has logged in");
      case Request.Disconnect(String name) -> {
        for (ClientConnection other : context.conversations()) {
          if (!other.equals(this) && name.equals(other.owner)) {
            other.disconnect();
          }
        }
        answers.json(new Reply.Done(true));
      }
    }
  }

  private static PrimarySession onPrimary(@Nullable PrimarySession session) {
    if (session == null) {
      throw StoreException.invalid("this store is a read replica; connect to its primary");
    }
    return session;
  }
}
