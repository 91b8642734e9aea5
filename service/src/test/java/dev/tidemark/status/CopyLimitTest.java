package dev.tidemark.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Effort;
import dev.tidemark.cluster.NodeReport;
import dev.tidemark.model.progress.TableState;
import java.util.List;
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
            Samples.report(cap, new Effort(cpu, reading), megabytes * 1_000_000, capacity));

    assertThat(new StatusText(9, 9).lines(status).get(2)).startsWith("bound by the " + words);
    assertThat(status.json()).contains("\"copy_limit\":{\"part\":\"" + words.split(":", 2)[0]);
  }

  @Test
  void saysNothingWithoutACopyOrBeforeAnyRead() {
    NodeReport full = Samples.report("none", new Effort(990, 0), 0, 9);
    NodeReport idle = Samples.report("none", Effort.NONE, 0, 9);

    assertThat(status(TableState.LIVE, full).copyLimit()).isNull();
    assertThat(status(TableState.COPYING, idle).copyLimit()).isNull();
  }

  private static Status status(TableState state, NodeReport node) {
    var lane = Samples.lane(Samples.placement("big", 0), 0, state, 10, "#...");
    return Samples.status(Samples.NOW_MILLIS, List.of(lane), node);
  }
}
