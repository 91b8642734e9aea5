package dev.tidemark.local.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class SocketOwnerTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "::1"})
  void onlyAnOpenConnectionHasAnOwner(String host) throws IOException {
    InetAddress address = InetAddress.getByName(host);
    assumeTrue(NetworkInterface.getByInetAddress(address) != null);
    try (ServerSocket listener = new ServerSocket(0, 1, address)) {
      Socket client = new Socket(address, listener.getLocalPort());
      var from = (InetSocketAddress) client.getLocalSocketAddress();
      var to = (InetSocketAddress) listener.getLocalSocketAddress();
      assertThat(SocketOwner.of(from, to))
          .contains(Files.getAttribute(directory, "unix:uid").toString());
      assertThat(SocketOwner.of(to, new InetSocketAddress(address, 1))).as("a listener").isEmpty();
      client.close();
      assertThat(SocketOwner.of(from, to)).as("a remnant").isEmpty();
    }
  }
}
