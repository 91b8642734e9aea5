package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.consumer.Recorder;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Stretch;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import dev.tidemark.acceptance.source.Postgres;
import dev.tidemark.acceptance.source.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * One run under load: faults while tables are copied, faults while they are followed, and a calm.
 * The cap on reads stretches the copy over its faults.
 */
public record Trial(
    Setup setup, double readCapMbS, List<Fault> duringCopy, List<Fault> duringFollow) {
  private static final long CALM_MILLIS = 5_000;

  /** Ends the copy soon, yet makes a repair last long enough to meet the next fault. */
  private static final double LATER_READ_CAP_MB_S = 1.5;

  public History run(Path folder) throws Exception {
    History history = new History(setup);
    Installation installation = Installation.in(folder);
    try (Database database =
            setup.source().equals("store") ? new Store(installation) : new Postgres();
        Cluster cluster = new Cluster(installation, history, database.url(), readCapMbS);
        Writers writers = new Writers(database)) {
      database.prepare(installation, Cluster.COMMAND_CONFIG);
      cluster.awaitBroker();
      try (Recorder recorder = new Recorder(cluster.bootstrap, history)) {
        writers.start();
        cluster.startNodes();
        endure(cluster, new Injector(cluster, database, writers, history));
        long calmMillis = System.currentTimeMillis();
        Time.sleepMillis(CALM_MILLIS);
        cluster.expect(0, "Exact", "verify");
        history.calms.add(new Stretch(calmMillis, System.currentTimeMillis()));
        writers.finish(history);
        cluster.awaitLive();
        cluster.awaitNodes();
        recorder.finish();
      }
      history.burdens.addAll(database.burdens());
      Misuse.run(installation, cluster, setup);
      for (Daemon node : cluster.nodes) {
        history.diagnostics.add(node.log());
      }
    }
    return history;
  }

  private void endure(Cluster cluster, Injector injector) throws Exception {
    Time.await("the copy to begin", () -> any(cluster.awaitNodes(), "copying"));
    for (Fault fault : duringCopy) {
      JsonNode status = cluster.awaitNodes();
      // On a slow machine the first copy can end before the faults do. A repair is a copy too.
      if (!any(status, "copying") && !any(status, "repairing")) {
        injector.resnapshot(Table.ORDERS, Table.PINGS, Table.HEAP);
      }
      inject(injector, fault, status);
    }
    JsonNode status = cluster.awaitNodes();
    cluster.capReads(LATER_READ_CAP_MB_S);
    inject(injector, Fault.KILL_ALL_NODES, status);
    cluster.awaitLive();
    for (Fault fault : duringFollow) {
      inject(injector, fault, cluster.awaitNodes());
    }
    cluster.awaitNodes();
    cluster.awaitLive();
  }

  private void inject(Injector injector, Fault fault, JsonNode status) throws Exception {
    Map<String, Long> states =
        status
            .get("tables")
            .valueStream()
            .collect(
                Collectors.groupingBy(
                    table -> table.get("state").stringValue(),
                    TreeMap::new,
                    Collectors.counting()));
    System.out.printf(
        "%tT %s: %s, with tables %s%n", System.currentTimeMillis(), setup, fault, states);
    injector.inject(fault, status);
  }

  private static boolean any(JsonNode status, String state) {
    return status
        .get("tables")
        .valueStream()
        .anyMatch(table -> table.get("state").stringValue().equals(state));
  }
}
