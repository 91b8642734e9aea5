package dev.tidemark.store.server;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.store.commit.Engine;
import dev.tidemark.store.commit.Locks;
import dev.tidemark.store.commit.LogWriter;
import dev.tidemark.store.commit.Publisher;
import dev.tidemark.store.commit.Transactions;
import dev.tidemark.store.log.ChangeLog;
import dev.tidemark.store.log.Cursors;
import dev.tidemark.store.log.DurableFiles;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.rows.Applier;
import dev.tidemark.store.rows.Checkpoint;
import dev.tidemark.store.rows.PinnedView;
import dev.tidemark.store.rows.Replay;
import dev.tidemark.store.rows.RowStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A data folder, recovered and running.
 *
 * <pre>
 * identity   the folder's id, and the first transaction id of the next run
 * log/       the change log
 * rows/      RocksDB, as of the last checkpoint
 * cursors    each reader's confirmed position
 * </pre>
 */
final class Primary implements Role {
  private static final int UPKEEP_MILLIS = 100;
  private static final long TRIM_CHECKPOINT_MILLIS = 2_000;

  private record Identity(String identity, long nextId) {}

  private final String identity;
  private final String run = UUID.randomUUID().toString();
  private final long retainBytes;
  private final ChangeLog log;
  private final Cursors cursors;
  private final Engine engine;
  private final Set<PrimarySession> sessions = ConcurrentHashMap.newKeySet();
  private final List<Worker> workers;
  private long checkpointMillis;

  Primary(StoreOptions options, Consumer<Throwable> onFailure) throws IOException {
    Path file = options.directory().resolve("identity");
    Identity saved = identify(file);
    identity = saved.identity();
    retainBytes = options.retention().bytes();
    log = new ChangeLog(options.directory().resolve("log"), options.retention());
    RowStore rows = null;
    try {
      cursors = new Cursors(options.directory().resolve("cursors"), log);
      rows = RowStore.open(options.directory().resolve("rows"), true);
      engine =
          recover(
              rows,
              saved.nextId(),
              nextId -> DurableFiles.writeJson(file, new Identity(saved.identity(), nextId)),
              options.visibilityDelay());
    } catch (IOException | RuntimeException e) {
      if (rows != null) {
        rows.close();
      }
      log.close();
      throw e;
    }
    workers =
        List.of(
            new Worker("store-upkeep", onFailure, this::upkeep),
            new Worker("store-log", onFailure, engine.writer()::step),
            new Worker("store-visibility", onFailure, engine.publisher()::step));
  }

  @Override
  public String identity() {
    return identity;
  }

  @Override
  public PinnedView open(long relation, Reply.@Nullable Sight atLeast) throws InterruptedException {
    if (atLeast != null && !atLeast.run().equals(run)) {
      throw new StoreException(StoreException.Reason.BEHIND, "this is no replica of that store");
    }
    engine.locks().awaitUnowned(relation);
    return engine.transactions().pinnedView();
  }

  /** The log's end is read second, so that it is past every commit that is seen. */
  Reply.Sight look(long relation) throws InterruptedException {
    engine.locks().awaitUnowned(relation);
    return new Reply.Sight(run, engine.transactions().visibility(), log.end());
  }

  Reply.Status status() {
    int writers = (int) sessions.stream().filter(PrimarySession::isWriting).count();
    return new Reply.Status(
        log.start(), log.floor(), log.end(), retainBytes, cursors.positions(), writers);
  }

  ChangeLog log() {
    return log;
  }

  Cursors cursors() {
    return cursors;
  }

  Engine engine() {
    return engine;
  }

  Set<PrimarySession> sessions() {
    return sessions;
  }

  /** Takes no checkpoint: every start is a recovery, so that path is the well-trodden one. */
  @Override
  public void close() throws IOException {
    workers.forEach(Worker::close);
    engine.transactions().close();
    engine.rows().close();
    log.close();
    cursors.save();
  }

  private static Identity identify(Path file) throws IOException {
    Optional<Identity> saved = DurableFiles.readJson(file, Identity.class);
    if (saved.isPresent()) {
      return saved.get();
    }
    if (Files.exists(file.resolveSibling("log")) || Files.exists(file.resolveSibling("rows"))) {
      throw new DamagedDataException(file + " is missing, though the folder holds data");
    }
    Identity fresh = new Identity(UUID.randomUUID().toString(), 1);
    DurableFiles.writeJson(file, fresh);
    return fresh;
  }

  private Engine recover(RowStore rows, long nextId, LongConsumer reserve, Duration delay) {
    Checkpoint checkpoint = rows.checkpoint().orElse(Checkpoint.empty(ChangeLog.FIRST_POS));
    if (checkpoint.replayPos() > log.end()) {
      throw new DamagedDataException("the store's log ends before its checkpoint");
    }
    Applier applier = new Applier(rows, checkpoint, false, log::saveFloor);
    new Replay(applier, checkpoint).advance(Replay.EVERYTHING, log.end(), log::readKept);
    Transactions transactions = new Transactions(nextId, reserve, applier.view(log.end()));
    Locks locks = new Locks();
    Publisher publisher =
        new Publisher(rows, applier, transactions, locks, checkpoint.replayPos(), log.end());
    return new Engine(rows, locks, transactions, new LogWriter(log, publisher, delay), publisher);
  }

  private void upkeep() throws IOException, InterruptedException {
    long nowMillis = System.currentTimeMillis();
    cursors.save();
    log.expire(nowMillis, engine.publisher().durablePos());
    if (log.keepsExpiredFile() && nowMillis - checkpointMillis > TRIM_CHECKPOINT_MILLIS) {
      engine.publisher().awaitCheckpoint();
      checkpointMillis = nowMillis;
    }
    Thread.sleep(UPKEEP_MILLIS);
  }
}
