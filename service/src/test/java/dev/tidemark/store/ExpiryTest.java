package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.store.protocol.Transaction;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiryTest {
  @Test
  void logThatHasExpiredIsNotOfferedAgainAfterARestart(@TempDir Path directory) {
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      long table = store.create(EmbeddedStore.keylessSpec("scans", List.of()));
      long expired = store.commit(new Transaction().insert(table, row(1))).pos();
      store.client().expireLog();
      store.commit(new Transaction().insert(table, row(2)));

      store.restart();

      assertThat(store.client().status().logFloor()).isEqualTo(expired);
      assertThat(store.client().status().logStart()).isEqualTo(expired);
    }
  }
}
