package dev.tidemark.acceptance.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import dev.tidemark.acceptance.source.Server;
import dev.tidemark.acceptance.source.StandbyPair;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * One run under load: faults while tables are copied, faults while they are followed, and a calm.
 * The cap on reads stretches the copy over its faults. A bulky trial then lifts the cap, and gives
 * each later fault a copy of its own.
 */
public record Trial(
    Setup setup, double readCapMbS, List<Fault> duringCopy, List<Fault> duringFollow) {
  /** Ends the copy soon, yet makes a repair last long enough to meet the next fault. */
  static final double LATER_READ_CAP_MB_S = 0.6;

  public History run(Path folder) throws Exception {
    History history = new History(setup);
    Installation installation = Installation.in(folder);
    try (Server server = Server.start(setup, installation);
        Database database = Database.at(server.url(), setup);
        Cluster cluster =
            new Cluster(
                new Operator(
                    installation,
                    history,
                    database.url(),
                    server.replicaUrls(),
                    Brokers.freeAddresses(setup)));
        Writers writers = new Writers(database, setup)) {
      cluster.operator.configure(readCapMbS);
      database.prepare(installation, Operator.COMMAND_CONFIG);
      cluster.awaitBroker();
      try (Observation observation = new Observation(cluster.operator, database, writers)) {
        cluster.startNodes();
        Injector injector = new Injector(cluster, server, database, writers);
        endure(cluster, injector);
        if (server instanceof StandbyPair pair) {
          assertThat(pair.standbyWasRead()).as("reads on the standby").isTrue();
        }
        observation.finish(injector.sourceCrashes());
        new LateExclusion(cluster).run(injector);
        observation.misuse();
      }
      cluster.awaitNodes();
      for (Daemon node : cluster.nodes) {
        node.terminate();
        history.diagnostics.add(node.log());
      }
      Misuse.hideDefinitions(cluster.operator, database);
      Misuse.destroy(cluster.operator);
    }
    return history;
  }

  private void endure(Cluster cluster, Injector injector) throws Exception {
    Time.await(
        "the copy to begin",
        () -> Operator.states(cluster.awaitNodes()).anyMatch(state -> !state.equals("pending")));
    for (Fault fault : duringCopy) {
      JsonNode status = cluster.awaitNodes();
      // On a slow machine the first copy can end before the faults do. A repair is a copy too.
      if (!any(status, "copying") && !any(status, "repairing")) {
        injector.resnapshot(Table.ORDERS, Table.PINGS, Table.HEAP);
      }
      inject(injector, fault, status);
    }
    JsonNode status = cluster.awaitNodes();
    cluster.operator.configure(setup.bulky() ? 0 : LATER_READ_CAP_MB_S);
    inject(injector, Fault.KILL_ALL_NODES, status);
    injector.recover();
    for (Fault fault : duringFollow) {
      status = cluster.awaitNodes();
      if (setup.bulky()) {
        injector.beginCopy();
        inject(injector, fault, status);
        injector.recover();
      } else {
        inject(injector, fault, status);
      }
    }
    cluster.awaitNodes();
    injector.recover();
  }

  private void inject(Injector injector, Fault fault, JsonNode status) throws Exception {
    Operator.announce(setup, fault, status);
    injector.inject(fault, status);
  }

  private static boolean any(JsonNode status, String state) {
    return Operator.states(status).anyMatch(state::equals);
  }
}
