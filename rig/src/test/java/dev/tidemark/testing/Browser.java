package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.local.Ports;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Headless Chromium, driven over WebDriver. Skips the test if chromedriver is not on the path. */
public final class Browser implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process driver;
  private String base;

  public Browser(Path profile) throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, "chromedriver"))),
        "needs chromedriver and Chromium");
    int port = Ports.free();
    base = "http://127.0.0.1:" + port;
    driver =
        new ProcessBuilder("chromedriver", "--port=" + port)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      base += "/session/" + newSession(profile);
    } catch (Exception | AssertionError e) {
      driver.destroy();
      throw e;
    }
  }

  private String newSession(Path profile) throws Exception {
    List<String> flags =
        new ArrayList<>(
            List.of(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1280,1000",
                "--user-data-dir=" + profile));
    if (System.getProperty("user.name").equals("root")) {
      flags.add("--no-sandbox");
    }
    var options = Map.of("alwaysMatch", Map.of("goog:chromeOptions", Map.of("args", flags)));
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return call("POST", "/session", Map.of("capabilities", options))
            .get("sessionId")
            .asString();
      } catch (ConnectException starting) {
        assertThat(System.nanoTime() - deadline).as("chromedriver starts").isNegative();
        Thread.sleep(50);
      }
    }
  }

  public void open(String url) throws Exception {
    call("POST", "/url", Map.of("url", url));
  }

  public void click(String selector) throws Exception {
    call("POST", element(selector) + "/click", Map.of());
  }

  public void type(String selector, String text) throws Exception {
    call("POST", element(selector) + "/value", Map.of("text", text));
  }

  /** The text of each element that matches. */
  public List<String> texts(String selector) throws Exception {
    String script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)";
    return call("POST", "/execute/sync", Map.of("script", script, "args", List.of(selector)))
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  /** Waits until an element that matches holds this text. */
  public void await(String selector, String text) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (texts(selector).stream().noneMatch(found -> found.contains(text))) {
      assertThat(System.nanoTime() - deadline).as("%s in %s", text, texts(selector)).isNegative();
      Thread.sleep(50);
    }
  }

  private String element(String selector) throws Exception {
    JsonNode found = call("POST", "/element", Map.of("using", "css selector", "value", selector));
    return "/element/" + found.iterator().next().asString();
  }

  private JsonNode call(String method, String path, Object body)
      throws IOException, InterruptedException {
    String text = body == null ? "" : JSON.writeValueAsString(body);
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create(base + path))
                .method(method, HttpRequest.BodyPublishers.ofString(text))
                .timeout(PATIENCE.multipliedBy(2))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JSON.readTree(response.body()).get("value");
  }

  @Override
  public void close() throws IOException {
    try (http) {
      call("DELETE", "", null);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      driver.destroy();
    }
  }
}
