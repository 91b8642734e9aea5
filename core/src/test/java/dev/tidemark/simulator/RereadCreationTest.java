package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.coordinator.tables.NewTablePlacer;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.HaltedException;
import dev.tidemark.follow.relay.Relay;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.SourceException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table that has a route and no lane is retired with a gap, so a repeat must add no route. */
class RereadCreationTest {
  private static final Config CONFIG =
      Config.parse("name = 'n'\nkafka.bootstrap = 'k:1'\n[source]\nurl = 'store://s:1'\n");
  private static final Shape TABLE =
      new Shape(new TableName("public", "t"), 7, 1, List.of(), List.of(), List.of());

  private final World world = new World(0);
  private final Database database = new Database(world);
  private final Broker broker = new Broker(world, new Oracle(world, database, true), 2);

  @TempDir Path spills;

  /** While the relay's clock stands still it ends no round, and so confirms nothing. */
  private long relayMillis;

  private SimulatedJournalWriter journal;
  private int readings;
  private Runnable beforeReading = () -> {};

  @BeforeEach
  void begin() {
    world.stormy = false;
    Host host = new Host("node");
    world.spawn(host, () -> relay(host));
    relayOneRound();
  }

  @AfterEach
  void end() {
    world.end();
  }

  @Test
  void aForgottenTableGetsNoRouteWhenItsCreationIsReadAgain() {
    create();
    forget();

    crash();

    assertThat(readings).isGreaterThan(1);
    assertThat(broker.placements()).isEmpty();
  }

  @Test
  void aForgottenTableGetsNoRouteWhileAnotherShardsJournalIsBehindItsCreation() {
    stall(shard -> hasTable(1 - shard));
    create();
    forget();

    crash();

    assertThat(readings).isGreaterThan(1);
    assertThat(broker.placements()).isEmpty();
  }

  @Test
  void aTombstoneProvesNothingWhileItsOwnShardsJournalIsBehind() {
    stall(this::hasTable);
    create();
    forget();

    crash();

    assertThat(broker.placements()).hasSize(1);
  }

  @Test
  void aForgottenTableGetsNoRouteFromARelayThatWasFrozenJustBeforeItsCreation() {
    beforeReading =
        () -> {
          beforeReading = () -> {};
          commit(log -> log.mark(Slice.of(new Mark.PauseAll(false).encode())));
          try (Relay successor = open(new Host("successor"))) {
            for (int step = 0; step < 5; step++) {
              successor.step(1000L * step);
            }
          }
          forget();
        };
    create();
    relayOneRound();

    assertThat(broker.tables.all().values()).singleElement().matches(TableRecord::isBuried);
    assertThat(broker.placements()).isEmpty();
  }

  @Test
  void aRestoredSourceMayGiveItsNameAndIdToANewTable() {
    Database.Backup backup = database.backUp();
    create();
    forget();

    database.restore(backup, false);
    relayOneRound();
    create();

    assertThat(broker.tables.all().values())
        .flatMap(TableRecord::relations)
        .containsExactly(TABLE.relation());
  }

  private boolean hasTable(int shard) {
    return broker.tables.all().values().stream()
        .anyMatch(table -> table.placement().shards().contains(shard));
  }

  private void stall(IntPredicate shards) {
    journal.stalled = shards;
  }

  private void crash() {
    database.crash();
    relayOneRound();
  }

  private void create() {
    commit(log -> {
      readings++;
      beforeReading.run();
      log.arrived(new Arrival(TABLE, List.of(), Arrival.Past.NONE, null));
    });
    relayOneRound();
  }

  private void forget() {
    TableRecord table = broker.tables.all().values().iterator().next();
    Tombstone dead = Tombstone.of(table.placement(), table.relations());
    broker.tables.write(table.buried(dead).withVersion(table.version() + 1));
  }

  private void relayOneRound() {
    commit(log -> log.mark(Slice.of(new Mark.PauseAll(false).encode())));
    world.runUntil(() -> false, Math.max(0, database.downUntil - world.now()) + 2000);
    relayMillis += 1000;
    world.runUntil(() -> false, 2000);
  }

  private void commit(Consumer<LogListener> entry) {
    long txid = database.begin();
    database.log(txid, List.of(entry));
    database.running.remove(txid);
  }

  private NewTablePlacer placer(Host host) {
    return new NewTablePlacer(CONFIG, new SimulatedPipeline(broker, host), broker.shards.size());
  }

  private Relay open(Host host) {
    journal = new SimulatedJournalWriter(broker, host);
    return new Relay(
        new SimulatedSource(database, host),
        host.name,
        journal,
        new SimulatedPipeline(broker, host),
        new SimulatedPipeline(broker, host),
        placer(host),
        spills,
        Relay.SPLIT_BYTES);
  }

  private void relay(Host host) {
    while (true) {
      try (Relay relay = open(host)) {
        while (true) {
          relay.step(relayMillis);
        }
      } catch (HaltedException e) {
        broker.beginEpoch(database);
      } catch (SourceException | Broker.Unreachable e) {
        world.sleep(20);
      }
    }
  }
}
