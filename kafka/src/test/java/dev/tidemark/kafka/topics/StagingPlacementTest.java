package dev.tidemark.kafka.topics;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class StagingPlacementTest {
  private static final int SHARDS = 64;

  @Test
  void fromFourBrokersOnEachShardCanAvoidAnyOneOfThem() {
    for (int brokers = 4; brokers <= 20; brokers++) {
      for (List<List<Integer>> shard : place(brokers, 0)) {
        assertThat(IntStream.range(0, brokers))
            .allMatch(id -> shard.stream().anyMatch(replicas -> !replicas.contains(id)));
      }
    }
  }

  @Test
  void onThreeBrokersEachShardCanHaveAnyOneAsItsLeader() {
    assertThat(place(3, 0))
        .allSatisfy(shard -> assertThat(shard).map(List::getFirst).contains(0, 1, 2));
  }

  @Test
  void manyBrokersHoldEqualSharesAndNoneHoldsTwoPartitionsOfAShard() {
    List<List<Integer>> shards =
        place(48, 0).stream().map(shard -> shard.stream().flatMap(List::stream).toList()).toList();

    assertThat(shards).allSatisfy(ids -> assertThat(ids).hasSize(12).doesNotHaveDuplicates());
    assertThat(shards.stream().flatMap(List::stream).collect(groupingBy(id -> id, counting())))
        .allSatisfy((_, replicas) -> assertThat(replicas).isBetween(15L, 17L));
  }

  @Test
  void aPartitionsReplicasAreInDifferentRacks() {
    for (List<List<Integer>> shard : place(7, 3)) {
      assertThat(shard.subList(1, 4))
          .allSatisfy(ids -> assertThat(ids).map(id -> id % 3).containsExactlyInAnyOrder(0, 1, 2));
    }
  }

  /** By shard, the replicas of its own partition and then those of its three further ones. */
  private static List<List<List<Integer>>> place(int count, int racks) {
    List<Node> brokers =
        IntStream.range(0, count)
            .mapToObj(id -> new Node(id, "b" + id, 9092, racks == 0 ? null : "r" + id % racks))
            .toList();
    List<List<Integer>> own =
        IntStream.range(0, SHARDS)
            .mapToObj(shard -> List.of(shard % count, (shard + 1) % count, (shard + 2) % count))
            .toList();
    List<List<List<Integer>>> shards = new ArrayList<>();
    own.forEach(replicas -> shards.add(new ArrayList<>(List.of(replicas))));
    StagingPlacement.choose(own, 3, brokers, new Random(count))
        .forEach((partition, replicas) -> shards.get(partition / 3).add(replicas));
    return shards;
  }
}
