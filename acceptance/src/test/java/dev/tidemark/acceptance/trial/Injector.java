package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Deed;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import dev.tidemark.acceptance.source.Postgres;
import dev.tidemark.acceptance.source.Server;
import dev.tidemark.acceptance.source.StandbyPair;
import dev.tidemark.acceptance.source.Store;
import dev.tidemark.checker.evidence.Causes;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import tools.jackson.databind.JsonNode;

/** Brings about faults, and notes in the history what they excuse. */
final class Injector {
  private static final long OUTAGE_MILLIS = 2_500;

  /** The docs say a second. This is P5's bound, as the machine may be busy. */
  private static final long FINDING_DDL_MILLIS = 5_000;

  private final Cluster cluster;
  private final Operator operator;
  private final Server server;
  private final Database database;
  private final Writers writers;
  private final History history;

  private final Storms storms;
  private int definitions;
  private int sourceCrashes;

  Injector(Cluster cluster, Server server, Database database, Writers writers) {
    this.cluster = cluster;
    this.server = server;
    this.database = database;
    this.writers = writers;
    operator = cluster.operator;
    history = operator.history();
    storms = new Storms(cluster, this, database, writers);
  }

  int sourceCrashes() {
    return sourceCrashes;
  }

  void inject(Fault fault, JsonNode status) throws Exception {
    switch (fault) {
      case KILL_RELAY -> kill(List.of(cluster.nodeWith("relay", status)));
      case KILL_COORDINATOR -> kill(List.of(cluster.nodeWith("coordinator", status)));
      case KILL_MERGER -> kill(List.of(cluster.nodeWith("merger", status)));
      case KILL_ALL_NODES -> kill(cluster.nodes);
      case TERMINATE_COORDINATOR -> restart(cluster.nodeWith("coordinator", status));
      case TERMINATE_RELAY -> restart(cluster.nodeWith("relay", status));
      case LEAVE_A_NEWCOMER_ALONE -> {
        restart(cluster.nodes.getFirst());
        cluster.awaitNodes();
        kill(cluster.nodes.subList(1, cluster.nodes.size()));
      }
      case END_CONNECTIONS -> endConnections("client backend");
      case END_RELAY_CONNECTION -> endConnections("walsender");
      case FREEZE_RELAY -> freeze(cluster.nodeWith("relay", status));
      case FREEZE_COORDINATOR -> freeze(cluster.nodeWith("coordinator", status));
      case FREEZE_MERGER -> freeze(cluster.nodeWith("merger", status));
      case CRASH_BROKER -> {
        kill(cluster.brokers.all);
        cluster.brokers.awaitWhole();
      }
      case CRASH_SOURCE -> {
        sourceCrashes++;
        server.crashAndRestart();
        writers.awaitSettled();
      }
      case RESNAPSHOT -> resnapshot(Table.PARCELS, Table.SCANS, Table.TIES, Table.IDLE);
      case TRUNCATE -> {
        history.disturb(database.position(), Table.EMPTIED);
        define(new Step.Truncate(Table.EMPTIED));
      }
      case ADD_COLUMN -> define(new Step.AddColumn(Table.RESHAPED, "added_" + ++definitions, null));
      case REWRITE_UNDER_READ -> {
        resnapshot(Table.RESHAPED);
        database.awaitRead(Table.RESHAPED);
        cluster.whileFrozen(() -> addFilledColumn(Table.RESHAPED));
      }
      case PAUSE -> {
        operator.expect(0, "", "pause");
        operator.expect(0, "", "resume");
      }
      case DISCARD_LOG -> lose(Causes.Kind.LOST_LOG, status, this::discardLog);
      case CROWD -> crowd(status);
      case LOSE_CHECKPOINTS -> loseTopics(status, "_checkpoints");
      case LOSE_CATALOG -> loseTopics(status, "_catalog");
      case LOSE_JOURNAL -> loseTopics(status, "_journal");
      case LOSE_STAGING -> loseTopics(status, "_staging");
      case LOSE_CHECKPOINTS_AND_JOURNAL -> loseTopics(status, "_checkpoints", "_journal");
      case REWRITE -> rewrite(Table.SCANS, Step.Triggers.ON, status);
      case REWRITE_WITH_TRIGGERS_OFF -> rewrite(Table.HEAP, Step.Triggers.OFF_IN_SESSION, status);
      case REWRITE_WITH_TRIGGERS_DISABLED -> rewrite(Table.TIES, Step.Triggers.DISABLED, status);
      case UNPUBLISH -> unpublish(Table.PINGS, status);
      case CRASH_STANDBY -> ((StandbyPair) server).crashStandby();
      case PAUSE_REPLAY -> ((StandbyPair) server).pauseReplay(2 * OUTAGE_MILLIS);
      case FAIL_OVER -> failOver((StandbyPair) server);
      case STORM -> storms.atRandom(status);
      case BRIEF_STORM -> storms.brief(status);
      case RECOVER -> recover();
    }
  }

