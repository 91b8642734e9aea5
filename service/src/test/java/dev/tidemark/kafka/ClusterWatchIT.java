package dev.tidemark.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.NodeReport.Fitness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A watcher that is asked again and again, as the status page's is. */
class ClusterWatchIT extends OnOpenBroker {
  @Test
  void itMissesNothingWhileANodeIsSilent() {
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "p", Map.of());
        ControlTopics control = new ControlTopics(pipeline, "node");
        ClusterWatch watch = ClusterWatch.open(pipeline)) {
      Observe.await(() -> {
        control.say(stateWithASilentNode(0));
        return watch.view().error().isPresent();
      });

      for (int number = 1; number <= 30; number++) {
        ClusterState state = stateWithASilentNode(number);
        CompletableFuture.delayedExecutor(17L * number, MILLISECONDS)
            .execute(() -> control.say(state));

        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
        Optional<String> heard;
        do {
          heard = watch.view().error();
        } while (!heard.equals(Optional.of(state.error())) && System.nanoTime() < deadlineNanos);
        assertThat(heard).contains(state.error());
      }
    }
  }

  private static ClusterState stateWithASilentNode(int number) {
    return new ClusterState(
        1,
        number,
        new Assignment("a", "a", List.of("a"), Map.of(), 0, Map.of()),
        List.of(),
        null,
        1,
        Fitness.FIT,
        Map.of(),
        List.of(),
        null,
        true,
        null,
        null,
        "state " + number);
  }
}
