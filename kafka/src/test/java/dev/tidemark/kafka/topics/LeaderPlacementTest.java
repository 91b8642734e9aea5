package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

class LeaderPlacementTest {
  private static final Map<String, String> SETTINGS = Map.of("min.insync.replicas", "2");

  private final List<NewTopic> topics = new ArrayList<>();
  private final Map<String, Long> bytes = new HashMap<>();

  @Test
  void theLargestTableHasALeaderToItselfAndTheOthersShareTheRest() {
    for (int rank = 40; rank > 0; rank--) {
      add((long) (2e9 / Math.pow(rank, 1.2)), rank == 3 ? 2 : 1);
    }
    add(1000, 1);
    List<NewTopic> chosen = LeaderPlacement.choose(topics, bytes, List.of(4, 5, 6));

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
    assertThat(LeaderPlacement.choose(topics, bytes, List.of(1, 2, 3)))
        .map(topic -> topic.replicasAssignments().get(0).getFirst())
        .containsExactly(1, 2, 3, 1, 2, 3);
  }

  @Test
  void kafkaChoosesWhereItAlsoChoosesTheReplicas() {
    add(1L << 30, 1);
    add(1L << 30, 1);
    assertThat(LeaderPlacement.choose(topics, bytes, List.of(1, 2, 3, 4))).isEmpty();
    assertThat(LeaderPlacement.choose(topics, bytes, List.of(1, 2))).isEmpty();
  }

  private void add(long size, int partitions) {
    String name = "t" + topics.size();
    topics.add(new NewTopic(name, partitions, (short) 3).configs(SETTINGS));
    bytes.put(name, size);
  }
}
