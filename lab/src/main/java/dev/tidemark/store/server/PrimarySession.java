package dev.tidemark.store.server;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.commit.Engine;
import dev.tidemark.store.commit.PendingCommit;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Wire;
import dev.tidemark.store.rows.Checkpoint;
import dev.tidemark.store.rows.PinnedView;
import dev.tidemark.store.rows.Statistics;
import dev.tidemark.store.rows.Table;
import dev.tidemark.store.rows.Tables;
import dev.tidemark.store.rows.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection's transactions, and its requests about the catalog and the log. */
final class PrimarySession implements AutoCloseable {
  private static final int MAX_WAIT_MILLIS = 1_000;
  private static final Reply.Done DONE = new Reply.Done(true);

  private final Primary primary;
  private final Engine engine;
  private final ReplyQueue answers;
  private final Runnable disconnect;
  private String cursor = "";
  private @Nullable PendingCommit open;
  private boolean openIsLogged;
  private volatile CompletableFuture<Commit> lastWrite = CompletableFuture.completedFuture(null);

  PrimarySession(Primary primary, ReplyQueue answers, Runnable disconnect) {
    this.primary = primary;
    this.engine = primary.engine();
    this.answers = answers;
    this.disconnect = disconnect;
    primary.sessions().add(this);
  }

  boolean isWriting() {
    return !lastWrite.isDone();
  }

  void commit(Slice transaction) throws InterruptedException {
    PendingCommit commit = run(transaction);
    engine.commit(commit);
    answers.send(Wire.Kind.COMMIT, commit.visible().join().encode());
  }

  void submit(Slice transaction) throws InterruptedException {
    try {
      PendingCommit commit = run(transaction);
      engine.commit(commit);
      answers.later(commit.visible(), commit.bytes());
    } catch (StoreException e) {
      answers.later(CompletableFuture.failedFuture(e), 0);
    }
  }

  void begin(Slice transaction) throws InterruptedException {
    open = run(transaction);
    openIsLogged = false;
    answers.send(Wire.Kind.COMMIT, open.unlogged().encode());
  }

  void handle(Request.ForPrimary request) throws InterruptedException {
    Tables tables = engine.transactions().tables();
    switch (request) {
      case Request.ListTables() ->
          answers.json(new Reply.Listings(tables.all().stream().map(this::listing).toList()));
      case Request.Describe(List<Long> relations) ->
          answers.json(
              new Reply.Definitions(
                  relations.stream()
                      .distinct()
                      .flatMap(relation -> tables.find(relation).stream())
                      .map(Table::definition)
                      .toList()));
      case Request.History() ->
          answers.json(
              new Reply.Definitions(
                  Stream.concat(
                          tables.all().stream().map(Table::definition),
                          tables.retired().stream().map(Tables.Retired::definition))
                      .toList()));
      case Request.Look(long relation) -> answers.json(primary.look(relation));
      case Request.Advance(Request.Step step) -> answers.json(advance(step));
      case Request.Status() -> answers.json(primary.status());
      case Request.ReadLog(long from, int waitMillis) ->
          answers.send(
              Wire.Kind.DATA, primary.log().read(from, Math.min(waitMillis, MAX_WAIT_MILLIS)));
      case Request.Replicate(long from) ->
          answers.send(Wire.Kind.DATA, primary.log().readKept(from));
      case Request.CopyAll() -> copyAll();
      case Request.ExpireLog() -> {
        primary.log().expireAll();
        answers.json(DONE);
      }
      case Request.OpenCursor(String name, boolean take) -> {
        Reply.Position position =
            take
                ? primary.cursors().take(name, disconnect)
                : new Reply.Position(primary.cursors().create(name), 0);
        cursor = take ? name : cursor;
        primary.cursors().save();
        answers.json(position);
      }
      case Request.Confirm(long pos) -> {
        primary.cursors().confirm(cursor, disconnect, pos);
        answers.json(DONE);
      }
      case Request.DropCursor(String name) -> {
        primary.cursors().drop(name);
        primary.cursors().save();
        answers.json(DONE);
      }
    }
  }

  @Override
  public void close() {
    primary.sessions().remove(this);
    if (open != null) {
      advance(openIsLogged ? Request.Step.FINISH : Request.Step.ROLL_BACK);
    }
  }

  private PendingCommit run(Slice transaction) throws InterruptedException {
    if (open != null) {
      throw StoreException.invalid("this connection already has an open transaction");
    }
    PendingCommit commit = engine.run(transaction);
    if (commit.writesTables()) {
      lastWrite = commit.visible();
    }
    return commit;
  }

  private Commit advance(Request.Step step) {
    PendingCommit commit = open;
    if (commit == null || (openIsLogged && step == Request.Step.ROLL_BACK)) {
      throw StoreException.invalid("there is no open transaction, or it is already logged");
    }
    if (requireNonNull(step) == Request.Step.ROLL_BACK) {
      open = null;
      engine.abort(commit);
      commit.visible().cancel(false);
      return commit.unlogged();
    }
    commit.hold(step == Request.Step.LOG);
    if (!openIsLogged) {
      engine.commit(commit);
      openIsLogged = true;
    }
    open = step == Request.Step.LOG ? commit : null;
    return (step == Request.Step.LOG ? commit.logged() : commit.visible()).join();
  }

  private void copyAll() {
    try (PinnedView now = engine.transactions().pinnedView()) {
      View view = now.view();
      view.copyEntries(frame -> answers.send(Wire.Kind.DATA, frame));
      Checkpoint checkpoint = Checkpoint.of(now.visibility(), view.replayPos(), view.tables());
      answers.send(Wire.Kind.JSON, Slice.of(checkpoint.encode()));
    }
  }

  private Reply.Listing listing(Table table) {
    Statistics.Figures figures = table.statistics().figures();
    return new Reply.Listing(
        table.spec().schema(),
        table.spec().name(),
        table.definition().relation(),
        figures.rows(),
        figures.bytes(),
        figures.writes());
  }
}
