package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class QuickBrokersTest {
  private static final long LARGE = 100_000_000_000L;

  private int timings;

  @Test
  void aLargeTableAvoidsTheBrokerThatIsFarSlower() {
    assertThat(among(LARGE, _ -> "a", 3, 3, 9, 3, 4, 3)).containsExactly(0, 1, 3, 4, 5);
  }

  @Test
  void onlyTheSlowestSixthIsLeftOut() {
    assertThat(among(LARGE, _ -> "a", 3, 20, 3, 40, 3, 3, 3)).containsExactly(0, 1, 2, 4, 5, 6);
  }

  @Test
  void aMillisecondMoreIsNotSlow() {
    assertThat(among(LARGE, _ -> "a", 1, 1, 1, 1, 1, 2)).hasSize(6);
  }

  @Test
  void noRackLosesMoreThanASixthOfItsBrokers() {
    assertThat(among(LARGE, id -> "rack " + id / 2, 3, 3, 3, 3, 3, 40)).hasSize(6);
    assertThat(among(LARGE, id -> "rack " + id / 6, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 40, 40))
        .hasSize(11);
  }

  @Test
  void nothingIsTimedForASmallTableOrForFiveBrokers() {
    assertThat(among(1_000_000_000, _ -> "a", 3, 3, 3, 3, 3, 40)).hasSize(6);
    assertThat(among(LARGE, _ -> "a", 3, 3, 3, 3, 40)).hasSize(5);
    assertThat(timings).isZero();
  }

  @Test
  void theNextBatchOfTopicsGoesByTheSameTimes() {
    QuickBrokers quick = timedAs(3, 3, 3, 3, 3, 40);
    List<Node> brokers = brokers(6, _ -> "a");

    assertThat(quick.among(brokers, LARGE)).hasSize(5).isEqualTo(quick.among(brokers, LARGE));
    assertThat(timings).isOne();
  }

  private List<Integer> among(long bytes, IntFunction<String> rack, int... millis) {
    return timedAs(millis).among(brokers(millis.length, rack), bytes).stream()
        .map(Node::id)
        .toList();
  }

  private QuickBrokers timedAs(int... millis) {
    return new QuickBrokers(brokers -> {
      timings++;
      return brokers.stream()
          .collect(Collectors.toMap(one -> one, one -> Duration.ofMillis(millis[one.id()])));
    });
  }

  private static List<Node> brokers(int count, IntFunction<String> rack) {
    return IntStream.range(0, count)
        .mapToObj(id -> new Node(id, "b" + id, 9092, rack.apply(id)))
        .toList();
  }
}
