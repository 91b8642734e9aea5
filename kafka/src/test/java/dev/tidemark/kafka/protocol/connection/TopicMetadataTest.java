package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

/** Of five brokers, 0 and 1 are cut off. They do not know that 3 has replaced 0 as the leader. */
class TopicMetadataTest {
  @Test
  void twoBrokersThatAreOutOfDateDoNotSettleWhoLeads() {
    assertThat(leadersHeard(Set.of(0, 1, 2, 3, 4))).containsExactly(0, 3, 3);
  }

  @Test
  void aReplicaMayBeSilentOnceKafkaHasGivenItUp() {
    assertThat(leadersHeard(Set.of(0, 1, 3))).isEmpty();

    List<MetadataResponse> answers =
        askAround(
            new Node(0, "b0", 9092),
            broker ->
                switch (broker.id()) {
                  case 0, 1 -> ledBy(0, List.of(0, 3, 4), 5);
                  case 3 -> without(ledBy(3, List.of(0, 3, 4), 5), Set.of(0, 1, 4));
                  default -> null;
                });
    assertThat(leaders(answers)).containsExactly(0, 3);
  }

  @Test
  void aNodeThatIsCutOffWithThemGetsNoAnswer() {
    assertThat(leadersHeard(Set.of(0, 1))).isEmpty();
  }

  @Test
  void twoCutOffBrokersThatNoLongerHaveThePartitionGiveNoAnswer() {
    assertThat(leadersHeard(Set.of(0, 1, 2, 3, 4), List.of(0, 1, 2), List.of(2, 3, 4))).contains(3);
  }

  @Test
  void twoCutOffBrokersThatKnowOfOnlyOneOtherGiveNoAnswer() {
    List<MetadataResponse> answers =
        askAround(
            new Node(0, "b0", 9092),
            broker ->
                broker.id() < 2 ? ledBy(0, List.of(0, 1, 2), 3) : ledBy(3, List.of(2, 3, 4), 5));

    assertThat(leaders(answers)).contains(3);
  }

  @Test
  void twoCutOffBrokersGiveNoAnswerEvenIfTheOneOtherThatTheyKnowIsOutOfReach() {
    assertThat(
            askAround(
                new Node(0, "b0", 9092),
                broker -> broker.id() < 2 ? ledBy(0, List.of(0, 1, 2), 3) : null))
        .isEmpty();
  }

  /** Broker 2 took over from 0, and was then cut off in its turn. */
  @Test
  void twoGroupsOfBrokersThatWereCutOffInTurnGiveNoAnswer() {
    List<MetadataResponse> answers =
        askAround(
            new Node(0, "b0", 9092),
            broker ->
                switch (broker.id()) {
                  case 0, 1 -> ledBy(0, List.of(0, 1, 2), 5);
                  case 2 -> ledBy(2, List.of(2, 3, 4), 5);
                  default -> null;
                });

    assertThat(leaders(answers)).isEmpty();
  }

  /** Each of the brokers 0 to 3 was cut off as it led, and the partition then moved on by one. */
  @Test
  void whicheverBrokersAreInReachTheTrueLeaderIsHeardOrNone() {
    IntFunction<MetadataResponse> view =
        broker -> {
          int leader = Math.min(broker, 4);
          return ledBy(leader, List.of(leader, leader + 1, leader + 2), 7);
        };
    for (int subset = 0; subset < 1 << 7; subset++) {
      int reachable = subset;
      for (int first = 0; first < 7; first++) {
        List<Integer> heard =
            leaders(
                askAround(
                    new Node(first, "b" + first, 9092),
                    broker ->
                        (reachable >> broker.id() & 1) == 1 ? view.apply(broker.id()) : null));
        if (reachable >> 4 == 7 && (reachable >> first & 1) == 1) {
          assertThat(heard).contains(4);
        } else {
          assertThat(heard).isEmpty();
        }
      }
    }
  }

  @Test
  void onlyAPartitionsOwnReplicasAreAskedAndAllAtOnce() {
    assertThat(turns(List.of(new TopicPartition("t", 7)))).containsExactly(1, 3);
  }

  @Test
  void allReplicasAreAskedAboutAWholeTopicOrAPartitionThatMayBeNew() {
    assertThat(turns(List.of())).containsExactly(1, 47);
    assertThat(turns(List.of(new TopicPartition("t", 7), new TopicPartition("t", 48))))
        .containsExactly(1, 47);
  }

  private static List<MetadataResponse> askAround(
      Node first, Function<Node, MetadataResponse> ask) {
    return TopicMetadata.askAround(
        List.of(first), List.of(new TopicPartition("t", 0)), each(ask), (_, _) -> true);
  }

  private static Function<List<Node>, Map<Node, MetadataResponse>> each(
      Function<Node, MetadataResponse> ask) {
    return brokers -> {
      Map<Node, MetadataResponse> answers = new HashMap<>();
      brokers.forEach(broker -> answers.computeIfAbsent(broker, ask));
      return answers;
    };
  }

  /** How many of 48 brokers are asked at each turn, about a topic with a partition led by each. */
  private static List<Integer> turns(List<TopicPartition> partitions) {
    List<Integer> turns = new ArrayList<>();
    List<MetadataResponsePartition> all =
        IntStream.range(0, 48)
            .mapToObj(index ->
                new MetadataResponsePartition()
                    .setPartitionIndex(index)
                    .setLeaderId(index)
                    .setReplicaNodes(List.of(index, (index + 1) % 48, (index + 2) % 48)))
            .toList();
    MetadataResponse view = ledBy(0, List.of(), 48);
    view.data().topics().find("t").setPartitions(all);
    List<MetadataResponse> answers =
        TopicMetadata.askAround(
            List.of(new Node(0, "b0", 9092)),
            partitions,
            brokers -> {
              turns.add(brokers.size());
              return each(_ -> view).apply(brokers);
            },
            (_, _) -> true);
    assertThat(answers).isNotEmpty();
    return turns;
  }

  private static MetadataResponse without(MetadataResponse answer, Set<Integer> givenUp) {
    answer.data().brokers().removeIf(broker -> givenUp.contains(broker.nodeId()));
    return answer;
  }

  private static List<Integer> leadersHeard(Set<Integer> reachable) {
    return leadersHeard(reachable, List.of(0, 3, 4), List.of(0, 3, 4));
  }

  private static List<Integer> leadersHeard(
      Set<Integer> reachable, List<Integer> formerReplicas, List<Integer> replicas) {
    IntFunction<MetadataResponse> view =
        broker -> broker < 2 ? ledBy(0, formerReplicas, 5) : ledBy(3, replicas, 5);
    return leaders(
        askAround(
            new Node(0, "b0", 9092),
            broker -> reachable.contains(broker.id()) ? view.apply(broker.id()) : null));
  }

  private static List<Integer> leaders(List<MetadataResponse> answers) {
    return answers.stream()
        .map(answer -> answer.buildCluster().leaderFor(new TopicPartition("t", 0)).id())
        .toList();
  }

  private static MetadataResponse ledBy(int leader, List<Integer> replicas, int brokers) {
    MetadataResponseData answer = new MetadataResponseData();
    for (int id = 0; id < brokers; id++) {
      answer
          .brokers()
          .add(new MetadataResponseBroker().setNodeId(id).setHost("b" + id).setPort(9092));
    }
    var partition = new MetadataResponsePartition().setLeaderId(leader).setReplicaNodes(replicas);
    answer.topics().add(new MetadataResponseTopic().setName("t").setPartitions(List.of(partition)));
    return new MetadataResponse(answer, ApiKeys.METADATA.latestVersion());
  }
}
