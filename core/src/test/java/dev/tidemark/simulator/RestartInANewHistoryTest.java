package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.HaltedException;
import dev.tidemark.follow.relay.Relay;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.source.SourceException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A history begins with no batch that a restarted source could be compared with. A second epoch
 * costs nothing only as long as no merger can have had a transaction of the first.
 */
class RestartInANewHistoryTest {
  private static final int TRIES = 300;

  @TempDir Path spills;
  private World world;
  private Database database;
  private Broker broker;

  @Test
  void aRestartIsNoRestoreThoughAShardHasHadNoBatchYet() {
    for (int seed = 0; seed < TRIES; seed++) {
      begin(seed);
      run(seed);
      database.crash();
      finish();

      assertThat(epochsWithTransactions()).as("with a restart after %d ms", seed).hasSize(1);
    }
  }

  @Test
  void aRestartJustAfterARestoreIsNoSecondRestore() {
    for (int seed = 0; seed < TRIES; seed++) {
      begin(seed);
      restoreLater();
      run(seed);
      database.crash();
      finish();

      assertThat(epochsWithTransactions()).as("with a restart after %d ms", seed).hasSize(2);
    }
  }

  @Test
  void aSecondRestoreIsNoRestart() {
    for (int seed = 0; seed < TRIES; seed++) {
      begin(seed);
      Database.Backup backup = restoreLater();
      run(seed);
      int undone = broker.binding.epoch();
      boolean relayed = epochsWithTransactions().size() == 2;
      database.restore(backup, false);
      finish();

      assertThat(!relayed || broker.binding.epoch() > undone).as("after %d ms", seed).isTrue();
    }
  }

  /** A merger of any other run answers such a batch with a gap, even if the batch is only late. */
  @Test
  void aRelayThatFindsTheJournalLostSaysSoInOneBatchOnly() {
    begin(0);
    world.stormy = false;
    run(1000);
    database.crash();
    run(2000);
    Partition<byte[]> journal = broker.shards.getFirst().journal;
    List.copyOf(database.connections).forEach(Connection::kill);
    run(10);
    journal.trim(Long.MAX_VALUE);
    finish();

    List<Batch> batches = batches(journal).toList();
    assertThat(batches.getFirst().lineage().isBlind()).isTrue();
    assertThat(batches.subList(1, batches.size()))
        .anyMatch(batch -> !batch.entries().isEmpty())
        .noneMatch(batch -> batch.lineage().isBlind());
  }

  /** Returns the backup, which no timeline tells from the original. */
  private Database.Backup restoreLater() {
    Database.Backup backup = database.backUp();
    run(1000);
    // There is nothing to undo until a relay has got through Kafka's failures once.
    world.runUntil(() -> !epochsWithTransactions().isEmpty(), 1000);
    database.restore(backup, false);
    world.runUntil(() -> false, database.downUntil - world.now());
    return backup;
  }

  private void begin(int seed) {
    world = new World(seed);
    database = new Database(world);
    broker = new Broker(world, new Oracle(world, database, true), 3);
    Host host = new Host("node");
    world.spawn(host, () -> relay(host));
    world.spawn(host, this::write);
  }

  private void write() {
    while (true) {
      world.sleep(20);
      long txid = database.begin();
      Slice mark = Slice.of(new Mark.PauseAll(false).encode());
      database.log(txid, List.of(log -> log.mark(mark)));
      database.running.remove(txid);
    }
  }

  private void relay(Host host) {
    while (true) {
      try (Relay relay =
          new Relay(
              new SimulatedSource(database, host),
              host.name,
              new SimulatedJournalWriter(broker, host),
              new SimulatedPipeline(broker, host),
              new SimulatedPipeline(broker, host),
              (_, _, _) -> Map.of(),
              spills,
              Relay.SPLIT_BYTES)) {
        while (true) {
          relay.step(world.now());
        }
      } catch (HaltedException e) {
        broker.beginEpoch(database);
      } catch (SourceException | Broker.Unreachable e) {
        world.sleep(20);
      }
    }
  }

  /** Kafka loses some writes meanwhile. */
  private void run(long millis) {
    world.failureRate = 0.05;
    world.runUntil(() -> false, millis);
  }

  private void finish() {
    world.stormy = false;
    run(2000);
    world.end();
  }

  private static Stream<Batch> batches(Partition<byte[]> journal) {
    return LongStream.range(journal.start(), journal.end())
        .mapToObj(at -> BatchParser.parse(Slice.of(journal.get(at).orElseThrow())));
  }

  private List<Integer> epochsWithTransactions() {
    return broker.shards.stream()
        .flatMap(shard -> batches(shard.journal))
        .filter(batch -> !batch.entries().isEmpty())
        .map(Batch::lineage)
        .map(Batch.Lineage::epoch)
        .distinct()
        .toList();
  }
}
