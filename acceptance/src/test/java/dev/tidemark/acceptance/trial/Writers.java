package dev.tidemark.acceptance.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Deed;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;

/** The application. It records what it sends and what the source answers. */
final class Writers implements AutoCloseable {
  private static final long BIG_EVERY_MILLIS = 10_000;

  private final Database database;
  private final List<Share> shares = new ArrayList<>();
  private final List<FutureTask<List<String>>> threads = new ArrayList<>();
  private final Ledger ledger = new Ledger();

  /** Keeps writers out while DDL changes every share. */
  private final ReentrantReadWriteLock definitions = new ReentrantReadWriteLock(true);

  private volatile boolean stopping;

  Writers(Database database, Setup setup) throws Exception {
    this.database = database;
    try (Line line = new Line(database, ledger)) {
      for (int writer = 0; writer < Share.WRITERS; writer++) {
        shares.add(new Share(writer, setup));
        line.send(ledger.nextReceipt(), shares.getLast().first(), true);
      }
      assertThat(line.failures()).isEmpty();
    }
  }

  void start() {
    for (Share share : shares) {
      threads.add(new FutureTask<>(() -> write(share)));
      Thread.ofPlatform().daemon().start(threads.getLast());
    }
  }

  /** Returns the failures that it met. */
  private List<String> write(Share share) throws Exception {
    long bigMillis = share == shares.getFirst() ? 0 : Long.MAX_VALUE;
    try (Line line = new Line(database, ledger)) {
      for (int bigs = 0; !stopping; Time.sleepMillis(25)) {
        definitions.readLock().lock();
        try {
          long receipt = ledger.nextReceipt();
          boolean big = System.currentTimeMillis() > bigMillis;
          boolean commit = big ? ++bigs % 3 != 0 : receipt % 25 != 0;
          bigMillis = big ? System.currentTimeMillis() + BIG_EVERY_MILLIS : bigMillis;
          List<Step> steps = big ? share.big() : share.small();
          if (!line.send(receipt, steps, commit)) {
            share.undo(steps);
          }
        } finally {
          definitions.readLock().unlock();
        }
      }
      return line.failures();
    }
  }

  /** Tries until the DDL is committed, and returns how the earlier tries failed. */
  List<String> define(Step... steps) throws Exception {
    definitions.writeLock().lock();
    try (Line line = new Line(database, ledger)) {
      Time.await(steps[0].toString(), () -> line.send(ledger.nextReceipt(), List.of(steps), true));
      shares.forEach(share -> Stream.of(steps).forEach(share::apply));
      return line.failures();
    } finally {
      definitions.writeLock().unlock();
    }
  }

  /** Two tables with the same columns trade names. */
  void swap(Table one, Table other, History history) throws Exception {
    betweenWrites(() ->
        history.writeErrors.addAll(
            define(new Step.Swap(one, other, rows(other)), new Step.Swap(other, one, rows(one)))));
  }

  private List<Row> rows(Table table) {
    return shares.stream().flatMap(share -> share.rows(table).stream()).toList();
  }

  /** Returns once each writer that met a crash knows what became of its last transaction. */
  void awaitSettled() throws Exception {
    // A writer holds the read lock until it knows.
    betweenWrites(() -> {});
  }

  void betweenWrites(Deed deed) throws Exception {
    definitions.writeLock().lock();
    try {
      deed.run();
    } finally {
      definitions.writeLock().unlock();
    }
  }

  /**
   * Stops, and adds the writers' part to the history. Each crash of the source explains exactly one
   * failure of each writer.
   */
  void finish(History history, int sourceCrashes) throws Exception {
    stopping = true;
    for (FutureTask<List<String>> thread : threads) {
      List<String> failures = thread.get(1, TimeUnit.MINUTES);
      if (failures.size() != sourceCrashes) {
        history.writeErrors.add(failures + " in " + sourceCrashes + " crashes of the source");
      }
    }
    Map<Long, Sent.Stamp> stamps = database.stamps();
    ledger.all().forEach(one -> history.sent.add(one.stamped(stamps.get(one.receipt()))));
    for (Table table : Table.values()) {
      List<String> columns = WritersLog.columns(table, history.log().values());
      history.finalRows.put(table, database.rows(table, columns));
    }
  }

  @Override
  public void close() {
    stopping = true;
  }
}
