package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.relay.Relay;
import dev.tidemark.source.SourceException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new epoch has no routes, so a relay of the last one that read them would drop every change. */
class HeldUpRelayTest {
  private final World world = new World(0);
  private final Database database = new Database(world);
  private final Broker broker = new Broker(world, new Oracle(world, database, true), 1);
  private final Host host = new Host("node");
  private final SimulatedPipeline pipeline = new SimulatedPipeline(broker, host);

  @Test
  void aRelayDoesNotStartIfAnEpochBeginsJustBeforeItReadsTheRoutes(@TempDir Path spills) {
    InvocationHandler late =
        (_, method, arguments) -> {
          if (method.getName().equals("routes")) {
            broker.beginEpoch(database);
          }
          return method.invoke(pipeline, arguments);
        };
    Class<?>[] types = {Catalog.class};
    var catalog = (Catalog) Proxy.newProxyInstance(Catalog.class.getClassLoader(), types, late);
    List<Throwable> ends = new ArrayList<>();
    world.stormy = false;
    world.spawn(host, () -> ends.add(catchThrowable(() -> start(catalog, spills).close())));
    world.runUntil(() -> !ends.isEmpty(), 5000);
    world.end();

    assertThat(ends.getFirst()).isInstanceOf(SourceException.class).hasMessageContaining("epoch");
  }

  private Relay start(Catalog catalog, Path spills) {
    return new Relay(
        new SimulatedSource(database, host),
        host.name,
        new SimulatedJournalWriter(broker, host),
        catalog,
        pipeline,
        (_, _, _) -> Map.of(),
        spills,
        Relay.SPLIT_BYTES);
  }
}
