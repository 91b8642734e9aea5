package dev.tidemark.source.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.source.SourceException;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.TransactionState;

/**
 * PostgreSQL's protocol on the socket of an idle JDBC connection, for the two bulk paths: COPY and
 * replication. The driver's own copy API allocates each message whole, however large, cannot wait
 * with a time limit, and cannot send while it waits. This reads messages field by field through one
 * fixed buffer.
 *
 * <pre>
 * message = type: 1 byte | length, itself included: 4 bytes | body
 * </pre>
 */
public final class Wire {
  public static final int BUFFER_BYTES = 256 << 10;

  /** Half as much would hold only one packet of loopback, on which TCP stalls. */
  private static final int NARROW_WINDOW_BYTES = 128 << 10;

  /** At this round trip the narrow window still carries 250 MB/s. */
  private static final long NEAR_NANOS = 500_000;

  private static final int ROUND_TRIP_TRIES = 8;

  private static final int NAME_LIMIT_BYTES = 1024;
  private static final long CANCEL_NANOS = 2_000_000_000;

  /** A server that has only just finished its work needs a moment to be heard. */
  private static final int LAST_WAIT_MILLIS = 500;

  private final QueryExecutorBase driver;
  private final Socket socket;
  private final SocketFactory sockets;
  private final Database database;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private final ByteBuffer numbers = ByteBuffer.wrap(buffer);
  private @Nullable Backend awaited;
  private int position;
  private int limit;
  private int bodyBytesLeft;

  Wire(Connection connection, Database database) {
    this.database = database;
    try {
      Field stream = QueryExecutorBase.class.getDeclaredField("pgStream");
      stream.setAccessible(true);
      driver = (QueryExecutorBase) connection.unwrap(BaseConnection.class).getQueryExecutor();
      var opened = (PGStream) stream.get(driver);
      socket = opened.getSocket();
      sockets = opened.getSocketFactory();
    } catch (SQLException e) {
      throw database.failure(e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of the PostgreSQL driver hides its socket", e);
    }
  }

  /**
   * Says how long to leave the socket alone after a small read, if it is from {@link
   * BatchingSockets}.
   */
  public void pauseBy(LongSupplier micros) {
    if (sockets instanceof BatchingSockets own) {
      own.pauseBy(micros);
    }
  }

  /**
   * Lets an answer be silent for as long as this process is at work. A read finds no row in dead or
   * empty pages, and would meet the same ones at every attempt.
   */
  public void waitWhile(Backend backend) {
    awaited = backend;
  }

  /**
   * Fixes TCP's window at a small size, if the server is near enough for that to cost nothing. In a
   * pause, the server's messages then soon wait in its own buffer, where they are joined.
   */
  public void narrowIfNear() {
    for (int tries = 0; tries < ROUND_TRIP_TRIES; tries++) {
      long startNanos = System.nanoTime();
      execute("");
      if (System.nanoTime() - startNanos < NEAR_NANOS) {
        try {
          socket.setReceiveBufferSize(NARROW_WINDOW_BYTES);
          return;
        } catch (IOException e) {
          throw database.failure(e);
        }
      }
    }
  }

  public void sendQuery(String sql) {
    send('Q', (sql + '\0').getBytes(UTF_8));
  }

  /** Runs a statement that the driver would object to. */
  public void execute(String sql) {
    sendQuery(sql);
    awaitReady();
  }

  /** Passes over the rest of a statement's answer. */
  public void awaitReady() {
    for (int type = next(); type != 'Z'; type = next()) {
      if (type == 'E') {
        throw readError();
      }
    }
    readStatus();
  }

  /** May be called from any thread. */
  public synchronized void send(char type, byte[] body) {
    ByteBuffer message = ByteBuffer.allocate(1 + Integer.BYTES + body.length);
    message.put((byte) type).putInt(Integer.BYTES + body.length).put(body);
    try {
      socket.getOutputStream().write(message.array());
    } catch (IOException e) {
      throw database.failure(e);
    }
  }

  /** Passes over the rest of this message, and returns the type of the next. */
  public int next() {
    skip(bodyBytesLeft);
    bodyBytesLeft = 1 + Integer.BYTES;
    int type = readByte();
    int length = readInt();
    bodyBytesLeft = length - Integer.BYTES;
    return type;
  }

  /** Whether some of the next message has been read from the socket. */
  public boolean hasBuffered() {
    return limit - position > bodyBytesLeft;
  }

  /** Waits for the first byte of the next message. */
  public boolean await(int millis) {
    skip(bodyBytesLeft);
    if (position < limit) {
      return true;
    }
    try {
      socket.setSoTimeout(Math.max(1, millis));
      try {
        fill(1);
        return true;
      } catch (SocketTimeoutException e) {
        return false;
      } finally {
        socket.setSoTimeout(Database.SILENCE_MILLIS);
      }
    } catch (IOException e) {
      throw database.failure(e);
    }
  }

  public int bodyBytesLeft() {
    return bodyBytesLeft;
  }

  public int readByte() {
    return buffer[take(1)] & 0xFF;
  }

  public int readShort() {
    return numbers.getShort(take(Short.BYTES));
  }

  public int readInt() {
    return numbers.getInt(take(Integer.BYTES));
  }

  public long readLong() {
    return numbers.getLong(take(Long.BYTES));
  }

  /** Reads up to a zero byte. Any user can send a long one, so only its beginning is kept. */
  public String readString() {
    return readTerminated().text();
  }

  /** As {@link #readString}, but not decoded. */
  public Slice readTerminated() {
    ByteWriter text = new ByteWriter(64);
    for (int next = readByte(); next != 0; next = readByte()) {
      if (text.length() < NAME_LIMIT_BYTES) {
        text.writeByte(next);
      }
    }
    return text.slice();
  }

  /** The bytes are valid until the next call. */
  public Slice read(int count) {
    if (count <= BUFFER_BYTES) {
      return new Slice(buffer, take(count), count);
    }
    ByteWriter whole = new ByteWriter(count);
    copy(count, whole);
    return whole.slice();
  }

  public void copy(int count, ByteWriter target) {
    target.reserve(count);
    for (int left = count; left > 0; left -= BUFFER_BYTES) {
      int step = Math.min(left, BUFFER_BYTES);
      target.write(buffer, take(step), step);
    }
  }

  public void skip(int count) {
    for (int left = count; left > 0; left -= BUFFER_BYTES) {
      take(Math.min(left, BUFFER_BYTES));
    }
  }

  public SourceException readError() {
    return database.failure(readReport());
  }

  public String readNotice() {
    return String.valueOf(readReport().getMessage());
  }

  /** Reads the body of an error or a notice. */
  SQLException readReport() {
    Map<Integer, String> fields = new HashMap<>();
    for (int field = readByte(); field != 0; field = readByte()) {
      fields.put(field, readString());
    }
    String state = fields.getOrDefault((int) 'C', "");
    // PostgreSQL's data exceptions, class 22, quote the value, and no row's value may reach a log.
    String message = state.startsWith("22") ? "error " + state : fields.get((int) 'M');
    return new SQLException(message, state);
  }

  /** Cancels the running statement, and passes over what it has sent. */
  public void interrupt() {
    database.cancel();
    long deadlineNanos = System.nanoTime() + CANCEL_NANOS;
    while (next() != 'Z') {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw database.failure(new IOException("a request to cancel was lost"));
      }
    }
    readStatus();
  }

