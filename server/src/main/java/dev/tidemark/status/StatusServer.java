package dev.tidemark.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.config.Addresses;
import dev.tidemark.node.Node;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's read-only HTTP port: the page, its JSON, metrics and health. */
public final class StatusServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StatusServer.class);
  private static final String TEXT = "text/plain";
  private static final String METRICS = TEXT + "; version=0.0.4";

  /** Longer than an election, or Kafka's own failover, takes. */
  private static final long MAX_SILENCE_MILLIS = 15_000;

  private static final long LEADING_MILLIS = 2_000;

  private final HttpServer server;
  private final String url;

  private record Reply(int code, String type, String body) {}

  /** Takes the port, so that its address is known. Requests wait until {@link #serve}. */
  public StatusServer(InetSocketAddress listen) {
    this(listen, "node.listen");
  }

  /** {@code setting} is what the user would change to choose another port. */
  public StatusServer(InetSocketAddress listen, String setting) {
    try {
      InetAddress host = InetAddress.getByName(listen.getHostString());
      String name =
          host.isAnyLocalAddress()
              ? InetAddress.getLocalHost().getHostName()
              : listen.getHostString();
      server = HttpServer.create(new InetSocketAddress(host, listen.getPort()), 0);
      url = "http://" + Addresses.format(name, server.getAddress().getPort()) + "/";
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot listen on %s (%s); change %s"
              .formatted(Addresses.format(listen), e.getMessage(), setting),
          e);
    }
  }

  public String url() {
    return url;
  }

  /** The suppliers are called only to answer a request, and from many threads. */
  public void serve(String pipeline, Supplier<Node.Health> node, Supplier<Status> status) {
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", exchange -> send(exchange, answer(exchange, pipeline, node, status)));
    server.start();
  }

  /** In place of {@link #serve}, for a process that is no node. */
  public void serveMetrics(Supplier<String> metrics) {
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/metrics", exchange -> send(exchange, new Reply(200, METRICS, metrics.get())));
    server.start();
  }

  private static Reply answer(
      HttpExchange exchange, String pipeline, Supplier<Node.Health> node, Supplier<Status> status)
      throws IOException {
    if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      return new Reply(405, TEXT, "this port is read-only\n");
    }
    try {
      return switch (exchange.getRequestURI().getPath()) {
        case "/" -> resource("index.html", "text/html");
        case "/page.css" -> resource("page.css", "text/css");
        case "/page.js" -> resource("page.js", "text/javascript");
        case "/status.json" -> new Reply(200, "application/json", status.get().json());
        case "/metrics" -> new Reply(200, METRICS, metrics(pipeline, node.get(), status));
        case "/healthz" ->
            ailment(node.get())
                .map(ailment -> new Reply(503, TEXT, ailment + "\n"))
                .orElse(new Reply(200, TEXT, "ok\n"));
        default -> new Reply(404, TEXT, "try /, /status.json, /metrics or /healthz\n");
      };
    } catch (RuntimeException e) {
      return new Reply(503, TEXT, e.getMessage() + "\n");
    }
  }

  private static Optional<String> ailment(Node.Health node) {
    return node.coordinatorSilentMillis() > MAX_SILENCE_MILLIS
        ? Optional.of("no coordinator has been heard lately; can this node reach Kafka?")
        : Optional.ofNullable(node.error());
  }

  /** Only the coordinator speaks for the pipeline, so scraping every node counts nothing twice. */
  private static String metrics(String pipeline, Node.Health node, Supplier<Status> status) {
    Metrics metrics = new Metrics(pipeline);
    metrics.addNode(node, ailment(node).isEmpty());
    // A coordinator that has lost Kafka still thinks that it leads, and asking Kafka for the
    // pipeline's status would outlast the scrape. So it must have heard its own state lately.
    if (node.roles().contains("coordinator") && node.coordinatorSilentMillis() < LEADING_MILLIS) {
      try {
        metrics.addPipeline(status.get());
      } catch (RuntimeException e) {
        LOG.warn("The pipeline's metrics are left out: {}", e.getMessage());
      }
    }
    return metrics.text();
  }

  private static Reply resource(String name, String type) throws IOException {
    try (InputStream in = requireNonNull(StatusServer.class.getResourceAsStream(name))) {
      return new Reply(200, type, new String(in.readAllBytes(), UTF_8));
    }
  }

  private static void send(HttpExchange exchange, Reply reply) throws IOException {
    try (exchange) {
      var headers = exchange.getResponseHeaders();
      headers.set("Content-Type", reply.type() + "; charset=utf-8");
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Content-Security-Policy", "default-src 'self'; img-src data:");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(reply.code(), -1);
      } else {
        byte[] body = reply.body().getBytes(UTF_8);
        exchange.sendResponseHeaders(reply.code(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
