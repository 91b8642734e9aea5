package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.assertRefused;
import static dev.tidemark.store.EmbeddedStore.row;
import static dev.tidemark.store.protocol.StoreException.Reason.EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.server.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RecoveryIT {
  @TempDir private Path directory;

  @Test
  void keepsItsIdentityAndNeverReusesAnId(@TempDir Path otherDirectory) {
    try (EmbeddedStore store = new EmbeddedStore(directory);
        EmbeddedStore other = new EmbeddedStore(otherDirectory)) {
      String identity = store.client().identity();
      long table = store.create(EmbeddedStore.keyedSpec("orders"));
      long lost = store.client().begin(new Transaction().insert(table, row(1))).txid();
      store.restart();

      assertThat(store.client().identity()).isEqualTo(identity);
      assertThat(other.client().identity()).isNotEqualTo(identity);
      assertThat(store.commit(new Transaction().insert(table, row(1))).txid()).isGreaterThan(lost);
    }
  }

  @Test
  void aCheckpointKeepsTheLogOfACommitThatIsStillInvisible() {
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      long table = store.create(EmbeddedStore.keylessSpec("scans", List.of()));
      long other = store.create(EmbeddedStore.keyedSpec("orders"));
      try (StoreClient slow = store.connect()) {
        slow.begin(new Transaction().insert(table, row(1))).log();
        store.commit(new Transaction().insert(table, row(1), 10));
        // A rewrite takes a checkpoint.
        store.commit(new Transaction().define(new Operation.DropColumn(other, 2)));
      }
      store.restart();
      assertThat(store.rows(table)).isEqualTo(Map.of(row(1), 11L));
    }
  }

  /** A power loss leaves any part of the last write, and the header from before it. */
  @Test
  void dropsATransactionThatWasTornAnywhere() throws IOException {
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      long table = store.create(EmbeddedStore.keylessSpec("scans", List.of()));
      store.commit(new Transaction().insert(table, row(1)));
      byte[] synced = Files.readAllBytes(logFiles().getLast());
      store.commit(new Transaction().insert(table, row(2, 2, "x".repeat(1_000)), 600));
      byte[] whole = Files.readAllBytes(logFiles().getLast());
      System.arraycopy(synced, 0, whole, 0, synced.length);

      Random random = new Random(1);
      for (int round = 0; round < 8; round++) {
        int place = random.nextInt(synced.length, whole.length - 64);
        byte[] torn = round % 2 == 0 ? Arrays.copyOf(whole, place) : whole.clone();
        Arrays.fill(torn, place, Math.min(torn.length, place + 512), (byte) 0);
        store.close();
        Files.write(logFiles().getLast(), torn);
        store.start();
        assertThat(store.rows(table)).containsOnlyKeys(row(1));
      }
      store.commit(new Transaction().insert(table, row(3)));
      store.restart();
      assertThat(store.rows(table)).containsOnlyKeys(row(1), row(3));
    }
  }

  @Test
  void reportsDamageToAnyByteThatWasSynced() throws IOException {
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      long table = store.create(EmbeddedStore.keyedSpec("orders"));
      store.client().createCursor("orders");
      store.commit(new Transaction().insert(table, row(1)));
    }
    for (Path file :
        List.of(
            logFiles().getLast(), directory.resolve("identity"), directory.resolve("cursors"))) {
      byte[] good = Files.readAllBytes(file);
      for (int place = 0; place < good.length; place++) {
        byte[] flipped = good.clone();
        flipped[place] ^= (byte) (1 << place % 8);
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(good, place))) {
          Files.write(file, damaged);
          assertThatThrownBy(() -> new EmbeddedStore(directory).close())
              .isInstanceOf(DamagedDataException.class);
        }
      }
      Files.write(file, good);
    }
  }

  @Test
  void theLogExpiresBySizeThoughItsCursorHasNotMoved() throws Exception {
    StoreOptions options = StoreOptions.of(directory).withRetention(1 << 20, Duration.ofDays(1));
    try (EmbeddedStore store = new EmbeddedStore(options)) {
      long table = store.create(EmbeddedStore.keylessSpec("scans", List.of()));
      long start = store.client().takeCursor("orders");
      for (int step = 0; step < 50; step++) {
        store.commit(new Transaction().insert(table, row(1, 1, "x".repeat(1_000)), 100));
      }
      assertRefused(EXPIRED, () -> store.client().log(start).poll(null, 0));
      assertThat(store.client().takeCursor("orders")).isEqualTo(store.client().status().logEnd());
      while (logFiles().size() > 2) {
        Thread.sleep(10);
      }
      store.restart();
      assertThat(store.rows(table).values()).containsExactly(5_000L);
    }
  }

  @Test
  void theLogExpiresByAge() throws Exception {
    StoreOptions options =
        StoreOptions.of(directory).withRetention(1 << 30, Duration.ofMillis(200));
    try (EmbeddedStore store = new EmbeddedStore(options)) {
      long start = store.client().takeCursor("orders");
      store.create(EmbeddedStore.keyedSpec("orders"));
      while (store.client().status().logFloor() == start) {
        Thread.sleep(10);
      }
      assertRefused(EXPIRED, () -> store.client().log(start).poll(null, 0));
    }
  }

  @Test
  void aCursorOutlivesARestartAndAFolderServesOneStore() {
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      store.client().takeCursor("orders");
      long pos = store.commit(new Transaction().message("orders", Slice.utf8("a"))).pos();
      store.client().confirm(pos);
      store.commit(new Transaction().message("orders", Slice.utf8("b")));
      store.restart();
      assertThat(store.client().takeCursor("orders")).isEqualTo(pos);
      assertThatThrownBy(() -> new EmbeddedStore(directory).close())
          .hasMessageContaining("another store is using");
    }
  }

  private List<Path> logFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("log"))) {
      return files.sorted().toList();
    }
  }
}
