package dev.tidemark.source.postgres.log;

import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.Timeline;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.postgres.connection.Connector;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.Wire;
import dev.tidemark.source.postgres.setup.FailoverCheck;
import dev.tidemark.source.postgres.setup.Installation;
import dev.tidemark.source.postgres.setup.ReplicationSlot;
import dev.tidemark.source.postgres.setup.ServerChecks;
import dev.tidemark.source.postgres.setup.SlotFloor;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.postgresql.replication.LogSequenceNumber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replication connection: takes the slot over, reads {@code pgoutput}, and confirms. */
public final class PostgresTail implements LogTail {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresTail.class);

  private static final int POLL_BYTES = 1 << 20;
  private static final Duration PING = Duration.ofMillis(500);
  private static final Duration CROWDED_PAUSE = Duration.ofMillis(500);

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

  private final Database database;
  private final Database beside;
  private final long senderPid;
  private final Supplier<Database> connect;
  private final Supplier<Database> connectAtOnce;
  private final Names names;
  private final String identity;
  private final long start;
  private final ReplicationSlot slot;
  private final ReplicationSlot.Relayed relayed;
  private final long catalogReach;
  private final long notedBase;
  private final long end;
  private final long boot;
  private final Timeline timeline;
  private final Wire wire;
  private final ReadPause pause = new ReadPause();
  private final LogGates gates;
  private final RightsWatch rights;
  private final LogDecoder decoder;
  private final Silence silence;
  private final ShutdownWatch shutdownWatch;
  private final LastingErrors lastingErrors;
  private final Thread pinger;
  private volatile long received;
  private long confirmed;
  private long grownPos;
  private long keptRevision = -1;
  private long keptReach;
  private long crowdedUntilNanos = System.nanoTime();
  private long unheardUntilNanos = System.nanoTime();

  /** {@code connector} opens ordinary connections, as this one takes no query while it streams. */
  public PostgresTail(
      Database database,
      Installation installation,
      SourceOptions options,
      Connector connector,
      String owner,
      LastingErrors lastingErrors) {
    this.database = database;
    connect = () -> connector.open(owner);
    connectAtOnce = () -> connector.connect(owner);
    this.lastingErrors = lastingErrors;
    silence = new Silence(database, connect);
    shutdownWatch = new ShutdownWatch(database);
    names = installation.names();
    identity = database.identity();
    String guard = installation.ensure(database);
    slot = new ReplicationSlot(database, names);
    slot.evict();
    relayed = slot.relayed();
    catalogReach = database.number(names.sql("SELECT @name@.catalog_reach(0)"));
    notedBase = database.number(names.sql("SELECT @name@.seq_base(0)"));
    Receipts.prepare(database, names);
    SlotFloor floor = new SlotFloor(database, names);
    start = floor.start(takeSlot(guard, floor));
    // Logs again what operators asked for in the log that a new slot has passed over.
    database.execute(names.sql("SELECT @name@.request('{}')"));
    letStandbysCopySlot();
    confirmed = start;
    timeline = Timelines.read(database);
    boot = database.startMicros();
    end = database.number("SELECT pg_current_wal_insert_lsn() - '0/0'");
    boolean readsSpares = database.test(names.sql("SELECT @name@.spares_readable()"));
    Secrets secrets = Secrets.read(database, names);
    SecretWatch secretWatch = new SecretWatch(connect, names, secrets, end);
    long keylessUntil = database.number(names.sql("SELECT @name@.keyless_until()"));
    if (keylessUntil > start) {
      new ServerChecks(database, names, options, installation.role()).requireNoForgers();
    }
    MarkReader marks = new MarkReader(options.markKey().get(), secrets, keylessUntil);
    long recentTxid = database.number("SELECT pg_snapshot_xmax(pg_current_snapshot())::text");
    senderPid = database.number("SELECT pg_backend_pid()");
    database.execute(RAISE_DECODING_MEMORY);
    database.execute(
        "SET lock_timeout = 0; SET wal_sender_timeout = " + SERVER_PATIENCE.toMillis());
    LogText text = LogText.of(database);
    gates = options.gates().inLog(boot);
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
                + " publication_names '%s', messages 'true')"
                    .formatted(readsSpares ? names.publications() : names.object())));
    for (int type = wire.next(); type != 'W'; type = wire.next()) {
      if (type == 'E') {
        throw wire.readError();
      }
    }
    beside = connector.openRightsWatch();
    Receipts receipts = new Receipts(beside, names, keylessUntil, relayed.atLeast());
    Messages messages =
        new Messages(names, secrets, secretWatch, marks, receipts, guard, readsSpares);
    decoder = new LogDecoder(wire, text, messages, gates, options, recentTxid);
    rights = new RightsWatch(beside, names, gates);
    pinger = Thread.ofPlatform().daemon().name("postgres-ping").start(this::ping);
    shutdownWatch.start();
  }

  @Override
  public String identity() {
    return identity;
  }

  @Override
  public LogGates gates() {
    return gates;
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public long confirmedBefore() {
    return relayed.exactly();
  }

  @Override
  public long confirmedAtLeast() {
    return relayed.atLeast();
  }

  @Override
  public boolean predates(long seqBase) {
    return notedBase < seqBase;
  }

  @Override
  public long catalogReach() {
    return catalogReach;
  }

  @Override
  public boolean keepCatalogReach(LongSupplier reach) {
    if (keptRevision == gates.revision()) {
      return true;
    }
    if (System.nanoTime() - crowdedUntilNanos < 0) {
      return false;
    }
    long present = reach.getAsLong();
    if (present > Math.max(catalogReach, keptReach)) {
      long askedNanos = System.nanoTime();
      try (Database ordinary = connectAtOnce.get()) {
        keptReach = ordinary.number(names.sql("SELECT @name@.catalog_reach(?)"), present);
      } catch (SourceException e) {
        if (!e.isCrowded()) {
          throw e;
        }
        // A refusal is slow if another host is silent. Asking must leave most time to the log.
        long nowNanos = System.nanoTime();
        crowdedUntilNanos = nowNanos + CROWDED_PAUSE.toNanos() + 10 * (nowNanos - askedNanos);
        return false;
      }
    }
    keptRevision = gates.revision();
    return true;
  }

  @Override
  public String server() {
    return database.url().address();
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public long boot() {
    return boot;
  }

  @Override
  public Timeline timeline() {
    return timeline;
  }

  @Override
  public void poll(LogListener listener, int waitMillis) {
    long deadlineNanos = System.nanoTime() + waitMillis * 1_000_000L;
    boolean delivered = false;
    for (long bytes = 0; bytes < POLL_BYTES; ) {
      if (!rights.hasVouchedFor(decoder.beginPos())) {
        if (delivered) {
          return;
        }
        rights.vouch();
      }
      if (!wire.hasBuffered() && (delivered || !await(deadlineNanos))) {
        return;
      }
      int type = wire.next();
      bytes += wire.bodyBytesLeft();
      switch (type) {
        case 'd' -> delivered |= receive(listener);
        case 'E' -> throw passOverIfLasting(wire.readError(), wire::awaitReady);
        case 'c', 'C' -> throw new SourceException("PostgreSQL is shutting down");
        default -> {}
      }
    }
  }

  @Override
  public void confirm(long pos) {
    if (pos > confirmed) {
      confirmed = pos;
      report(ReplicationSlot.signed(pos), false);
      // The slot keeps the position. A client that claims none is never a synchronous standby,
      // whatever synchronous_standby_names becomes while it is connected.
      report(0, false);
    }
  }

  @Override
  public void repeatRequests(long pos) {
    try (Database ordinary = connect.get()) {
      var _ = ordinary.find(names.sql("SELECT @name@.request('{}', ?)"), pos);
    }
  }

  /** By 32 MB a second at most, as the standbys have to follow. */
  @Override
  public void growTowards(long pos) {
    if (pos > grownPos) {
      try (Database ordinary = connect.get()) {
        for (int step = 0; step < 8 && pos > grownPos; step++) {
          if (!ordinary.test(names.sql("SELECT @name@.pad_log(?) FROM pg_sleep(0.03)"), pos)) {
            grownPos = pos;
          }
        }
      }
    }
  }

  @Override
  public void requireLatest() {
    String holds =
        "SELECT count(*) > 0 FROM pg_replication_slots WHERE slot_name = '@name@' AND active_pid = ?";
    if (!beside.test(names.sql(holds), senderPid)) {
      throw new SourceException("the relay has lost the replication slot, so it restarts");
    }
  }

  @Override
  public boolean isHeard() {
    return System.nanoTime() - unheardUntilNanos >= 0;
  }

  @Override
  public void close() {
    pinger.interrupt();
    shutdownWatch.close();
    rights.close();
    database.close();
    decoder.close();
  }

  /** Returns the slot's position. */
  private long takeSlot(String guard, SlotFloor floor) {
    boolean guarded = database.test(names.sql("SELECT @name@.accepted_guard() = ?"), guard);
    OptionalLong position = slot.position();
    if (position.isPresent() && guarded) {
      if (floor.adoptSlot()) {
        return position.getAsLong();
      }
      LOG.warn(
          "The replication slot has not been used on this timeline, and may be a copy that skips"
              + " commits; replacing it and repairing every table");
    } else if (position.isPresent()) {
      LOG.warn(
          "Tidemark's event triggers or publication were tampered with, so the log may hide a"
              + " change; passing over it and repairing every table");
    }
    database.execute(slot.keepPositionSql());
    // The old slot's log was written while the triggers could not be trusted. It is dropped before
    // the new guard is accepted, so that no crash can leave that log under the new guard.
    slot.drop();
    database.find(names.sql("SELECT @name@.accept_guard(?)"), guard);
    // A successor must not take the new slot for a copy, even before it has a floor.
    var _ = floor.adoptSlot();
    return slot.create();
  }

  private void letStandbysCopySlot() {
    if (FailoverCheck.syncsSlots(database)) {
      database.execute(names.sql("ALTER_REPLICATION_SLOT @name@ (FAILOVER)"));
    }
  }

  private boolean await(long deadlineNanos) {
    int millis = (int) Math.max(1, (deadlineNanos - System.nanoTime()) / 1_000_000);
    if (wire.await(millis)) {
      silence.broken();
      return true;
    }
    silence.lasted(millis);
    return false;
  }

  private boolean receive(LogListener listener) {
    if (wire.readByte() == 'w') {
      wire.skip(2 * Long.BYTES);
      long sentMicros = wire.readLong() + LogDecoder.EPOCH_MICROS;
      pause.sent(sentMicros, decoder.commitMicros());
      shutdownWatch.sent(sentMicros, decoder.commitMicros());
      try {
        return decoder.decode(listener);
      } catch (ImpasseException e) {
        throw passOverIfLasting(e.asErrorInTheLog(), wire::interrupt);
      }
    }
    received = wire.readLong();
    wire.skip(Long.BYTES);
    if (wire.readByte() != 0) {
      unheardUntilNanos = System.nanoTime() + SERVER_PATIENCE.toNanos() / 2;
      report(0, false);
    }
    return false;
  }

  /**
   * The server would fail at the same change after every restart, and no table would move again.
   */
  private SourceException passOverIfLasting(SourceException error, Runnable endStream) {
    Optional<String> cause =
        lastingErrors.judge(error, Math.max(start, decoder.commitPos()), System.nanoTime());
    if (cause.isEmpty()) {
      return error;
    }
    endStream.run();
    wire.execute(slot.keepPositionSql());
    wire.execute(names.sql("DROP_REPLICATION_SLOT @name@"));
    return new SourceException(
        "a part of the log cannot be read (%s), so the log is passed over and every table repaired"
            .formatted(cause.get()),
        error);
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
