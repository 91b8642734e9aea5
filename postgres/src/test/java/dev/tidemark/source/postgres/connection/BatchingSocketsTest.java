package dev.tidemark.source.postgres.connection;

import static jdk.net.ExtendedSocketOptions.TCP_KEEPCOUNT;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPINTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class BatchingSocketsTest {
  /** The wait for a new slot has no other limit. */
  @Test
  void keepalivesFindADeadLinkWithinAMinute() throws IOException {
    try (Socket socket = new BatchingSockets().createSocket()) {
      int probingSeconds = socket.getOption(TCP_KEEPINTERVAL) * socket.getOption(TCP_KEEPCOUNT);

      assertThat(socket.getOption(TCP_KEEPIDLE) + probingSeconds).isLessThanOrEqualTo(60);
    }
  }
}
