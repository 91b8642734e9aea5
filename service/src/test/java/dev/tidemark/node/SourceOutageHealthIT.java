package dev.tidemark.node;

import dev.tidemark.load.Tidewater;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestSource.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceOutageHealthIT {
  /** One of the three has only shards, none of which fails without the source. */
  @Test
  void everyNodeIsUnhealthyWhileTheSourceIsDown() {
    try (Rig rig = Rig.on(Kind.STORE).nodes(3).tables(Tidewater.tables(2, 100)).build()) {
      rig.startNodes();
      rig.watch().awaitJoined();
      rig.assertExact();
      List<String> pages = rig.watch().view().nodes().stream().map(node -> node.http()).toList();

      rig.source().crash();
      rig.watch().await("all fail", () -> pages.stream().allMatch(page -> health(page) == 503));

      rig.source().resume();
      rig.watch().await("all pass", () -> pages.stream().allMatch(page -> health(page) == 200));
    }
  }

  private static int health(String page) {
    try {
      var request = (HttpURLConnection) URI.create(page + "healthz").toURL().openConnection();
      return request.getResponseCode();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
