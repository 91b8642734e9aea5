package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.History;
import dev.tidemark.recovery.NewEpoch;
import dev.tidemark.recovery.Prospect;
import dev.tidemark.source.Session;
import org.junit.jupiter.api.Test;

class TwoOperatorsTest {
  private final World world = new World(0);
  private final Config config = Setup.draw(world, false, false).config();
  private final Database database = new Database(world);
  private final Broker broker =
      new Broker(world, new Oracle(world, database, true), config.shards());
  private final Host host = new Host(Operator.NAME);
  private final Catalog.Binding others =
      new Catalog.Binding(
          "simulated",
          "first",
          9,
          5,
          1,
          "",
          1,
          0,
          new History(5000, false, Halt.of(0, "it is lost")));

  @Test
  void theSlowerOneAfterALostCatalogLeavesTheOthersEpochAlone() {
    world.stormy = false;
    broker.catalogLost = true;

    world.spawn(host, this::beginEpoch);
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding).isEqualTo(others);
  }

  private void beginEpoch() {
    Session session = new SimulatedSource(database, host).connect(host.name);
    NewEpoch epoch =
        new NewEpoch(
            config, new SimulatedRemains(broker, host), session, "simulated", this::beOvertaken);
    Prospect shown = epoch.prospect();

    assertThatThrownBy(() -> epoch.begin(shown)).hasMessageContaining("changed meanwhile");
  }

  /** The clock is read just before the catalog is rebuilt. */
  private long beOvertaken() {
    broker.catalogLost = false;
    broker.binding = others;
    return world.wallMillis();
  }
}