  /** Tells the driver whether a transaction is open, so that one place knows. */
  private void readStatus() {
    driver.setTransactionState(
        switch (readByte()) {
          case 'I' -> TransactionState.IDLE;
          case 'T' -> TransactionState.OPEN;
          default -> TransactionState.FAILED;
        });
  }

  private int take(int count) {
    if (count > bodyBytesLeft) {
      throw database.failure(new IOException("a field runs past the end of its message"));
    }
    if (limit - position < count) {
      try {
        fillPatiently(count);
      } catch (IOException e) {
        throw database.failure(e);
      }
    }
    bodyBytesLeft -= count;
    position += count;
    return position - count;
  }

  private void fillPatiently(int count) throws IOException {
    do {
      try {
        fill(count);
        return;
      } catch (SocketTimeoutException silent) {
        // Only the server can say whether that is a failure.
      }
    } while (mayBeAtWork());
    int silenceMillis = socket.getSoTimeout();
    socket.setSoTimeout(LAST_WAIT_MILLIS);
    fill(count);
    socket.setSoTimeout(silenceMillis);
  }

  private boolean mayBeAtWork() {
    try {
      return awaited != null && awaited.isAtWork();
    } catch (SourceException unanswered) {
      return unanswered.isCrowded();
    }
  }

  private void fill(int count) throws IOException {
    System.arraycopy(buffer, position, buffer, 0, limit - position);
    limit -= position;
    position = 0;
    while (limit < count) {
      int read = socket.getInputStream().read(buffer, limit, BUFFER_BYTES - limit);
      if (read < 0) {
        throw new EOFException("the server closed the connection");
      }
      limit += read;
    }
  }
}
