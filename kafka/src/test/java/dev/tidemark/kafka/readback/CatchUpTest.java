package dev.tidemark.kafka.readback;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  private static final TopicPartition PARTITION = new TopicPartition("progress", 0);
  private static final List<TopicPartition> ALL = List.of(PARTITION);

  private final TrimmedLog log = new TrimmedLog();
  private final CatchUp catchUp = new CatchUp(log);

  @Test
  void aTrimPastTheEndThatItWasToldIsNoProgress() {
    catchUp.rewind(ALL);
    assertThat(catchUp.isDone()).isFalse();

    log.seek(PARTITION, 10);
    assertThat(catchUp.isDone()).isTrue();
  }

  @Test
  void aTrimThatOvertakesTheReaderIsNoProgress() {
    catchUp.rewind(ALL);
    catchUp.rewind(ALL);
    assertThat(catchUp.isDone()).isFalse();
  }

  @Test
  void aLaterOneUndoesNothing() {
    catchUp.rewind(ALL);
    log.seek(PARTITION, 10);
    assertThat(catchUp.isDone()).isTrue();

    catchUp.rewind(ALL);
    assertThat(catchUp.isDone()).isTrue();
  }

  /** It holds ten records, which have all been replaced just after it has told its end. */
  private static final class TrimmedLog extends MockConsumer<byte[], byte[]> {
    private long start;

    TrimmedLog() {
      super("none");
      assign(ALL);
      updateBeginningOffsets(Map.of(PARTITION, start));
    }

    @Override
    public synchronized Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> asked) {
      start += 10;
      updateBeginningOffsets(Map.of(PARTITION, start));
      return Map.of(PARTITION, start);
    }
  }
}
