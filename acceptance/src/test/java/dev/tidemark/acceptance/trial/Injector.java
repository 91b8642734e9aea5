package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Stretch;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Brings about faults, and notes in the history what they excuse. */
final class Injector {
  private static final long OUTAGE_MILLIS = 2_500;

  private final Cluster cluster;
  private final Database database;
  private final Writers writers;
  private final History history;
  private int addedColumns;

  Injector(Cluster cluster, Database database, Writers writers, History history) {
    this.cluster = cluster;
    this.database = database;
    this.writers = writers;
    this.history = history;
  }

  void inject(Fault fault, JsonNode status) throws Exception {
    switch (fault) {
      case KILL_RELAY -> kill(List.of(cluster.nodeWith("relay", status)));
      case KILL_COORDINATOR -> kill(List.of(cluster.nodeWith("coordinator", status)));
      case KILL_MERGER -> kill(List.of(cluster.nodeWith("merger", status)));
      case KILL_ALL_NODES -> kill(cluster.nodes);
      case TERMINATE_COORDINATOR -> {
        Daemon node = cluster.nodeWith("coordinator", status);
        node.terminate();
        node.start();
      }
      case FREEZE_RELAY -> freeze(cluster.nodeWith("relay", status));
      case FREEZE_COORDINATOR -> freeze(cluster.nodeWith("coordinator", status));
      case FREEZE_MERGER -> freeze(cluster.nodeWith("merger", status));
      case CRASH_BROKER -> {
        kill(List.of(cluster.broker));
        cluster.awaitBroker();
      }
      case CRASH_SOURCE -> writers.crashSource();
      case RESNAPSHOT -> resnapshot(Table.PARCELS, Table.SCANS, Table.TIES, Table.IDLE);
      case TRUNCATE -> {
        disturb(Table.EMPTIED);
        writers.define(new Step.Truncate(Table.EMPTIED));
      }
      case ADD_COLUMN ->
          writers.define(new Step.AddColumn(Table.RESHAPED, "added_" + ++addedColumns, null));
      case REWRITE_UNDER_READ -> rewriteUnderRead();
      case PAUSE -> {
        cluster.expect(0, "", "pause");
        cluster.expect(0, "", "resume");
      }
      case DISCARD_LOG -> discardLog(status);
    }
  }

  private static void kill(List<Daemon> daemons) throws IOException {
    daemons.forEach(Daemon::kill);
    Time.sleepMillis(OUTAGE_MILLIS / 2);
    for (Daemon daemon : daemons) {
      daemon.start();
    }
  }

  private static void freeze(Daemon node) throws Exception {
    node.freeze();
    Time.sleepMillis(OUTAGE_MILLIS);
    node.thaw();
  }

  void resnapshot(Table... tables) throws Exception {
    disturb(tables);
    cluster.expect(
        0,
        "",
        Stream.concat(Stream.of("resnapshot"), Stream.of(tables).map(Table::toString))
            .toArray(String[]::new));
  }

  private void rewriteUnderRead() throws Exception {
    resnapshot(Table.RESHAPED);
    database.awaitRead(Table.RESHAPED);
    for (Daemon node : cluster.nodes) {
      node.freeze();
    }
    writers.define(new Step.AddColumn(Table.RESHAPED, "added_" + ++addedColumns, "filled"));
    for (Daemon node : cluster.nodes) {
      node.thaw();
    }
  }

  private void discardLog(JsonNode status) throws Exception {
    long reachedPos =
        status
            .get("tables")
            .valueStream()
            .mapToLong(table -> table.get("pos").longValue())
            .min()
            .orElseThrow();
    for (Table table : Table.values()) {
      history.disturbed.putIfAbsent(table, reachedPos);
    }
    cluster.nodes.forEach(Daemon::kill);
    Time.sleepMillis(OUTAGE_MILLIS);
    database.discardLog();
    for (Daemon node : cluster.nodes) {
      node.start();
    }
    cluster.awaitNodes();
    cluster.expect(0, "", "resume");
    history.discards.add(new Stretch(reachedPos, database.position()));
  }

  private void disturb(Table... tables) {
    long pos = database.position();
    Stream.of(tables).forEach(table -> history.disturbed.putIfAbsent(table, pos));
  }
}
