package dev.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);

  private final Endless kafka = new Endless();
  private final List<Long> offsets = new ArrayList<>();

  @AutoClose
  private final Topics topics = new ReadAhead(kafka, task -> new Thread(task).start(), 1);

  @Test
  void whatWasFetchedBeforeAPartitionWasMovedIsDropped() {
    poll();
    poll();
    topics.read(Map.of(PARTITION, 70L));
    for (int polls = 0; polls < 3; polls++) {
      poll();
    }
    assertThat(offsets).containsExactly(0L, 1L, 70L, 71L);
  }

  @Test
  void aFailureLosesNoRecordAndVouchesForNone() {
    kafka.failsAt = 2;
    poll();
    assertThatThrownBy(this::poll).isInstanceOf(TimeoutException.class);
    assertThatThrownBy(topics::identity).isInstanceOf(TimeoutException.class);
    poll();
    assertThat(offsets).containsExactly(0L, 1L, 2L);
  }

  @Test
  void theIdentityIsThatFromAfterTheLastRecordsWereFetched() {
    for (int fetched = 1; fetched <= 100; fetched++) {
      poll();
      assertThat(topics.identity().id()).isEqualTo("after " + fetched);
    }
  }

  private void poll() {
    topics.poll(
        Duration.ZERO,
        Set.of(),
        new Topics.Receiver() {
          @Override
          public void records(
              TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long next) {
            records.forEach(record -> offsets.add(record.offset()));
          }

          @Override
          public void trimmed(TopicPartition partition, long startOffset) {
            throw new AssertionError("nothing is deleted");
          }
        });
  }

  /** One partition, which gives one record in each poll. */
  private static final class Endless implements Topics {
    long failsAt = -1;
    private long next;

    @Override
    public Identity identity() {
      if (next == failsAt) {
        throw new TimeoutException();
      }
      return new Identity("after " + next, 1, "");
    }

    @Override
    public void read(Map<TopicPartition, Long> offsets) {
      next = offsets.get(PARTITION);
    }

    @Override
    public void poll(Duration timeout, Set<TopicPartition> paused, Receiver receiver) {
      var record = new ConsumerRecord<byte[], byte[]>("t", 0, next++, null, null);
      receiver.records(PARTITION, List.of(record), next);
    }

    @Override
    public Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<TopicPartition, Long> confirmedEnds(Collection<TopicPartition> partitions) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean endCommitted(Map<TopicPartition, Long> ends) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
