package dev.tidemark.kafka.staging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class WriteTimesTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int SLOW = 0;

  private final List<StagingPartition> partitions = new ArrayList<>();
  private final Random random = new Random(1);
  private long nowNanos;
  private final WriteTimes times = new WriteTimes(() -> nowNanos);

  @Test
  void fewWritesWaitForASlowBroker() {
    List<StagingPartition> choices = onSixBrokers();

    assertThat(write(choices, 1000, WriteTimesTest::besideASlowBroker))
        .filteredOn(one -> one.brokers().contains(SLOW))
        .hasSizeLessThan(20);
  }

  @Test
  void aBrokerThatIsQuickAgainGetsItsShareAgain() {
    List<StagingPartition> choices = onSixBrokers();
    write(choices, 100, WriteTimesTest::besideASlowBroker);
    write(choices, 1000, _ -> 50);

    assertThat(write(choices, 1000, _ -> 50))
        .filteredOn(one -> one.brokers().contains(SLOW))
        .hasSizeGreaterThan(200);
  }

  @Test
  void whatOneShardHasLearnedOfABrokerServesAnother() {
    write(onSixBrokers(), 20, WriteTimesTest::besideASlowBroker);
    List<StagingPartition> others = List.of(partition(0, 4, 5), partition(3, 4, 5));

    assertThat(write(others, 10, WriteTimesTest::besideASlowBroker)).containsOnly(others.getLast());
  }

  @Test
  void whereEveryPartitionHasTheFarBrokerFewWritesHaveItAsTheirLeader() {
    List<StagingPartition> choices =
        List.of(partition(0, 1, 2), partition(1, 2, 0), partition(2, 0, 1));

    assertThat(write(choices, 1000, one -> one.leader() == SLOW ? 300 : 100))
        .filteredOn(one -> one.leader() == SLOW)
        .hasSizeLessThan(50);
  }

  @Test
  void writesThatAreOpenTogetherAreSpreadOverEqualPartitions() {
    List<StagingPartition> choices = onSixBrokers();

    assertThat(Stream.generate(() -> times.begin(choices).partition()).limit(choices.size()))
        .doesNotHaveDuplicates();
  }

  private static long besideASlowBroker(StagingPartition partition) {
    return partition.brokers().contains(SLOW) ? 1000 : 50;
  }

  private List<StagingPartition> onSixBrokers() {
    return List.of(partition(0, 1, 2), partition(3, 4, 5), partition(1, 3, 0), partition(5, 2, 4));
  }

  private StagingPartition partition(Integer... brokers) {
    var id = new TopicPartition("chunks", partitions.size());
    partitions.add(new StagingPartition(id, brokers[0], List.of(brokers)));
    return partitions.getLast();
  }

  /** Makes so many writes in turn, and returns where each went. */
  private List<StagingPartition> write(
      List<StagingPartition> choices, int count, ToLongFunction<StagingPartition> millis) {
    List<StagingPartition> chosen = new ArrayList<>();
    List<StagingPartition> shuffled = new ArrayList<>(choices);
    while (chosen.size() < count) {
      Collections.shuffle(shuffled, random);
      WriteTimes.Write write = times.begin(shuffled);
      chosen.add(partitions.get(write.partition().partition()));
      nowNanos += millis.applyAsLong(chosen.getLast()) * MILLISECOND;
      write.end();
    }
    return chosen;
  }
}
