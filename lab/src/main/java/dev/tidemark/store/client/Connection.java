package dev.tidemark.store.client;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.Fields;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Wire;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A logged-in socket to one server. A failure of the socket or of a frame closes it for good. */
public final class Connection implements AutoCloseable {
  private static final int CONNECT_MILLIS = 5_000;
  private static final int SILENCE_MILLIS = 120_000;

  private final StoreUrl url;
  private final Socket socket = new Socket();
  private final Wire wire;
  private final String identity;

  public Connection(StoreUrl url, String owner) {
    this(url, owner, false);
  }

  /** If {@code watched}, a server that is silent for some seconds must show that it still runs. */
  Connection(StoreUrl url, String owner, boolean watched) {
    this.url = url;
    try {
      socket.connect(StoreUrl.socketAddress(url.address()), CONNECT_MILLIS);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(CONNECT_MILLIS);
      WatchedInput input = new WatchedInput(socket);
      wire = new Wire(input, socket.getOutputStream());
      Slice greeting = wire.read(Wire.MAX_LOGIN_BYTES).body();
      String challenge = Fields.json(greeting, Reply.Greeting.class).challenge();
      Request login = new Request.Login(owner, Wire.proof(url.secret(), challenge));
      identity = call(login, Reply.Welcome.class).identity();
      if (watched) {
        input.allowSilences(SILENCE_MILLIS / CONNECT_MILLIS);
      } else {
        socket.setSoTimeout(SILENCE_MILLIS);
      }
    } catch (IOException | DamagedDataException e) {
      throw failed(e);
    } catch (StoreException e) {
      close();
      throw e;
    }
  }

  public String identity() {
    return identity;
  }

  public <T> T call(Request request, Class<T> replyType) {
    send(request);
    return Fields.json(receive().body(), replyType);
  }

  /** Asks for log bytes. */
  public Slice fetch(Request request) {
    send(request);
    return receive().body();
  }

  /**
   * Gives the log piece by piece, from {@code from} up to {@code end}. The next piece travels while
   * the caller applies the last, so no other call may come between them.
   */
  public Supplier<Slice> replicate(long from, long end) {
    return new Supplier<>() {
      private long pos = from;

      @Override
      public Slice get() {
        if (pos == from) {
          send(new Request.Replicate(pos));
        }
        Slice piece = receive().body();
        pos += piece.length();
        if (pos > from && pos < end) {
          send(new Request.Replicate(pos));
        }
        return piece;
      }
    };
  }

  /** Gives each frame of a run to the consumer, and returns the JSON that ends the run. */
  public Slice stream(Request request, Consumer<Slice> frames) {
    send(request);
    Wire.Frame frame = receive();
    for (; frame.kind() == Wire.Kind.DATA; frame = receive()) {
      try {
        frames.accept(frame.body());
      } catch (RuntimeException | Error e) {
        // The rest of the run would be taken for the answer to the next request.
        close();
        throw e;
      }
    }
    return frame.body();
  }

  void send(Wire.Kind kind, Slice body) {
    try {
      wire.write(kind, body);
      wire.flush();
    } catch (IOException e) {
      throw failed(e);
    }
  }

  private void send(Request request) {
    send(Wire.Kind.JSON, Fields.sealed(request));
  }

  Wire.Frame receive() {
    try {
      Wire.Frame frame = wire.read(Wire.MAX_FRAME_BYTES);
      if (frame.kind() == Wire.Kind.FAILURE) {
        Reply.Failure failure = Fields.json(frame.body(), Reply.Failure.class);
        throw new StoreException(failure.reason(), failure.message());
      }
      return frame;
    } catch (IOException | DamagedDataException e) {
      throw failed(e);
    }
  }

  boolean isClosed() {
    return socket.isClosed();
  }

  /** May be called from another thread, to abort a call. */
  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StoreException failed(Exception cause) {
    close();
    String detail = cause instanceof EOFException ? "it closed the connection" : cause.getMessage();
    return new StoreException("cannot reach the store at " + url.address() + ": " + detail, cause);
  }
}
