package dev.tidemark.source.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.testing.TcpProxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrozenReplicaIT {
  @Test
  void readsGoElsewhereThoughItsConnectionStaysOpen(@TempDir Path directory) {
    try (StoreFixture fixture = new StoreFixture(directory, 1);
        TcpProxy proxy =
            new TcpProxy(
                StoreUrl.socketAddress(fixture.replicas().getFirst().url().address()).getPort())) {
      TableName table = fixture.createTable("t");
      String replica = "127.0.0.1:" + proxy.port();
      String url = fixture.store().url() + "?replicas=" + replica;
      var options =
          Fixtures.sourceOptions(
              url, "orders", _ -> true, ColumnLists.NONE, Set.of(), directory, 16);
      try (Session session = new StoreSource(options).connect("reader")) {
        Shape shape = session.capture(List.of(table)).getFirst().usableShape().orElseThrow();
        assertThat(serverOfARead(session, shape)).isEqualTo(replica);

        proxy.cut(TcpProxy.Cut.BOTH);
        long beganNanos = System.nanoTime();

        assertThat(serverOfARead(session, shape)).isEmpty();
        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
            .isLessThan(Duration.ofSeconds(60));
      }
    }
  }

  /** Empty for the primary. */
  private static String serverOfARead(Session session, Shape shape) {
    try (Snapshot snapshot = session.snapshot(shape)) {
      return snapshot.share().substring(0, snapshot.share().indexOf('/'));
    }
  }
}
