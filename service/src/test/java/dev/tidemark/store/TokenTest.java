package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.Visibility;
import dev.tidemark.store.server.StoreOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every read, on the primary or a replica, must equal the commits that its token names. */
@Timeout(120)
class TokenTest {
  private static final int WRITERS = 8;

  private record Read(long relation, Visibility visibility, Map<Slice, Long> rows) {}

  @Test
  void readsHoldExactlyTheCommitsThatTheirTokensSee(@TempDir Path directory) throws Exception {
    StoreOptions options =
        StoreOptions.of(directory.resolve("primary")).withVisibilityDelay(Duration.ofMillis(4));
    try (EmbeddedStore store = new EmbeddedStore(options);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      RandomWrites writes = RandomWrites.create(store.client());
      List<Future<?>> writers = new ArrayList<>();
      for (int writer = 0; writer < WRITERS; writer++) {
        Random random = new Random(writer);
        writers.add(threads.submit(() -> write(store, writes, random)));
      }
      List<Read> reads = new ArrayList<>();
      try (EmbeddedStore replica = store.replica(directory.resolve("replica"))) {
        for (int turn = 0; turn < 600 && !writers.stream().allMatch(Future::isDone); turn++) {
          long relation = writes.relations().get(turn % 3);
          Reply.Sight before = store.client().look(relation);
          Read read = read(turn % 2 == 0 ? store : replica, relation, before);
          assertThat(read.visibility.covers(before.visibility())).isTrue();
          assertThat(store.client().look(0).visibility().covers(read.visibility)).isTrue();
          reads.add(read);
        }
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      store.restart();
      writes.relations().forEach(each -> reads.add(read(store, each, null)));

      LoggedRows log = new LoggedRows(store.client());
      for (Read read : reads) {
        assertThat(read.rows).isEqualTo(log.rows(read.relation, read.visibility));
      }
      assertThat(reads)
          .as("some read saw a commit but not one logged before it")
          .anyMatch(read ->
              log.positions().keySet().stream()
                  .dropWhile(read.visibility::sees)
                  .anyMatch(read.visibility::sees));
    }
  }

  private static void write(EmbeddedStore store, RandomWrites writes, Random random) {
    try (StoreClient client = store.connect()) {
      for (int step = 0; step < 300; step++) {
        writes.commitNext(client, random);
      }
    }
  }

  /** Reads by the second column, which is an index of two tables and a scan of the third. */
  private static Read read(EmbeddedStore server, long relation, Reply.Sight atLeast) {
    try (StoreSnapshot snapshot = server.client().snapshot(relation, atLeast)) {
      Map<Slice, Long> rows =
          EmbeddedStore.count(images -> {
            snapshot.read(new Request.Read(relation, List.of(1), List.of(), List.of("1")), images);
            snapshot.read(new Request.Read(relation, List.of(1), List.of("1"), List.of()), images);
          });
      assertThat(EmbeddedStore.count(images -> snapshot.readAll(relation, images))).isEqualTo(rows);
      return new Read(relation, snapshot.visibility(), rows);
    }
  }
}
