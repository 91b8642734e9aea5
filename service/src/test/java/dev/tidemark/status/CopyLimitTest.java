package dev.tidemark.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Effort;
import dev.tidemark.cluster.NodeReport;
import dev.tidemark.cluster.ReadRate;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyLimitTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          all   | 990 | 4000 | 400 | 9 | source: reading is capped; raise source.max_read_mb_s
          brake | 990 | 4000 | 400 | 9 | source: the copy gives way to its writers
          none  | 990 | 4000 |  40 | 9 | nodes: the cores of 1 of 1 node are full
          none  | 300 | 4000 |  40 | 9 | source: it sends each reader only 9.5 MiB/s
          none  | 300 | 3500 | 400 | 9 | connections: 4 of 4 readers busy; raise source.max_conn
          none  | 300 | 3500 | 400 | 4 | nodes: 4 of 4 readers busy, and the heaps hold no more
          none  | 300 | 1000 | 100 | 9 | brokers: the readers wait for Kafka
          """)
  void namesThePartThatBinds(
      String cap, int cpu, int reading, long megabytes, int capacity, String words) {
    Status status =
        status(
            TableState.COPYING,
            Samples.report(cap, new Effort(cpu, reading, 0), megabytes * 1_000_000, capacity));

    assertThat(new StatusText(9, 9).lines(status).get(2)).startsWith("bound by the " + words);
    assertThat(status.json()).contains("\"copy_limit\":{\"part\":\"" + words.split(":", 2)[0]);
  }

  /** The first shards each have a partition of the table that is being copied. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
           600  700  800  900 | 4 | brokers: the readers wait for Kafka
           600  700 3700  900 | 4 | brokers: shard 2 trails the others by 3.0 s
           600  700  800 9000 | 3 | brokers: the readers wait for Kafka
          4600 4700 4800 6500 | 4 | lag: live changes take 4.7 s
           600  700  800  900 | 1 | partitions: what is left to copy has 1 partition
          """)
  void tellsFromTheShardsLagsWhyReadersAreIdle(String lags, int partitions, String words) {
    Placement table =
        Samples.placement("big", IntStream.range(0, partitions).boxed().toArray(Integer[]::new));
    List<Optional<ShardProgress>> shards = new ArrayList<>();
    for (String lag : lags.split(" +", -1)) {
      int shard = shards.size();
      List<LaneProgress> lanes =
          shard < partitions
              ? List.of(Samples.lane(table, shard, TableState.COPYING, 10, "#..."))
              : List.of();
      shards.add(Samples.shard(shard, 100, Long.parseLong(lag), lanes));
    }
    NodeReport node = Samples.report("none", new Effort(300, 1000, 0), 100_000_000, 9);
    Status status =
        new StatusBuilder(shards, Samples.cluster(1L << 33, node), Samples.NOW_MILLIS)
            .build("orders", List.of(table), Optional.empty());

    assertThat(status.copyLimit().sentence()).startsWith("bound by the " + words);
  }

  @ParameterizedTest
  @CsvSource({"400, brokers", "4, source"})
  void aCappedServerIsTheLimitOnlyIfItServesMostOfTheReads(long standbyMegabytes, String part) {
    Map<String, ReadRate> rates =
        Map.of(
            "primary", new ReadRate(8_000_000, true),
            "standby", new ReadRate(standbyMegabytes * 1_000_000, false));
    NodeReport node = Samples.report(false, rates, new Effort(300, 1000, 0), 9);

    assertThat(status(TableState.COPYING, node).copyLimit().part()).isEqualTo(part);
  }

  @Test
  void saysNothingWithoutACopyOrBeforeAnyRead() {
    NodeReport full = Samples.report("none", new Effort(990, 0, 0), 0, 9);
    NodeReport idle = Samples.report("none", Effort.NONE, 0, 9);

    assertThat(status(TableState.LIVE, full).copyLimit()).isNull();
    assertThat(status(TableState.COPYING, idle).copyLimit()).isNull();
  }

  private static Status status(TableState state, NodeReport node) {
    var lane = Samples.lane(Samples.placement("big", 0), 0, state, 10, "#...");
    return Samples.status(Samples.NOW_MILLIS, List.of(lane), node);
  }
}
