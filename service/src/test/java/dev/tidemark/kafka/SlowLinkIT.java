package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.BatchParts;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.local.Broker;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.testing.TcpProxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One batch needs twice as long to cross the link as a request may go unanswered. */
class SlowLinkIT {
  private static final int BYTES_PER_MILLI = 4000;
  private static final int LIMIT_MILLIS = 5000;
  private static final int BATCH_BYTES = 2 * LIMIT_MILLIS * BYTES_PER_MILLI;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBatchThatKeepsMovingArrives(boolean slowUpload, @TempDir Path directory) {
    InetSocketAddress address = CutOffBrokerIT.freeAddress();
    try (TcpProxy proxy = new TcpProxy(address.getPort())) {
      proxy.watch(() ->
          (request, _, length) ->
              Thread.sleep(request == slowUpload ? length / BYTES_PER_MILLI : 0));
      String proxied = "127.0.0.1:" + proxy.port();
      var settings =
          new BrokerSettings(
              directory,
              List.of(address),
              List.of(CutOffBrokerIT.freeAddress()),
              0,
              Map.of("advertised.listeners", "CLIENT://" + proxied));
      try (Broker broker = new Broker(settings)) {
        broker.launch();
        broker.awaitReady();
        assertThat(writeAndRead(proxied)).containsExactly(BATCH_BYTES);
      }
    }
  }

  private static List<Integer> writeAndRead(String bootstrap) {
    Observe.create(bootstrap, "p", Map.of()).close();
    // What waits in a socket's buffer counts as sent, so that is kept small.
    var properties =
        Map.of("request.timeout.ms", String.valueOf(LIMIT_MILLIS), "send.buffer.bytes", "65536");
    List<Integer> sizes = new ArrayList<>();
    try (Pipeline pipeline = Observe.create(bootstrap, "p", properties);
        JournalWriter writer = pipeline.journalWriter();
        BatchParts parts = new BatchParts();
        ShardLog log = pipeline.openShard(0, "a")) {
      writer.append(0, new byte[BATCH_BYTES]);
      await(() -> writer.durable() == 1);
      log.seek(-1);
      await(() -> {
        log.poll(50)
            .forEach(
                stored -> parts.join(stored).ifPresent(whole -> sizes.add(whole.batch().length())));
        return !sizes.isEmpty();
      });
    }
    return sizes;
  }
}
