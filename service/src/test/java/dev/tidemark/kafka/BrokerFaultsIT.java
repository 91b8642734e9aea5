package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard writes numbered rows, and takes itself over after each failure, while brokers die. */
class BrokerFaultsIT {
  private static final int ROWS_PER_COMMIT = 50;

  private final AtomicLong committed = new AtomicLong();
  private final AtomicBoolean stop = new AtomicBoolean();

  @Test
  void aLoneBrokerThatIsKilledLosesAndRepeatsNothing(@TempDir Path directory) {
    try (Broker broker = Brokers.start(directory)) {
      survive(List.of(broker));
    }
  }

  @Test
  @Tag("long")
  void eachOfThreeBrokersMayBeKilled(@TempDir Path directory) {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    try {
      survive(brokers);
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  @Test
  void aBrokerThatIsGoneIsNamedAndDoesNotHoldUpClosing(@TempDir Path directory) {
    try (Broker broker = Brokers.start(directory)) {
      Observe.create(broker.bootstrap(), "gone", Map.of()).close();
      Map<String, String> impatient =
          Map.of("request.timeout.ms", "1000", "default.api.timeout.ms", "1000");
      try (Pipeline hasty =
              Pipeline.open(new KafkaOptions("gone", broker.bootstrap(), impatient, 2, false));
          Pipeline patient =
              Observe.create(
                  broker.bootstrap(),
                  "gone",
                  Map.of("request.timeout.ms", "600000", "default.api.timeout.ms", "600000"))) {
        ShardLog log = patient.openShard(0, "a");
        Observe.commit(patient, log, 1);
        broker.close();
        log.commit(new byte[1], null, null);
        assertThat(CompletableFuture.runAsync(log::close)).succeedsWithin(Duration.ofSeconds(30));
        for (Runnable call :
            List.<Runnable>of(
                () -> ByHand.check(hasty),
                hasty.catalog()::routes,
                () -> hasty.openShard(0, "b"))) {
          assertThatThrownBy(call::run)
              .isInstanceOf(PipelineException.class)
              .hasMessageContainingAll(broker.bootstrap(), "does not answer");
        }
      }
    }
  }

  private void survive(List<Broker> brokers) {
    try (Pipeline pipeline = Observe.create(brokers.getFirst().bootstrap(), "p", Map.of())) {
      List<Lane> lanes =
          IntStream.range(0, 4)
              .mapToObj(index ->
                  new Lane(Samples.capture(Samples.placement("p", "t" + index, 0), Format.JSON), 0))
              .toList();
      pipeline
          .catalog()
          .add(
              lanes.stream()
                  .map(lane -> new Catalog.Route(1, lane.capture().placement()))
                  .toList());
      ByHand.createTopics(
          pipeline, lanes.stream().map(lane -> lane.capture().placement()).toList());
      assertThat(ByHand.check(pipeline)).isEmpty();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> write(pipeline, lanes), Thread.ofPlatform()::start);
      try {
        for (Broker broker : brokers) {
          awaitCommits(writer);
          broker.close();
          if (brokers.size() > 1) {
            awaitCommits(writer);
          }
          broker.restart();
        }
        awaitCommits(writer);
      } finally {
        stop.set(true);
      }
      writer.join();
      try (ShardLog log = pipeline.openShard(0, "last")) {
        long rows = savedSeq(log);
        assertThat(rows).isGreaterThanOrEqualTo(committed.get());
        for (Lane lane : lanes) {
          assertThat(Observe.emitted(pipeline, lane, 1, Long.MAX_VALUE)).hasSize((int) rows);
          assertThat(Observe.committed(pipeline, lane.capture().placement().topic(), 0))
              .hasSize((int) rows);
        }
      }
    }
  }

  private void awaitCommits(CompletableFuture<Void> writer) {
    long wanted = committed.get() + 20 * ROWS_PER_COMMIT;
    Observe.await(() -> writer.isDone() || committed.get() >= wanted);
    assertThat(writer).isNotDone();
  }

  private void write(Pipeline pipeline, List<Lane> lanes) {
    while (!stop.get()) {
      try (ShardLog log = pipeline.openShard(0, "writer")) {
        long seq = savedSeq(log);
        assertThat(seq).isGreaterThanOrEqualTo(committed.get());
        while (!stop.get()) {
          for (int row = 0; row < ROWS_PER_COMMIT; row++) {
            seq++;
            for (Lane lane : lanes) {
              log.output()
                  .change(lane, Samples.insert(seq, seq, Samples.image("1")), RecordFlags.EXACT);
            }
          }
          Observe.commit(pipeline, log, seq);
          committed.set(seq);
        }
      } catch (PipelineException e) {
        System.out.println("taking the shard over: " + e.getMessage());
      }
    }
  }

  private static long savedSeq(ShardLog log) {
    return log.recover().map(saved -> Long.parseLong(saved.place().text())).orElse(0L);
  }
}
