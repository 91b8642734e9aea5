package dev.tidemark.source.postgres.log;

import dev.tidemark.source.LogListener;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.Wire;
import dev.tidemark.source.postgres.setup.ReplicationSlot;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.postgresql.replication.LogSequenceNumber;

/** One {@code START_REPLICATION}, on a connection of its own. */
final class LogStream implements AutoCloseable {
  private static final Duration PING = Duration.ofMillis(500);

  /** The server asks for a reply once it has heard nothing for half of this, and then hangs up. */
  private static final Duration SERVER_PATIENCE = Duration.ofSeconds(4);

  /**
   * The server keeps this much of open transactions in memory. The rest goes to a file for each
   * subtransaction, which is very slow if there are many. An administrator's own choice stands.
   */
  private static final String RAISE_DECODING_MEMORY =
      """
      SELECT set_config(name, '256MB', false) FROM pg_settings
      WHERE name = 'logical_decoding_work_mem' AND source = 'default'
      """;

  /** The error with which the server, or something in its log, has ended a stream. */
  static final class Ended extends RuntimeException {
    private static final long serialVersionUID = 1;

    final SourceException error;
    final boolean byServer;

    private Ended(SourceException error, boolean byServer) {
      super(error);
      this.error = error;
      this.byServer = byServer;
    }
  }

  /** Makes the decoder for a stream. */
  interface Decoders {
    LogDecoder open(Wire wire, LogText text, long recentTxid);
  }

  /** Is given each of {@code pgoutput}'s messages, and may read its body. */
  interface Skimmer {
    boolean hasEnough(int type, Wire body, LogText text);

    default boolean hasEnough(String notice) {
      return false;
    }
  }

  /** The lowest level of the notices that the server is to send. */
  enum Notices {
    WARNING,
    DEBUG2
  }

  private final Database database;
  private final LogText text;
  private final long senderPid;
  private final long start;
  private final String publications;
  private final Wire wire;
  private final ReadPause pause = new ReadPause();
  private final Silence silence;
  private final ShutdownWatch shutdownWatch;
  private final LogDecoder decoder;
  private final Thread pinger;
  private volatile long received;
  private boolean endedByServer;
  private long unheardUntilNanos = System.nanoTime();

  /** It gives the commits above {@code start}, with the rows of these publications. */
  LogStream(
      Database database,
      Names names,
      long start,
      String publications,
      Notices notices,
      Supplier<Database> connect,
      Decoders decoders) {
    this.database = database;
    this.start = start;
    this.publications = publications;
    silence = new Silence(database, connect);
    shutdownWatch = new ShutdownWatch(database);
    senderPid = database.number("SELECT pg_backend_pid()");
    // The slot keeps the server from going 2³¹ ids beyond any transaction that it has yet to send.
    long recentTxid = database.number("SELECT pg_snapshot_xmax(pg_current_snapshot())::text");
    database.execute(RAISE_DECODING_MEMORY);
    database.execute(
        "SET lock_timeout = 0; SET client_min_messages = %s; SET wal_sender_timeout = %d"
            .formatted(notices, SERVER_PATIENCE.toMillis()));
    text = LogText.of(database);
    wire = database.wire();
    wire.narrowIfNear();
    wire.pauseBy(pause::nextMicros);
    if (!(text instanceof LogText.Converted)) {
      wire.execute("SET client_encoding = SQL_ASCII");
    }
    wire.sendQuery(
        names.sql(
            "START_REPLICATION SLOT @name@ LOGICAL %s (proto_version '1',"
                    .formatted(LogSequenceNumber.valueOf(start).asString())
                + " publication_names '%s', messages 'true')".formatted(publications)));
    for (int type = wire.next(); type != 'W'; type = wire.next()) {
      if (type == 'E') {
        throw wire.readError();
      }
    }

    decoder = decoders.open(wire, text, recentTxid);
    pinger = Thread.ofPlatform().daemon().name("postgres-ping").start(this::ping);
    shutdownWatch.start();
  }

  long senderPid() {
    return senderPid;
  }

  String publications() {
    return publications;
  }

  LogDecoder decoder() {
    return decoder;
  }

  /** A stream from here would go on with the first commit that this one has not given whole. */
  long pos() {
    return Math.max(start, decoder.commitPos());
  }

  /** Whether the commit at this place has been given, or the server has nothing to send of it. */
  boolean isPast(long place) {
    return decoder.isInTransaction()
        ? decoder.beginPos() > place
        : Math.max(pos(), received) >= place;
  }

  boolean hasBuffered() {
    return wire.hasBuffered();
  }

