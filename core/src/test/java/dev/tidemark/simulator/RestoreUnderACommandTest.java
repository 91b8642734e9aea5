package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.HaltedException;
import dev.tidemark.follow.journal.History;
import dev.tidemark.merge.shard.ShardRunner;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.recovery.NewEpoch;
import dev.tidemark.recovery.Remains;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.GatesChangedException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** Kafka is restored just before one of the calls of {@code new-epoch}, for each in turn. */
class RestoreUnderACommandTest {
  private final Run undisturbed = new Run().command(_ -> {});

  @Test
  void theHaltIsLiftedOnlyIfAllThatWasWrittenIsThere() {
    assertThat(undisturbed.isDone).isTrue();
    for (int saved = 0; saved < undisturbed.calls; saved++) {
      for (int restored = saved + 1; restored < undisturbed.calls; restored++) {
        Run run = restoring(saved, restored);

        assertThat(run.broker.binding.halt().isEmpty()).isEqualTo(run.isDone);
        if (run.isDone) {
          assertThat(run.written())
              .as("%d to %d", restored, saved)
              .isEqualTo(undisturbed.written());
        }
      }
    }
  }

  /** A backup from before an earlier restore can have any revision. */
  @Test
  void noWriteStandsInAnotherCatalogOfTheSameRevision() {
    for (int call = 0; call < undisturbed.calls; call++) {
      int restored = call;
      Run run = new Run();
      Runnable backup = Backups.of(run.broker);
      run.command(now -> {
        if (now == restored) {
          int revision = run.broker.binding.revision();
          backup.run();
          run.broker.binding = binding(revision, null);
        }
      });

      if (run.isDone) {
        assertThat(run.broker.shards).as("call %d", call).allMatch(shard -> shard.state != null);
      } else {
        assertThat(run.broker.binding.history()).isEqualTo(binding(0, null).history());
        assertThat(run.broker.tables.all()).isEqualTo(new Run().broker.tables.all());
      }
    }
  }

  @Test
  void aBlankCheckpointThatLandsInARestoredKafkaStopsItsShard() {
    Broker broker = undisturbed.broker;
    Host host = undisturbed.host;
    broker.binding = binding(5, null);
    broker.oracle.excuses.lose(0, Excuses.Lost.JOURNAL);

    broker.world.spawn(
        host,
        () ->
            assertThatThrownBy(() ->
                    ShardRunner.open(
                        0,
                        new SimulatedPipeline(broker, host),
                        () -> new SimulatedShardLog(broker, host, 0),
                        null,
                        1 << 20,
                        Path.of(".")))
                .isInstanceOf(HaltedException.class));
    broker.world.runUntil(() -> false, 10_000);

    assertThat(broker.binding.halt()).contains(Halt.of(0, Halt.WENT_BACK));
  }

  private static Run restoring(int saved, int restored) {
    Run run = new Run();
    Runnable[] backup = new Runnable[1];
    return run.command(call -> {
      if (call == saved) {
        backup[0] = Backups.of(run.broker);
      } else if (call == restored) {
        backup[0].run();
      }
    });
  }

  private static Binding binding(int revision, Halt halt) {
    return new Binding(
        "simulated", "first", 9, revision, 1, "", 1, 0, new History(5000, false, halt, null));
  }

  /** A halted pipeline with one table, which the source no longer has. */
  private static final class Run {
    final World world = new World(0);
    final Config config = Setup.draw(world, true).config();
    final Database database = new Database(world);
    final Broker broker = new Broker(world, new Oracle(world, database, true), 2);
    final Host host = new Host(Operator.NAME);
    int calls;
    boolean isDone;

    Run() {
      world.stormy = false;
      broker.oracle.excuses.stops.loseCatalog();
      broker.binding = binding(5, Halt.ofAll("it is lost"));
      Placement gone = new Placement(new TableName("public", "gone"), "p.gone", false, List.of(0));
      broker.tables.write(TableRecord.of(gone, false).withRelation(7).withVersion(1));
    }

    Run command(IntConsumer beforeCall) {
      Remains remains = watched(Remains.class, new SimulatedRemains(broker, host), beforeCall);
      world.spawn(
          host,
          () -> {
            try (Session session = new SimulatedSource(database, host).connect(host.name)) {
              NewEpoch epoch =
                  new NewEpoch(config, remains, session, "simulated", world::wallMillis);
              epoch.begin(epoch.prospect());
              isDone = true;
            } catch (SourceException | GatesChangedException | Broker.Unreachable refused) {
              isDone = false;
            }
          });
      world.runUntil(() -> false, 10_000);
      return this;
    }

    List<?> written() {
      return List.of(
          broker.tables.all(),
          broker.gates.gates(),
          broker.shards.stream().map(shard -> shard.state != null).toList());
    }

    private <T> T watched(Class<T> type, T target, IntConsumer beforeCall) {
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(),
              new Class<?>[] {type},
              (_, method, arguments) -> {
                beforeCall.accept(calls++);
                Object result = method.invoke(target, arguments);
                return method.getReturnType() == Catalog.class
                    ? watched(Catalog.class, (Catalog) result, beforeCall)
                    : result;
              }));
    }
  }
}
