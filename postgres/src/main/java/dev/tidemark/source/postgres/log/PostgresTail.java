package dev.tidemark.source.postgres.log;

import dev.tidemark.model.chunk.Pages;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.Timeline;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.postgres.connection.AnswerWatch;
import dev.tidemark.source.postgres.connection.Connector;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.Wire;
import dev.tidemark.source.postgres.log.LogStream.Notices;
import dev.tidemark.source.postgres.setup.FailoverCheck;
import dev.tidemark.source.postgres.setup.Installation;
import dev.tidemark.source.postgres.setup.ReplicationSlot;
import dev.tidemark.source.postgres.setup.ServerChecks;
import dev.tidemark.source.postgres.setup.SlotFloor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the slot over, reads {@code pgoutput}, and confirms.
 *
 * <p>The server ends a stream at a row that it cannot print, and does not say whose that is. A few
 * trials find the {@link SendableTables}, and a further stream reads that transaction by their
 * publications. If there are none, it reads by a spare that lacks the row's table, so that the DDL
 * and marks still come. A last stream goes on after it. The rows that are left out depend only on
 * the log, so every tail delivers the same. Each stream needs a new connection, as the server keeps
 * what it knew of publications beyond an error.
 */
public final class PostgresTail implements LogTail {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresTail.class);

  private static final int POLL_BYTES = 1 << 20;

  private static final Duration CROWDED_PAUSE = Duration.ofMillis(500);

  private final String server;
  private final Database beside;
  private final AnswerWatch answerWatch;
  private final Supplier<Database> reconnect;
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
  private final List<String> publications;
  private final LogGates gates;
  private final RightsWatch rights;
  private final LogStream.Decoders decoders;
  private final ChangedPages changedPages;
  private final UnsentRows unsent = new UnsentRows();
  private final UndecodedCommits undecoded;
  private final LoggedCopies loggedCopies;
  private final LastingErrors lastingErrors;
  private volatile LogStream stream;
  private long confirmed;
  private long grownPos;
  private long keptRevision = -1;
  private long keptReach;
  private long crowdedUntilNanos = System.nanoTime();

  /** {@code connector} opens ordinary connections, as this one takes no query while it streams. */
  public PostgresTail(
      Database database,
      Installation installation,
      SourceOptions options,
      Connector connector,
      String owner,
      LastingErrors lastingErrors) {
    server = database.url().address();
    connect = () -> connector.open(owner);
    connectAtOnce = () -> connector.connect(owner);
    this.lastingErrors = lastingErrors;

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
    start = floor.start(takeSlot(database, guard, floor));
    // Logs again what operators asked for in the log that a new slot has passed over.
    database.execute(names.sql("SELECT @name@.request('{}')"));
    letStandbysCopySlot(database);
    confirmed = start;
    timeline = Timelines.read(database);
    boot = database.startMicros();
    end = database.number("SELECT pg_current_wal_insert_lsn() - '0/0'");
    publications = readPublications(database);
    Secrets secrets = Secrets.read(database, names);
    SecretWatch secretWatch = new SecretWatch(connect, names, secrets, end);
    long keylessUntil = database.number(names.sql("SELECT @name@.keyless_until()"));
    if (keylessUntil > start) {
      new ServerChecks(database, names, options, installation.role()).requireNoForgers();
    }
    MarkReader marks = new MarkReader(options.markKey().get(), secrets, keylessUntil);
    gates = options.gates().inLog(boot);

    beside = connector.openRightsWatch();
    answerWatch = beside.orClose(() -> new AnswerWatch(beside, connect));
    reconnect = () -> connector.reopenReplication(beside, owner);
    changedPages = new ChangedPages(beside, names);
    Receipts receipts = new Receipts(beside, names, keylessUntil, relayed.atLeast());
    rights = new RightsWatch(beside, names, gates, receipts);
    loggedCopies = new LoggedCopies(beside, options.spillDirectory());
    Messages messages =
        new Messages(
            names, secrets, secretWatch, marks, receipts, loggedCopies, guard, publications);
    undecoded =
        new UndecodedCommits(
            beside,
            new SlotCopies(connect, names),
            new MessageCopies(connect, names, receipts, loggedCopies),
            names,
            gates,
            options,
            guard);
    decoders =
        (wire, text, recentTxid) ->
            new LogDecoder(
                wire, text, messages, gates, rights, options, recentTxid, unsent, undecoded);
    stream =
        beside.orClose(() ->
            new LogStream(
                database, names, start, publications(), Notices.WARNING, connect, decoders));
    answerWatch.start();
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
    return server;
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
      if (unsent.isLeavingOut() && stream.isPast(unsent.place())) {
        goOnAfterUnsent();
      }
      Optional<MessageCopies.Commit> passed = undecoded.toReplay();
      long beginPos = passed.isPresent() ? passed.get().place() + 1 : stream.decoder().beginPos();
      if (!rights.hasVouchedFor(beginPos)) {
        if (delivered) {
          return;
        }
        rights.vouch();
      }
      if (passed.isEmpty()
          && !stream.hasBuffered()
          && (delivered || !stream.await(deadlineNanos))) {
        return;
      }
      long before = stream.decoder().deliveredPos();
      try {
        if (passed.isPresent()) {
          stream.replay(passed.get(), listener);
        } else {
          bytes += stream.read(listener);
        }
        delivered |= stream.decoder().deliveredPos() > before;
      } catch (LogStream.Ended ended) {
        if (!tryOtherTables(ended)) {
          passOverIfLasting(ended);
        }
      }
    }
  }

  @Override
  public boolean hasToldPages() {
    return changedPages.canBeFound();
  }

  @Override
  public List<Pages> pages(List<Long> addresses) {
    return changedPages.at(addresses);
  }

  @Override
  public void confirm(long pos) {
    long allowed = loggedCopies.limit(pos);
    if (allowed > confirmed) {
      confirmed = allowed;
      stream.confirm(allowed);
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
    // A sender that has met an error further on holds no slot. A later tail would have ended it.
    String holds =
        """
        SELECT count(*) > 0 FROM pg_replication_slots, pg_stat_get_activity(?::int)
        WHERE slot_name = '@name@' AND coalesce(active_pid, pid) = pid
        """;
    if (!beside.test(names.sql(holds), stream.senderPid())) {
      throw new SourceException("the relay has lost the replication slot, so it restarts");
    }
  }

  @Override
  public boolean isHeard() {
    return stream.isHeard();
  }

  @Override
  public void close() {
    answerWatch.close();
    rights.close();
    stream.close();
    loggedCopies.close();
  }

  /** Returns the slot's position. */
  private long takeSlot(Database database, String guard, SlotFloor floor) {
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

  private void letStandbysCopySlot(Database database) {
    if (FailoverCheck.syncsSlots(database)) {
      database.execute(names.sql("ALTER_REPLICATION_SLOT @name@ (FAILOVER)"));
    }
  }

  private List<String> readPublications(Database database) {
    return database.test(names.sql("SELECT @name@.spares_readable()"))
        ? database.texts(names.sql("SELECT unnest(@own_publications@)"))
        : List.of(names.object());
  }

  private String publications() {
    return String.join(", ", unsent.isLeavingOut() ? unsent.publications(names) : publications);
  }

  /** For a stream that has got past the transaction with a row that cannot be sent. */
  private void goOnAfterUnsent() {
    Optional<SendableTables> search = unsent.search();
    search.ifPresent(SendableTables::passed);
    replaceStream(
        search.isPresent() ? unsent.start(stream.pos()) : Math.max(stream.pos(), unsent.end()));
  }

  /** Returns false unless the error is one that a reading by single-table publications expects. */
  private boolean tryOtherTables(LogStream.Ended ended) {
    SendableTables tables = unsent.singles().orElse(null);
    String report = String.valueOf(ended.error.getMessage());
    if (tables == null) {
      return false;
    } else if (tables.isSearching() && LastingErrors.unprintable(ended.error).isPresent()) {
      tables.failed();
    } else if (!ended.byServer && report.equals(UnsentRows.LEFT_OUT)) {
      LOG.warn("{}, so the transaction is read again", report);
      gates.abandon();
    } else if (!SendableTables.namesASingle(report)) {
      return false;
    } else if (tables.namesAll()) {
      tables.missed(report);
    } else {
      // It is a later commit that began before that publication was made.
      goOnAfterUnsent();
      return true;
    }
    replaceStream(unsent.start(stream.pos()));
    return true;
  }

  /**
   * The server would fail at the same change after every restart, and no table would move again.
   * Throws unless this tail can go on.
   */
  private void passOverIfLasting(LogStream.Ended ended) {
    SourceException error = ended.error;
    Optional<String> verdict = lastingErrors.judge(error, stream.pos(), System.nanoTime());
    boolean undecodable = ended.byServer && LastingErrors.isUndecodable(error);
    if (undecodable && verdict.isEmpty() && undecoded.hasPassedAny()) {
      // The next tail would meet the earlier error again, and so this one would never be judged.
      gates.abandon();
      replaceStream(stream.pos());
      return;
    }
    String cause = verdict.orElseThrow(() -> error);
    if (undecodable && undecoded.mayPassOver() && passOverCommit(cause)) {
      return;
    }
    boolean unprintable = LastingErrors.unprintable(error).isPresent();
    if (unprintable && !unsent.isLeavingOut()) {
      LOG.warn(
          "PostgreSQL cannot send a row, as {}; its table has no events for that transaction, and is repaired",
          cause);
      LogDecoder decoder = stream.decoder();
      if (decoder.isInTransaction()) {
        boolean skipsMissing = beside.number("SHOW server_version_num") >= 180_000;
        unsent.beginAt(
            decoder.beginPos(),
            new SendableTables(
                Single.all(beside, names), decoder.txid(), publications, skipsMissing));
      } else {
        unsent.beginAfter(stream.pos());
      }
    } else if (!unprintable || !unsent.tryNextSpare()) {
      Wire wire = stream.stop();
      wire.execute(slot.keepPositionSql());
      wire.execute(names.sql("DROP_REPLICATION_SLOT @name@"));
      throw new SourceException(
          "a part of the log cannot be read (%s), so the log is passed over and every table repaired"
              .formatted(cause),
          error);
    }
    gates.abandon();
    replaceStream(unsent.start(stream.pos()));
  }

  /** Returns false if no later change may pass. */
  private boolean passOverCommit(String cause) {
    if (!readPublications(beside).equals(publications)) {
      // The message that says so may be in that transaction.
      throw new SourceException("more spare publications are now in use, so the relay restarts");
    }
    gates.abandon();
    if (unsent.isLeavingOut()) {
      var _ = unsent.end();
    }
    OptionalLong next = undecoded.passOver(stream, this::reopen);
    if (next.isPresent()) {
      LOG.warn(
          "PostgreSQL cannot decode a transaction ({}); it has no events, and every table is repaired",
          cause);
      replaceStream(next.getAsLong());
    }
    return next.isPresent();
  }

  private void replaceStream(long after) {
    var _ = reopen(after, Notices.WARNING);
  }

  private LogStream reopen(long after, Notices notices) {
    try (LogStream last = stream) {
      var _ = last.stop();
    }
    Database database = reconnect.get();
    stream =
        database.orClose(() ->
            new LogStream(database, names, after, publications(), notices, connect, decoders));
    // If another tail has had the slot meanwhile, the server silently begins where that one ended.
    if (new ReplicationSlot(beside, names).position().orElse(Long.MAX_VALUE) > after) {
      throw new SourceException(
          "another relay has moved the replication slot, so this one restarts");
    }
    return stream;
  }
}
