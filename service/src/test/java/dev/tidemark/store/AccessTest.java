package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.assertRefused;
import static dev.tidemark.store.protocol.StoreException.Reason.DENIED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.cli.Main;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.server.StoreOptions;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AccessTest {
  @TempDir private Path directory;

  @Test
  void refusesToListenBeyondLoopbackWithoutASecret() {
    StringWriter errors = new StringWriter();
    PrintWriter out = new PrintWriter(errors, true);
    Path data = directory.resolve("data");

    int exit = Main.run(out, out, "store", "--dir", data.toString(), "--listen", "0.0.0.0:0");

    assertThat(exit).isEqualTo(2);
    assertThat(errors.toString()).contains("TIDEMARK_STORE_SECRET").hasLineCount(1);
    assertThat(data).doesNotExist();
  }

  @Test
  void admitsOnlyThoseWhoKnowTheSecret() {
    StoreOptions open = StoreOptions.of(directory);
    assertThat(open.listen().getAddress().isLoopbackAddress()).isTrue();
    try (EmbeddedStore store = new EmbeddedStore(open.withListen(open.listen(), "s3cret/+"))) {
      String address = store.url().address();
      for (String wrong : List.of("", ":guess@")) {
        assertRefused(DENIED, () -> StoreClient.connect("store://" + wrong + address, "x").close());
      }
      try (StoreClient client = StoreClient.connect("store://:s3cret%2F+@" + address, "x")) {
        assertThat(client.identity()).isEqualTo(store.client().identity());
      }
    }
  }

  @Test
  void readsUrlsAndNeverRepeatsTheirSecret() {
    StoreUrl url = StoreUrl.parse("store://:hush@primary?replicas=a:1,[::1]:2,b");
    assertThat(url)
        .isEqualTo(new StoreUrl("primary:7400", "hush", List.of("a:1", "[::1]:2", "b:7400")))
        .hasToString("store://primary:7400");
    for (String bad : List.of("store://:hush@a b", "store://:hush@a?replica=b", "http://:hush@a")) {
      assertThatThrownBy(() -> StoreUrl.parse(bad))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("hush")
          .hasNoCause();
    }
  }
}
