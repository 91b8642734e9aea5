package dev.tidemark.status;

import static dev.tidemark.status.Samples.lane;
import static dev.tidemark.status.Samples.placement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.TableState;
import dev.tidemark.node.Node;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StatusServerTest {
  private final StatusServer server =
      new StatusServer(InetSocketAddress.createUnresolved("127.0.0.1", 0));
  private final HttpClient http = HttpClient.newHttpClient();
  private final AtomicInteger reads = new AtomicInteger();

  @AfterEach
  void stop() {
    server.close();
    http.close();
  }

  @Test
  void aSpareNodeAnswersWithoutReadingKafka() throws Exception {
    serve(List.of(), 100);
    assertThat(request("GET", "healthz").body()).isEqualTo("ok\n");
    assertThat(request("GET", "metrics").body())
        .contains("tidemark_node_read_rows_total{pipeline=\"orders\"} 12\n")
        .doesNotContain("tidemark_tables");
    assertThat(reads).hasValue(0);
  }

  @Test
  void theCoordinatorSpeaksForThePipeline() throws Exception {
    serve(List.of("coordinator"), 100);
    assertThat(request("GET", "metrics").body().lines())
        .contains(
            "tidemark_lag_seconds{pipeline=\"orders\"} 0.1",
            "tidemark_tables{pipeline=\"orders\",state=\"failed\"} 1",
            "tidemark_table_not_live{pipeline=\"orders\",table=\"public.a\\\"} 1\\n\\\\\",state=\"failed\"} 1");
  }

  @Test
  void aNodeThatHearsNoCoordinatorIsUnhealthy() throws Exception {
    serve(List.of("coordinator"), 60_000);
    assertThat(request("GET", "healthz").statusCode()).isEqualTo(503);
    assertThat(request("GET", "metrics").body()).contains("node_healthy{pipeline=\"orders\"} 0");
    assertThat(reads).hasValue(0);
  }

  @Test
  void servesNothingElse() throws Exception {
    serve(List.of(), 100);
    assertThat(request("POST", "status.json").statusCode()).isEqualTo(405);
    assertThat(request("GET", "Status.class").statusCode()).isEqualTo(404);
    assertThat(request("HEAD", "").statusCode()).isEqualTo(200);
  }

  private void serve(List<String> roles, long silenceMillis) {
    server.serve(
        "orders",
        () -> new Node.Health(roles, null, silenceMillis, 0, 12, 340),
        () -> {
          reads.incrementAndGet();
          return Samples.status(
              Samples.NOW_MILLIS,
              List.of(lane(placement("a\"} 1\n\\", 0), 0, TableState.FAILED, 0, "")));
        });
  }

  private HttpResponse<String> request(String method, String path) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(server.url() + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
