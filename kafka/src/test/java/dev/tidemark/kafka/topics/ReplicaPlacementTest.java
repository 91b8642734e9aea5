package dev.tidemark.kafka.topics;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class ReplicaPlacementTest {
  private static final Map<String, String> SETTINGS = Map.of("min.insync.replicas", "2");

  private final List<NewTopic> topics = new ArrayList<>();
  private final Map<String, Long> bytes = new HashMap<>();

  @Test
  void theLargestTableHasALeaderToItselfAndTheOthersShareTheRest() {
    for (int rank = 40; rank > 0; rank--) {
      add((long) (2e9 / Math.pow(rank, 1.2)), rank == 3 ? 2 : 1);
    }
    add(1000, 1);
    List<NewTopic> chosen = choose(brokers(4, 7, 0));

    assertThat(chosen).hasSize(40).allMatch(topic -> topic.configs().equals(SETTINGS));
    long[] led = new long[7];
    for (NewTopic topic : chosen) {
      for (List<Integer> replicas : topic.replicasAssignments().values()) {
        assertThat(replicas).containsExactlyInAnyOrder(4, 5, 6);
        led[replicas.getFirst()] += bytes.get(topic.name()) / topic.replicasAssignments().size();
      }
    }
    assertThat(led[4]).isEqualTo(2_000_000_000L);
    assertThat((double) led[5] / led[6]).isBetween(0.85, 1.15);
  }

  @Test
  void equalTablesAreDealtOutEvenly() {
    for (int table = 0; table < 6; table++) {
      add(1L << 30, 1);
    }
    assertThat(choose(brokers(1, 4, 0)))
        .map(topic -> topic.replicasAssignments().get(0).getFirst())
        .containsExactly(1, 2, 3, 1, 2, 3);
  }

  @Test
  void manyBrokersGetEqualSharesAndNoPairCarriesTwoPartitions() {
    for (int table = 0; table < 9; table++) {
      add(1L << 36, 8);
    }
    for (int racks : List.of(0, 3)) {
      List<List<Integer>> partitions =
          choose(brokers(0, 24, racks)).stream()
              .flatMap(topic -> topic.replicasAssignments().values().stream())
              .toList();

      assertThat(partitions.stream().collect(groupingBy(List::getFirst, counting())).values())
          .hasSize(24)
          .containsOnly(3L);
      assertThat(
              partitions.stream().flatMap(List::stream).collect(groupingBy(id -> id, counting())))
          .allSatisfy((_, replicas) -> assertThat(replicas).isBetween(8L, 10L));
      assertThat(partitions)
          .flatMap(ids -> List.of(ids.get(0) + ">" + ids.get(1), ids.get(0) + ">" + ids.get(2)))
          .doesNotHaveDuplicates();
    }
  }

  /** Kafka deals 65 partitions out to 48 brokers so that some get twice as many as others. */
  @Test
  void brokersThatCarryMoreStagedChunksGetFewerOfTheTablesPartitions() {
    for (int table = 0; table < 5; table++) {
      add(26_000_000_000L, 26);
    }
    List<ReplicaPlacement.Staging> staging = new ArrayList<>();
    double[] gigabytes = new double[48];
    for (int shard = 0; shard < 65; shard++) {
      List<Integer> ids = List.of(shard % 48, (shard + 1) % 48, (shard + 2) % 48);
      staging.add(new ReplicaPlacement.Staging(ids, 2_000_000_000L));
      ids.forEach(id -> gigabytes[id] += 2 * 0.55);
    }
    ReplicaPlacement.choose(topics, bytes, brokers(0, 48, 0), staging).stream()
        .flatMap(topic -> topic.replicasAssignments().values().stream())
        .forEach(ids -> ids.forEach(id -> gigabytes[id]++));

    var loads = Arrays.stream(gigabytes).summaryStatistics();
    assertThat(loads.getMax() / loads.getAverage()).isLessThan(1.1);
  }

  @Test
  void replicasAreInDifferentRacksEvenIfTheRacksDifferInSize() {
    add(1L << 36, 30);
    for (List<Integer> ids : choose(brokers(0, 7, 3)).getFirst().replicasAssignments().values()) {
      assertThat(ids).map(id -> id % 3).containsExactlyInAnyOrder(0, 1, 2);
    }
  }

  /** Not every broker holds each partition then, so the choice must be as safe as Kafka's. */
  @Test
  void onFourBrokersReplicasAreInAsManyRacksAsKafkaWouldUse() {
    add(1L << 30, 1);
    add(1L << 30, 1);
    for (int racks = 1; racks <= 4; racks++) {
      List<Node> brokers = brokers(0, 4, racks);
      List<NewTopic> chosen = choose(brokers);

      assertThat(chosen).hasSize(2);
      for (NewTopic topic : chosen) {
        List<Integer> ids = topic.replicasAssignments().get(0);
        assertThat(ids).hasSize(3).doesNotHaveDuplicates();
        assertThat(ids.stream().map(id -> brokers.get(id).rack()).distinct())
            .hasSize(Math.min(racks, 3));
      }
    }
  }

  @Test
  void kafkaChoosesForOnePartitionOrTooFewBrokers() {
    add(1L << 30, 1);
    assertThat(choose(brokers(1, 5, 0))).isEmpty();
    add(1L << 30, 1);
    assertThat(choose(brokers(1, 3, 0))).isEmpty();
  }

  private static List<Node> brokers(int from, int to, int racks) {
    return IntStream.range(from, to)
        .mapToObj(id -> new Node(id, "b" + id, 9092, racks == 0 ? null : "r" + id % racks))
        .toList();
  }

  private List<NewTopic> choose(List<Node> brokers) {
    return ReplicaPlacement.choose(topics, bytes, brokers, List.of());
  }

  private void add(long size, int partitions) {
    String name = "t" + topics.size();
    topics.add(new NewTopic(name, partitions, (short) 3).configs(SETTINGS));
    bytes.put(name, size);
  }
}
