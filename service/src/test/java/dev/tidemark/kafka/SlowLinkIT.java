package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.local.Broker;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.table.TableName;
import dev.tidemark.testing.TcpProxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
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
        assertThat(writeAndRead(proxied)).isEmpty();
      }
    }
  }

  /** Returns what has not come back. */
  private static Set<Blob> writeAndRead(String bootstrap) {
    Observe.create(bootstrap, "p", Map.of()).close();
    // What waits in a socket's buffer counts as sent, so that is kept small.
    var properties =
        Map.of("request.timeout.ms", String.valueOf(LIMIT_MILLIS), "send.buffer.bytes", "65536");
    // The journal would send so large a batch in parts, and any pattern would be compressed.
    byte[] bytes = new byte[BATCH_BYTES];
    new Random(1).nextBytes(bytes);
    Blob blob = new Blob("0".repeat(64), 1);
    try (Pipeline pipeline = Observe.create(bootstrap, "p", properties)) {
      pipeline.blobs().store(new Blob.Piece(new TableName("s", "t"), blob, 0, Slice.of(bytes)));
      return pipeline.blobs().missing(Set.of(blob));
    }
  }
}