  /** A repair is asked for first, so that the failover meets reads on the standby. */
  private void failOver(StandbyPair pair) throws Exception {
    pair.prepareFailover((Postgres) database);
    resnapshot(Table.ORDERS, Table.HEAP);
    sourceCrashes++;
    pair.failOver();
    writers.awaitSettled();
  }

  /** With a default, so that the table is copied again. */
  void addFilledColumn(Table table) throws Exception {
    define(new Step.AddColumn(table, "added_" + ++definitions, "filled"));
  }

  private static void kill(List<Daemon> daemons) throws Exception {
    Daemon.whileDead(daemons, () -> Time.sleepMillis(OUTAGE_MILLIS / 2));
  }

  private static void restart(Daemon node) throws Exception {
    node.terminate();
    node.start();
  }

  private void endConnections(String type) {
    for (int i = 0; i < 5; i++) {
      ((Postgres) database).endConnections(type);
      Time.sleepMillis(OUTAGE_MILLIS / 5);
    }
  }

  /** Has a bulky table copied afresh, and returns once its first rows are out. */
  void beginCopy() throws Exception {
    Table table = Setup.BULKY.get(history.strikes.size() % Setup.BULKY.size());
    long pos = database.position();
    history.disturb(pos, table);
    addFilledColumn(table);
    Time.await("a new copy of " + table, 5, () -> history.lastReadPos.get(table) > pos);
    history.strikes.put(database.position(), table);
  }

  private static void freeze(Daemon node) throws Exception {
    node.freeze();
    Time.sleepMillis(OUTAGE_MILLIS);
    node.thaw();
  }

  private void define(Step step) throws Exception {
    history.writeErrors.addAll(writers.define(step));
  }

  void resnapshot(Table... tables) throws Exception {
    history.disturb(database.position(), tables);
    operator.expect(0, "", Operator.resnapshot(tables));
  }

