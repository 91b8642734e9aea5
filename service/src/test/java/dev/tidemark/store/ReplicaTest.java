package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.assertRefused;
import static dev.tidemark.store.EmbeddedStore.row;
import static dev.tidemark.store.protocol.StoreException.Reason.INVALID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.store.client.OpenTransaction;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.server.StoreOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ReplicaTest {
  @TempDir private Path directory;
  @AutoClose private EmbeddedStore store;
  private long table;

  @BeforeEach
  void fillOneTable() {
    store = new EmbeddedStore(directory.resolve("primary"));
    table = store.create(EmbeddedStore.keylessSpec("scans", List.of()));
    store.commit(new Transaction().insert(table, row(1), 3));
  }

  @Test
  void aReplicaThatComesBackEmptyCatchesUpThoughTheLogIsGone() {
    try (EmbeddedStore replica = store.replica(directory.resolve("replica"))) {
      assertThat(store.rowsOn(replica, table)).isEqualTo(Map.of(row(1), 3L));
      replica.close();
      store.commit(new Transaction().delete(table, List.of(), 1));
      store.client().expireLog();
      replica.start();
      assertThat(store.rowsOn(replica, table)).isEqualTo(Map.of(row(1), 2L));
    }
  }

  @Test
  void showsALoggedCommitOnlyOnceThePrimaryDoes() {
    try (StoreClient slow = store.connect()) {
      OpenTransaction unseen = slow.begin(new Transaction().insert(table, row(2)));
      unseen.log();
      store.commit(new Transaction().insert(table, row(3)));
      try (EmbeddedStore replica = store.replica(directory.resolve("replica"))) {
        assertThat(store.rowsOn(replica, table)).containsOnlyKeys(row(1), row(3));
        unseen.finish();
        assertThat(store.rowsOn(replica, table))
            .isEqualTo(Map.of(row(1), 3L, row(2), 1L, row(3), 1L));
      }
    }
  }

  /** The new primary's ids are lower, so by its token alone the replica would seem up to date. */
  @Test
  void forgetsAPrimaryThatWasReplaced() {
    try (EmbeddedStore replica = store.replica(directory.resolve("replica"))) {
      store.restart();
      store.commit(new Transaction().insert(table, row(2)));
      assertThat(store.rowsOn(replica, table)).hasSize(2);

      InetSocketAddress address = StoreUrl.socketAddress(store.url().address());
      store.close();
      store = new EmbeddedStore(StoreOptions.of(directory.resolve("new")).withListen(address, ""));
      assertThat(store.create(EmbeddedStore.keylessSpec("scans", List.of()))).isEqualTo(table);
      assertThat(store.rowsOn(replica, table)).isEmpty();
    }
  }

  @Test
  void takesNoWritesAndNoReadOfUnknownAge() {
    try (EmbeddedStore replica = store.replica(directory.resolve("replica"))) {
      assertRefused(INVALID, () -> replica.commit(new Transaction().insert(table, row(2))));
      assertRefused(INVALID, () -> replica.client().snapshot());
    }
  }
}
