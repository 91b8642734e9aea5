package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.model.progress.ProgressView;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NonBlockingProgressTest {
  @Test
  void aPlannerDoesNotWaitForTheProgressTopic() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Pipeline pipeline =
            Pipeline.open(
                new KafkaOptions("p", "127.0.0.1:" + silent.getLocalPort(), Map.of(), 1, false))) {
      ProgressView progress = pipeline.progressSoFar();
      assertThat(progress.pos(0)).isZero();
      assertThat(progress.shard(0)).isEmpty();
    }
  }
}