  private void crowd(JsonNode status) throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> commands = new ArrayList<>();
      for (String command : List.of("check", "resume", "check", "resume", "check", "resume")) {
        commands.add(
            threads.submit(() -> {
              operator.expect(0, "", command);
              return null;
            }));
      }
      for (int i = 0; i < 2; i++) {
        // These two may well run out of time.
        commands.add(threads.submit(() -> operator.run("verify", "--timeout", "5")));
        commands.add(threads.submit(() -> operator.run("status", "--wait-live", "5")));
      }
      freeze(cluster.nodeWith("coordinator", status));
      freeze(cluster.nodeWith("relay", cluster.awaitNodes()));
      kill(List.of(cluster.nodeWith("coordinator", cluster.awaitNodes())));
      for (Future<?> command : commands) {
        command.get();
      }
    }
  }

  private void loseTopics(JsonNode status, String... suffixes) throws Exception {
    lose(
        Causes.Kind.LOST_TOPIC,
        status,
        () -> {
          try (Admin admin = operator.kafka()) {
            admin.deleteTopics(Stream.of(suffixes).map(history.setup::topic).toList()).all().get();
          }
        });
    if (List.of(suffixes).contains("_catalog")) {
      operator.expect(1, "catalog", "check");
    }
    if (!List.of(suffixes).equals(List.of("_staging"))) {
      Time.await("every shard has stopped", () -> hasStopped(operator.run("status")));
      operator.expect(1, "new-epoch", "status", "--wait-live", "60");
      operator.expect(0, "copied again", "new-epoch", "--yes");
    }
    if (List.of(suffixes).contains("_catalog")) {
      // Only the catalog knew that their notes are no copies of those that one table excludes.
      Time.await("a table waits", () -> operator.run("status").output().contains("tidemark allow"));
      for (Table table : Table.values()) {
        operator.run("allow", table.toString());
      }
    }
  }

  /** A source that has restarted and has no slot may be a backup, so the pipeline must stop. */
  void acceptGap() throws Exception {
    Time.await("the pipeline to stop", () -> hasStopped(operator.run("status")));
    operator.expect(1, "--accept-gap", "status", "--wait-live", "60");
    operator.expect(0, "Every table gets a gap", "new-epoch", "--accept-gap", "--yes");
  }

  private boolean hasStopped(Installation.Result status) {
    String all = IntStream.range(0, history.setup.shards()).boxed().toList().toString();
    return Stream.of("the pipeline has stopped", all + " have stopped")
        .anyMatch(status.toString()::contains);
  }

  /**
   * The store's log is the only record of its commits' times, so none may come between its last
   * reading and its loss.
   */
  void discardLog() throws Exception {
    if (database instanceof Store store) {
      store.stamps();
      writers.betweenWrites(store::discardLog);
    } else {
      database.discardLog();
    }
  }

  private void lose(Causes.Kind cause, JsonNode status, Deed loss) throws Exception {
    history.disturb(Operator.reachedPos(status), Table.values());
    cluster.whileDead(() -> {
      Time.sleepMillis(OUTAGE_MILLIS);
      loss.run();
    });
    if (cause == Causes.Kind.LOST_LOG) {
      cluster.awaitNodes();
      excuseUntilMergersPass(cause, Operator.reachedPos(status));
    } else {
      history.excuse(cause, Operator.reachedPos(status), Long.MAX_VALUE, Table.values());
    }
  }

  private void excuseUntilMergersPass(Causes.Kind cause, long fromPos) throws Exception {
    operator.expect(0, "", "resume");
    history.excuse(cause, fromPos, database.position(), Table.values());
  }

  private void rewrite(Table table, Step.Triggers triggers, JsonNode status) throws Exception {
    long fromPos = database.position();
    history.disturb(fromPos, table);
    define(new Step.Rewrite(table, "rewritten " + ++definitions, triggers));
    if (triggers != Step.Triggers.ON) {
      Time.sleepMillis(FINDING_DDL_MILLIS);
      history.excuse(Causes.Kind.HIDDEN_DDL, fromPos, database.position(), table);
    }
    if (triggers == Step.Triggers.DISABLED) {
      history.disturb(Operator.reachedPos(status), Table.values());
      excuseUntilMergersPass(Causes.Kind.LOST_LOG, Operator.reachedPos(status));
    }
  }

  private void unpublish(Table table, JsonNode status) throws Exception {
    history.disturb(Operator.reachedPos(status), table);
    history.excuse(Causes.Kind.UNPUBLISHED, Operator.reachedPos(status), Long.MAX_VALUE, table);
    Connection inTheWay = ((Postgres) database).unpublish(table);
    cluster.whileFrozen(() -> {
      inTheWay.close();
      Time.sleepMillis(OUTAGE_MILLIS);
    });
  }

  /** Once every table is live again, nothing is excused any longer. */
  void recover() throws Exception {
    operator.awaitLive();
    history.causes.endAt(database.position());
  }
}
