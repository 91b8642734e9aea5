package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.protocol.connection.Waits;
import dev.tidemark.kafka.protocol.send.StepTimes.Step;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class StepTimesTest {
  private long nowNanos;
  private final Waits waits = new Waits();
  private final StepTimes times = new StepTimes(waits, () -> nowNanos);

  @Test
  void aSlowCommitIsLoggedWithItsLongestStepAndThatStepsSlowestBroker() {
    takes(Step.JOIN, 3000, 1);
    waits.add(broker(2), 100);
    takes(Step.MARKERS, 4000, 3);

    assertThat(logOfCommit())
        .contains("A commit for id took 7000 ms; 4000 ms went on its markers, mostly on broker 3")
        .contains("given up brokers [4]");
  }

  @Test
  void neitherIdleTimeNorAnEarlierCommitMakesACommitSlow() {
    takes(Step.RECORDS, 4000, 1);
    assertThat(logOfCommit()).isEmpty();
    takes(Step.IDLE, 60_000, 1);
    takes(Step.RECORDS, 4000, 1);

    assertThat(logOfCommit()).isEmpty();
  }

  private void takes(Step step, long millis, int broker) {
    waits.add(broker(broker), millis);
    nowNanos += millis * 1_000_000;
    times.ended(step);
  }

  private static Node broker(int id) {
    return new Node(id, "b" + id, 9092);
  }

  private String logOfCommit() {
    PrintStream console = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      times.committed("id", 1, Set.of(4));
    } finally {
      System.setErr(console);
    }
    return log.toString(UTF_8);
  }
}
