package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.History;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.recovery.Bases;
import dev.tidemark.recovery.NewEpoch;
import dev.tidemark.recovery.Prospect;
import dev.tidemark.recovery.Remains;
import dev.tidemark.recovery.Restarter;
import dev.tidemark.source.Session;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateCommandsTest {
  private final World world = new World(0);
  private final Config config = Setup.draw(world, true).config();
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
          new History(5000, false, Halt.of(0, "it is lost"), null));

  @Test
  void theSlowerOfTwoAfterALostCatalogLeavesTheOthersEpochAlone() {
    world.stormy = false;
    broker.catalogLost = true;

    world.spawn(host, this::beginEpoch);
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding).isEqualTo(others);
  }

  @Test
  void aGapIsAcceptedForThePresentRunThoughTheSourceHasRestartedSinceTheHalt() {
    world.stormy = false;
    database.crashes = 2;
    broker.binding =
        others.with(
            others.history().with(new Halt("it has restarted", List.of(), new Halt.Unproved(150))));

    world.spawn(
        host,
        () -> {
          NewEpoch epoch = command();
          epoch.acceptGap(epoch.prospect());
        });
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding.halt()).isEmpty();
    assertThat(broker.binding.boot()).isEqualTo(3);
    assertThat(broker.binding.provedPos()).isEqualTo(150);
  }

  @Test
  void aRestarterThatHasLeftALossToTheOperatorDoesNotOvertakeTheCommand() {
    world.stormy = false;
    broker.catalogLost = true;
    Catalog.Binding underWay =
        others.with(new History(0, true, Halt.ofAll("it is unfinished"), null));

    world.spawn(
        host,
        () -> {
          Restarter restarter = new Restarter(config);
          restarter.step(command(), 0);
          broker.catalogLost = false;
          broker.binding = underWay;
          restarter.step(command(), 5000);
        });
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding).isEqualTo(underWay);
  }

  @Test
  void aRestarterOvertakesNoOtherRunUntilThatHasStoodStillForAMinute() {
    world.stormy = false;
    Catalog.Binding underWay =
        others.with(new History(0, true, Halt.ofAll("it is unfinished"), null));
    Catalog.Binding further = underWay.with(underWay.history());
    broker.binding = underWay;

    world.spawn(
        host,
        () -> {
          Restarter restarter = new Restarter(config);
          restarter.step(command(world::wallMillis), 0);
          assertThat(broker.binding).isEqualTo(underWay);
          broker.binding = further;
          restarter.step(command(world::wallMillis), 60_000);
          assertThat(broker.binding).isEqualTo(further);
          restarter.step(command(world::wallMillis), 120_000);
        });
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding.halt()).isEmpty();
  }

  /** Its debts would be of placements that the catalog no longer has. */
  @Test
  void aCommandUnderWhichKafkaIsRestoredBlanksNoShard() {
    world.stormy = false;
    Catalog.Binding halted = others.with(others.history().with(Halt.ofAll("it is lost")));
    broker.binding = halted;
    Catalog.Binding restored = halted.with(halted.history());
    world.spawn(
        host,
        () -> {
          Session session = new SimulatedSource(database, host).connect(host.name);
          NewEpoch epoch =
              new NewEpoch(
                  config,
                  new SimulatedRemains(broker, host),
                  session,
                  "simulated",
                  world::wallMillis);
          assertThatThrownBy(() -> epoch.begin(epoch.prospect()))
              .hasMessageContaining("changed meanwhile");
        });
    world.spawn(
        host,
        () -> {
          while (broker.binding.revision() <= restored.revision()) {
            world.sleep(1);
          }
          broker.binding = restored;
        });
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding).isEqualTo(restored);
    assertThat(broker.shards).allMatch(shard -> shard.state == null);
  }

  /** The first run has rebuilt the catalog, in which a backup has left some of the gates. */
  @Test
  void aRunThatFollowsOneThatWasCutShortStillDoubtsTheTablesWithNoGate() {
    world.stormy = false;
    broker.oracle.excuses.stops.loseCatalog();
    broker.binding = others.with(new History(0, true, Halt.ofAll(Halt.WENT_BACK), null));
    TableName plain = new TableName("public", "plain");
    var steps = List.of(new GateHistory.Step(0, Gate.blank(plain)));
    GateHistory left = GateHistory.blank(0, plain).next(0, steps, 0);
    assertThat(broker.gates.reviseGates(List.of(left), others.epoch())).isTrue();

    world.spawn(
        host,
        () -> {
          NewEpoch epoch = command(world::wallMillis);
          epoch.begin(epoch.prospect());
        });
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding.halt()).isEmpty();
    assertThat(broker.gates.gates()).anyMatch(one -> one.latest().shut() && one.latest().guards());
  }

  @Test
  void aCommandWhoseClockIsBehindGoesByTheSources() {
    world.stormy = false;
    broker.binding = others.with(others.history().with(Halt.ofAll("it is lost")));
    long forgotten = Bases.choose(_ -> 0, List.of(), 0, world.wallMillis());

    world.spawn(
        host,
        () -> {
          Session plain = new SimulatedSource(database, host).connect(host.name);
          InvocationHandler withClock =
              (_, method, arguments) ->
                  method.getName().equals("wallMillis")
                      ? world.wallMillis()
                      : method.invoke(plain, arguments);
          Session session =
              (Session)
                  Proxy.newProxyInstance(
                      getClass().getClassLoader(), new Class<?>[] {Session.class}, withClock);
          NewEpoch epoch =
              new NewEpoch(
                  config,
                  new SimulatedRemains(broker, host),
                  session,
                  "simulated",
                  () -> world.wallMillis() - 7_200_000);
          epoch.begin(epoch.prospect());
        });
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding.history().seqBase()).isGreaterThan(forgotten);
  }

  /**
   * A source that has run on shows a restore of Kafka only to a merger, which a halt may stop
   * first.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRestarterWaitsIfNothingVouchesForKafkaAndSinksGoByKey(int restartsOfTheSource) {
    world.stormy = false;
    Catalog.Binding halted = others.with(others.history().with(Halt.ofAll("it was restored")));
    broker.binding = halted;
    database.crashes = restartsOfTheSource;
    broker.isRestored = true;
    Placement table = new Placement(new TableName("public", "t"), "p.t", false, List.of(0));
    broker.tables.write(TableRecord.of(table, false).withRelation(7).withVersion(1));
    Config keyed =
        Config.parse(
            """
            name = 'p'
            kafka.bootstrap = 'k:1'
            source.url = 'store://s:1'
            tables.'public.t' = { format = 'debezium' }
            """);
    Remains remains = new SimulatedRemains(broker, host);

    world.spawn(
        host,
        () -> {
          Session session = new SimulatedSource(database, host).connect(host.name);
          NewEpoch epoch = new NewEpoch(keyed, remains, session, "simulated", world::wallMillis);
          assertThat(epoch.prospect().question().orElseThrow()).contains("--kafka-intact");
          new Restarter(keyed).step(epoch, 0);
        });
    world.runUntil(() -> false, 10_000);

    assertThat(broker.binding).isEqualTo(halted);
  }

  private NewEpoch command() {
    return command(this::beOvertaken);
  }

  private NewEpoch command(LongSupplier clock) {
    Session session = new SimulatedSource(database, host).connect(host.name);
    return new NewEpoch(config, new SimulatedRemains(broker, host), session, "simulated", clock);
  }

  private void beginEpoch() {
    NewEpoch epoch = command();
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
