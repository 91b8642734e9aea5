package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.History;
import dev.tidemark.recovery.KafkaFate;
import dev.tidemark.recovery.NewEpoch;
import dev.tidemark.recovery.Remains;
import dev.tidemark.source.Session;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code new-epoch} is run on a pipeline that has not stopped. */
class FailedNewEpochTest {
  private static final String STUCK = "the second shard cannot be fenced";

  private final World world = new World(0);
  private final Config config = Setup.draw(world, true).config();
  private final Database database = new Database(world);
  private final Broker broker = new Broker(world, new Oracle(world, database, true), 2);
  private final Host host = new Host(Operator.NAME);

  @Test
  void aShardThatCannotBeTakenOverLeavesTheOthersRunning() {
    world.stormy = false;
    broker.oracle.excuses.stops.loseCatalog();
    Binding running =
        new Binding("simulated", "first", 9, 5, 1, "", 1, 0, new History(5000, false, null, null));
    broker.binding = running;
    List<String> failures = new ArrayList<>();

    world.spawn(
        host,
        () -> {
          try (Session session = new SimulatedSource(database, host).connect(host.name)) {
            var epoch = new NewEpoch(config, remains(), session, "simulated", world::wallMillis);
            epoch.begin(epoch.prospect(KafkaFate.INTACT));
          } catch (Broker.Unreachable e) {
            failures.add(e.getMessage());
          }
        });
    world.runUntil(() -> false, 10_000);

    assertThat(failures).containsExactly(STUCK);
    assertThat(broker.binding).isEqualTo(running);
  }

  private Remains remains() {
    Remains sound = new SimulatedRemains(broker, host);
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("openShard") && arguments[0].equals(1)) {
            throw new Broker.Unreachable(STUCK);
          }
          return method.isDefault()
              ? InvocationHandler.invokeDefault(proxy, method, arguments)
              : method.invoke(sound, arguments);
        };
    return (Remains)
        Proxy.newProxyInstance(
            Remains.class.getClassLoader(), new Class<?>[] {Remains.class}, handler);
  }
}
