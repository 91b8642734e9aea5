package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.store.client.OpenTransaction;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Transaction;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** {@code tidemark store} in a child process. */
final class TestStore implements TestSource {
  private final Path directory;
  private final List<String> options;
  private final int port = Ports.free();
  private JavaProcess process;

  TestStore(Path directory, List<String> options) {
    this.directory = directory;
    this.options = options;
    resume();
  }

  @Override
  public int port() {
    return port;
  }

  @Override
  public String url(int proxyPort) {
    return "store://127.0.0.1:" + proxyPort;
  }

  @Override
  public void crash() {
    process.kill();
  }

  @Override
  public void resume() {
    List<String> arguments = new ArrayList<>();
    arguments.addAll(List.of("store", "--dir", dataDirectory().toString()));
    arguments.addAll(List.of("--listen", "127.0.0.1:" + port));
    arguments.addAll(options);
    process =
        JavaProcess.tidemark(
            directory.resolve("store.log"),
            // A killed JVM leaves its copy of RocksDB's library behind.
            List.of("-Xmx1g", "-XX:-UsePerfData", "-Djava.io.tmpdir=" + directory),
            arguments.toArray(String[]::new));
    Programs.await("the store answers", this::answers);
  }

  private boolean answers() {
    assertThat(process.isAlive()).as(process::lastWords).isTrue();
    try (StoreClient _ = connect()) {
      return true;
    } catch (StoreException notYet) {
      return false;
    }
  }

  @Override
  public Path dataDirectory() {
    return directory.resolve("store");
  }

  @Override
  public void reinitialize() {
    Programs.delete(dataDirectory());
  }

  @Override
  public void expireLog() {
    try (StoreClient client = connect()) {
      client.expireLog();
    }
  }

  @Override
  public void growLog() {
    try (StoreClient client = connect()) {
      Slice filler = Slice.of(new byte[STEP_BYTES / 16]);
      for (int part = 0; part < 16; part++) {
        client.commit(new Transaction().message("test", filler));
      }
    }
  }

  @Override
  public void lengthenLog() {
    growLog();
    try (StoreClient client = connect()) {
      long end = client.status().logEnd();
      Programs.await(
          "Tidemark has confirmed the log",
          () -> client.status().cursors().values().stream().allMatch(pos -> pos >= end));
    }
  }

  @Override
  public void truncate(Table table) {
    try (StoreClient client = connect()) {
      client.commit(new Transaction().truncate(relation(client, table)));
    }
  }

  @Override
  public void addColumn(Table table, String column, String fill) {
    try (StoreClient client = connect()) {
      ColumnSpec spec = new ColumnSpec(column, ColumnType.TEXT, true);
      client.commit(
          new Transaction().define(new Operation.AddColumn(relation(client, table), spec, fill)));
    }
  }

  @Override
  public Hidden deleteInvisibly(Table table, long id) {
    StoreClient client = connect();
    List<Condition> where = List.of(Condition.same(RowShape.ID, Long.toString(id)));
    OpenTransaction open =
        client.begin(new Transaction().delete(relation(client, table), where, 1));
    open.log();
    return new Hidden(
        open.txid(),
        () -> {
          open.finish();
          client.close();
        });
  }

  private StoreClient connect() {
    return StoreClient.connect(url(), "test");
  }

  private static long relation(StoreClient client, Table table) {
    return client.list().stream()
        .filter(listing -> listing.name().equals(table.name()))
        .findFirst()
        .orElseThrow()
        .relation();
  }

  @Override
  public void close() {
    process.kill();
  }
}