  boolean await(long deadlineNanos) {
    int millis = (int) Math.max(1, (deadlineNanos - System.nanoTime()) / 1_000_000);
    if (wire.await(millis)) {
      silence.broken();
      return true;
    }
    silence.lasted(millis);
    return false;
  }

  /**
   * Reads one message, and returns its size.
   *
   * @throws Ended if the log may be to blame
   */
  int read(LogListener listener) {
    int type = wire.next();
    int bytes = wire.bodyBytesLeft();
    try {
      switch (type) {
        case 'd' -> receive(listener);
        case 'N' -> decoder.warned();
        case 'E' -> throw new Ended(readError(), true);
        case 'c', 'C' -> throw shuttingDown();
        default -> {}
      }
    } catch (ImpasseException e) {
      throw new Ended(e.asErrorInTheLog(), false);
    }
    return bytes;
  }

  /** As {@link #read}, for a commit below the stream's start that the server cannot decode. */
  void replay(MessageCopies.Commit commit, LogListener listener) {
    try {
      decoder.replay(commit, listener);
    } catch (ImpasseException e) {
      throw new Ended(e.asErrorInTheLog(), false);
    }
  }

  /**
   * Uses the stream up with no decoder, until the skimmer has seen enough or the log has reached
   * {@code endPos}. Returns the error with which the server has ended it before that.
   */
  Optional<SourceException> skim(long endPos, Skimmer skimmer) {
    boolean enough = false;
    while (!enough && received < endPos) {
      switch (wire.next()) {
        case 'd' -> {
          if (wire.readByte() == 'w') {
            wire.skip(3 * Long.BYTES);
            enough = skimmer.hasEnough(wire.readByte(), wire, text);
          } else {
            receiveKeepalive();
          }
        }
        case 'N' -> enough = skimmer.hasEnough(wire.readNotice());
        case 'E' -> {
          return Optional.of(readError());
        }
        case 'c', 'C' -> throw shuttingDown();
        default -> {}
      }
    }
    return Optional.empty();
  }

  void confirm(long pos) {
    report(ReplicationSlot.signed(pos), false);
    // The slot keeps the position. A client that claims none is never a synchronous standby,
    // whatever synchronous_standby_names becomes while it is connected.
    report(0, false);
  }

  boolean isHeard() {
    return System.nanoTime() - unheardUntilNanos >= 0;
  }

  /** Returns once the slot is free, with a connection that takes commands. */
  Wire stop() {
    if (endedByServer) {
      wire.awaitReady();
    } else {
      wire.interrupt();
    }
    return wire;
  }

  @Override
  public void close() {
    pinger.interrupt();
    shutdownWatch.close();
    database.close();
    decoder.close();
  }

  private void receive(LogListener listener) {
    if (wire.readByte() == 'w') {
      decoder.nextIsAt(wire.readLong());
      wire.skip(Long.BYTES);
      long sentMicros = wire.readLong() + LogDecoder.EPOCH_MICROS;
      pause.sent(sentMicros, decoder.commitMicros());
      shutdownWatch.sent(sentMicros, decoder.commitMicros());
      decoder.decode(listener);
      return;
    }
    receiveKeepalive();
  }

  private SourceException readError() {
    endedByServer = true;
    return wire.readError();
  }

  private static SourceException shuttingDown() {
    return new SourceException("PostgreSQL is shutting down");
  }

  private void receiveKeepalive() {
    received = wire.readLong();
    wire.skip(Long.BYTES);
    if (wire.readByte() != 0) {
      unheardUntilNanos = System.nanoTime() + SERVER_PATIENCE.toNanos() / 2;
      report(0, false);
    }
  }

  /** Runs beside the listener, which may block for longer than the server would wait. */
  private void ping() {
    try {
      while (true) {
        Thread.sleep(PING);
        report(0, true);
      }
    } catch (InterruptedException | SourceException closed) {
      // The polling thread meets the same failure, and reports it.
    }
  }

  /**
   * A {@code flushed} of zero confirms nothing. It also lets a server that is shutting down go by
   * what was received, where it would otherwise wait for a confirmation that never comes.
   */
  private void report(long flushed, boolean wantReply) {
    ByteBuffer status = ByteBuffer.allocate(2 + 4 * Long.BYTES).put((byte) 'r');
    status.putLong(Math.max(received, flushed)).putLong(flushed).putLong(flushed);
    status.putLong(System.currentTimeMillis() * 1000 - LogDecoder.EPOCH_MICROS);
    wire.send('d', status.put((byte) (wantReply ? 1 : 0)).array());
  }
}
