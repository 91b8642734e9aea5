package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** The application. It records what it sends and what the source answers. */
final class Writers implements AutoCloseable {
  private static final long BIG_EVERY_MILLIS = 10_000;

  private final Database database;
  private final List<Share> shares = new ArrayList<>();
  private final List<FutureTask<Void>> threads = new ArrayList<>();
  private final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private final AtomicLong receipts = new AtomicLong();

  /** Keeps writers out while DDL changes every share. */
  private final ReentrantReadWriteLock definitions = new ReentrantReadWriteLock(true);

  /** Odd while the source is being crashed. */
  private final AtomicLong outages = new AtomicLong();

  private final AtomicLong connected = new AtomicLong(Share.WRITERS);
  private volatile boolean stopping;

  Writers(Database database) throws Exception {
    this.database = database;
    try (Database.Session session = database.connect()) {
      for (int writer = 0; writer < Share.WRITERS; writer++) {
        shares.add(new Share(writer));
        send(session, receipts.incrementAndGet(), shares.getLast().first(), true);
      }
    }
  }

  void start() {
    for (Share share : shares) {
      threads.add(new FutureTask<>(() -> write(share)));
      Thread.ofPlatform().daemon().start(threads.getLast());
    }
  }

  private Void write(Share share) throws Exception {
    Database.Session session = database.connect();
    long connectedOutages = outages.get();
    long bigMillis = share == shares.getFirst() ? 0 : Long.MAX_VALUE;
    for (int bigs = 0; !stopping; Time.sleepMillis(25)) {
      definitions.readLock().lock();
      long receipt = receipts.incrementAndGet();
      boolean big = System.currentTimeMillis() > bigMillis;
      boolean commit = big ? ++bigs % 3 != 0 : receipt % 25 != 0;
      bigMillis = big ? System.currentTimeMillis() + BIG_EVERY_MILLIS : bigMillis;
      List<Step> steps = big ? share.big() : share.small();
      try {
        send(session, receipt, steps, commit);
      } catch (Exception e) {
        if (outages.get() == connectedOutages) {
          errors.add(e.toString());
        }
        sent.add(new Sent(receipt, steps, Sent.Answer.NONE, System.currentTimeMillis(), null));
        connected.decrementAndGet();
        session.close();
        Time.await("the source", () -> stopping || outages.get() % 2 == 0);
        connectedOutages = outages.get();
        session = database.connect();
        commit = session.hasReceipt(receipt);
        connected.incrementAndGet();
      } finally {
        if (!commit) {
          share.undo(steps);
        }
        definitions.readLock().unlock();
      }
    }
    session.close();
    return null;
  }

  private void send(Database.Session session, long receipt, List<Step> steps, boolean commit)
      throws Exception {
    session.run(receipt, steps, commit);
    Sent.Answer answer = commit ? Sent.Answer.ACKNOWLEDGED : Sent.Answer.ROLLED_BACK;
    sent.add(new Sent(receipt, steps, answer, System.currentTimeMillis(), null));
  }

  void define(Step step) throws Exception {
    definitions.writeLock().lock();
    try (Database.Session session = database.connect()) {
      send(session, receipts.incrementAndGet(), List.of(step), true);
      shares.forEach(share -> share.apply(step));
    } finally {
      definitions.writeLock().unlock();
    }
  }

  void crashSource() throws Exception {
    outages.incrementAndGet();
    database.crashAndRestart();
    outages.incrementAndGet();
    Time.await(
        "every writer to learn its last transaction's fate",
        () -> connected.get() == Share.WRITERS);
  }

  /** Stops, and adds the writers' part to the history. */
  void finish(History history) throws Exception {
    stopping = true;
    for (FutureTask<Void> thread : threads) {
      thread.get(1, TimeUnit.MINUTES);
    }
    Map<Long, Sent.Stamp> stamps = database.stamps();
    sent.forEach(one -> history.sent.add(one.stamped(stamps.get(one.receipt()))));
    history.writeErrors.addAll(errors);
    for (Table table : Table.values()) {
      List<String> columns = new ArrayList<>(Table.COLUMNS);
      for (Sent one : sent) {
        if (one.steps().getFirst() instanceof Step.AddColumn added && added.table() == table) {
          columns.add(added.name());
        }
      }
      history.finalColumns.put(table, columns);
      history.finalRows.put(table, database.rows(table, columns));
    }
  }

  @Override
  public void close() {
    stopping = true;
  }
}
