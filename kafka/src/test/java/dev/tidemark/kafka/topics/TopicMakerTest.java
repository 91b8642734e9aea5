package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

class TopicMakerTest {
  private static final int CONTROLLERS_LIMIT = 10_000;

  @Test
  void noRequestForNewTopicsPassesTheControllersLimit() {
    Map<String, String> settings = TopicSettings.common(3);
    List<NewTopic> topics =
        IntStream.range(0, 200)
            .mapToObj(index -> new NewTopic("t" + index, 48, (short) 3).configs(settings))
            .toList();

    List<List<NewTopic>> requests = TopicMaker.inRequests(topics);

    assertThat(requests.stream().flatMap(List::stream)).containsExactlyElementsOf(topics);
    assertThat(requests)
        .hasSize(2)
        .allMatch(some -> some.size() * (1 + 48 + settings.size()) <= CONTROLLERS_LIMIT);
  }

  @Test
  void noRequestForMorePartitionsPassesTheControllersLimit() {
    var growth =
        IntStream.range(0, 200)
            .mapToObj(index -> Map.entry("t" + index, NewPartitions.increaseTo(1000)))
            .toList();

    assertThat(TopicMaker.inRequests(growth))
        .allMatch(some -> some.size() * 1000 <= CONTROLLERS_LIMIT);
  }

  @Test
  void aShortageOfBrokersIsWaitedOutOnlyOnce() {
    AtomicLong nanos = new AtomicLong();
    BrokerShortage shortage = new BrokerShortage(nanos::get);

    assertThat(shortage.mayPass()).isTrue();
    nanos.set(BrokerShortage.LONGEST_SHUTDOWN.toNanos());
    assertThat(shortage.mayPass()).isFalse();
    assertThat(shortage.mayPass()).isFalse();
    shortage.end();
    assertThat(shortage.mayPass()).isTrue();
  }
}
