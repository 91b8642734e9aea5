package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.protocol.Visibility;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real store process, killed under load. */
@Timeout(240)
class StoreCrashIT {
  private static final String READY = "ready at ";

  private record Read(long relation, Visibility visibility, Map<Slice, Long> rows) {}

  @TempDir private Path directory;
  private final Map<Long, Long> acknowledged = new ConcurrentHashMap<>();
  private final List<Read> reads = new ArrayList<>();
  private RandomWrites writes;

  @Test
  void losesNoCommitAndTakesBackNoRead() throws Exception {
    for (int run = 0; run < 4; run++) {
      try (JavaProcess store = start();
          StoreClient client = StoreClient.connect(url(store), "test");
          ExecutorService threads = Executors.newCachedThreadPool()) {
        writes = run == 0 ? RandomWrites.create(client) : writes;
        for (int writer = 0; writer < 6; writer++) {
          Random random = new Random(run * 10L + writer);
          threads.execute(() -> writeUntilKilled(url(store), random));
        }
        readUntil(client, acknowledged.size() + 200);
        if (run % 2 == 1) {
          takeCheckpoint(client, "rewritten" + run);
        }
        readUntil(client, acknowledged.size() + 200);
        store.kill();
      }
    }
    try (JavaProcess store = start();
        StoreClient client = StoreClient.connect(url(store), "test")) {
      writes.relations().forEach(relation -> read(client, relation));
      LoggedRows log = new LoggedRows(client);
      assertThat(log.positions()).containsAllEntriesOf(acknowledged);
      for (Read read : reads) {
        assertThat(read.rows).isEqualTo(log.rows(read.relation, read.visibility));
      }
    }
  }

  private void writeUntilKilled(String url, Random random) {
    try (StoreClient client = StoreClient.connect(url, "writer")) {
      while (true) {
        writes
            .commitNext(client, random)
            .ifPresent(each -> acknowledged.put(each.txid(), each.pos()));
      }
    } catch (StoreException e) {
      assertThat(e.reason()).isEqualTo(StoreException.Reason.CONNECTION);
    }
  }

  private void readUntil(StoreClient client, int commits) throws InterruptedException {
    while (acknowledged.size() < commits) {
      writes.relations().forEach(relation -> read(client, relation));
      Thread.sleep(10);
    }
  }

  private void read(StoreClient client, long relation) {
    try (StoreSnapshot snapshot = client.snapshot()) {
      Map<Slice, Long> rows = EmbeddedStore.count(images -> snapshot.readAll(relation, images));
      reads.add(new Read(relation, snapshot.visibility(), rows));
    }
  }

  private static void takeCheckpoint(StoreClient client, String name) {
    long table = client.create(List.of(EmbeddedStore.keyedSpec(name))).getFirst().relation();
    client.commit(new Transaction().define(new Operation.DropColumn(table, 2)));
  }

  private JavaProcess start() {
    JavaProcess store =
        JavaProcess.tidemark(
            directory.resolve("store.log"),
            List.of("-Xmx256m", "-Djava.io.tmpdir=" + directory),
            "store",
            "--dir=" + directory.resolve("data"),
            "--listen=127.0.0.1:0",
            "--visibility-delay-millis=5");
    store.awaitOutput(READY, Duration.ofSeconds(60));
    return store;
  }

  private static String url(JavaProcess store) {
    String output = store.output();
    return output
        .substring(output.indexOf(READY) + READY.length())
        .lines()
        .findFirst()
        .orElseThrow();
  }
}
