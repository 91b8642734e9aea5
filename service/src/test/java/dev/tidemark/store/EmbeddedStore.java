package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.server.StoreOptions;
import dev.tidemark.store.server.StoreServer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A store in this process, with one client, that can be restarted on the same port. */
public final class EmbeddedStore implements AutoCloseable {
  /** {@code id}, {@code depot} and {@code note}. */
  public static final List<ColumnSpec> COLUMNS =
      List.of(
          new ColumnSpec("id", ColumnType.INTEGER, false),
          new ColumnSpec("depot", ColumnType.INTEGER, true),
          new ColumnSpec("note", ColumnType.TEXT, true));

  private StoreOptions options;
  private StoreServer server;
  private StoreClient client;

  public EmbeddedStore(Path directory) {
    this(StoreOptions.of(directory));
  }

  public EmbeddedStore(StoreOptions options) {
    this.options = options;
    start();
  }

  public static Slice row(Object... values) {
    return Image.of(Arrays.stream(values).map(value -> Objects.toString(value, null)).toList());
  }

  public static List<Condition> same(int column, Object value) {
    return List.of(Condition.same(column, Objects.toString(value, null)));
  }

  public static void assertRefused(StoreException.Reason reason, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            StoreException.class, refusal -> assertThat(refusal.reason()).isEqualTo(reason));
  }

  public static TableSpec keyedSpec(String name) {
    return TableSpec.of("public", name, COLUMNS, List.of(0), List.of(List.of(1)));
  }

  public static TableSpec keylessSpec(String name, List<List<Integer>> indexes) {
    return TableSpec.of("public", name, COLUMNS, List.of(), indexes);
  }

  /** The copies of each image that a read gives. */
  public static Map<Slice, Long> count(Consumer<Consumer<Slice>> read) {
    Map<Slice, Long> rows = new HashMap<>();
    read.accept(image -> rows.merge(Slice.of(image.toArray()), 1L, Long::sum));
    return rows;
  }

  public void start() {
    server = StoreServer.start(options, _ -> true);
    options = options.withListen(StoreUrl.socketAddress(server.address()), options.secret());
    client = connect();
  }

  public void restart() {
    close();
    start();
  }

  public EmbeddedStore replica(Path directory) {
    return new EmbeddedStore(StoreOptions.of(directory).asReplicaOf(url()));
  }

  public StoreUrl url() {
    return new StoreUrl(server.address(), options.secret(), List.of());
  }

  public StoreClient client() {
    return client;
  }

  public StoreClient connect() {
    return new StoreClient(url(), "test");
  }

  public long create(TableSpec spec) {
    return client.create(List.of(spec)).getFirst().relation();
  }

  public Commit commit(Transaction transaction) {
    return client.commit(transaction);
  }

  public Map<Slice, Long> rows(long relation) {
    try (StoreSnapshot snapshot = client.snapshot()) {
      return count(images -> snapshot.readAll(relation, images));
    }
  }

  /** What a replica gives for a read that begins now. */
  public Map<Slice, Long> rowsOn(EmbeddedStore replica, long relation) {
    try (StoreSnapshot snapshot = replica.client.snapshot(relation, client.look(relation))) {
      return count(images -> snapshot.readAll(relation, images));
    }
  }

  @Override
  public void close() {
    client.close();
    server.close();
  }
}
