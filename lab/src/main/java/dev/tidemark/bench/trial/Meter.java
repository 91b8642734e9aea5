package dev.tidemark.bench.trial;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.config.Addresses;
import dev.tidemark.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.net.URLConnection;
import tools.jackson.databind.json.JsonMapper;

/** Tells a trial on another machine the {@link Usage} of one process. It takes no input. */
public final class Meter {
  private static final JsonMapper JSON = new JsonMapper();
  private static final int TIMEOUT_MILLIS = 10_000;

  private Meter() {}

  /** Serves until the process ends. Bytes are those of the interface that has this address. */
  public static void serve(InetSocketAddress listen, ProcessHandle process) {
    try {
      var address = new InetSocketAddress(listen.getHostString(), listen.getPort());
      HttpServer server = HttpServer.create(address, 0);
      try {
        NetworkInterface network = NetworkInterface.getByInetAddress(address.getAddress());
        if (network == null) {
          throw new ConfigException("--listen must name the address of one network interface");
        }
        server.createContext(
            "/",
            exchange -> {
              try (exchange) {
                Usage usage = Usage.of(process, Usage.receivedBytes(network.getName()));
                byte[] body = JSON.writeValueAsBytes(usage);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
              }
            });
        server.start();
        process.onExit().join();
      } finally {
        server.stop(0);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "cannot listen on " + Addresses.format(listen) + ": " + failure.getMessage(), failure);
    }
  }

  static Usage read(InetSocketAddress meter) {
    try {
      URLConnection connection =
          URI.create("http://" + Addresses.format(meter) + "/").toURL().openConnection();
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return JSON.readValue(body.readAllBytes(), Usage.class);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "no meter answers at %s; has its process ended?".formatted(Addresses.format(meter)),
          failure);
    }
  }
}
