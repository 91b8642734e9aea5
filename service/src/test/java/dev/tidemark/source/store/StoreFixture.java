package dev.tidemark.source.store;

import static dev.tidemark.store.EmbeddedStore.row;
import static dev.tidemark.store.EmbeddedStore.same;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceFixture;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.store.EmbeddedStore;
import dev.tidemark.store.client.OpenTransaction;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.TableSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A new store for the conformance suite, whose reads go to a replica if it has one. */
final class StoreFixture implements SourceFixture {
  private final EmbeddedStore store;
  private final List<EmbeddedStore> replicas = new ArrayList<>();
  private final Map<TableName, Long> relations = new HashMap<>();
  private final Path directory;

  StoreFixture(Path directory, int replicaCount) {
    this.directory = directory;
    store = new EmbeddedStore(directory.resolve("primary"));
    while (replicas.size() < replicaCount) {
      replicas.add(store.replica(directory.resolve("replica" + replicas.size())));
    }
  }

  EmbeddedStore store() {
    return store;
  }

  List<EmbeddedStore> replicas() {
    return replicas;
  }

  @Override
  public Source source() {
    return source("orders", Set.of());
  }

  Source source(String pipeline, Set<String> excluded) {
    List<String> addresses = replicas.stream().map(each -> each.url().address()).toList();
    String url =
        store.url() + (replicas.isEmpty() ? "" : "?replicas=" + String.join(",", addresses));
    return new StoreSource(
        Fixtures.sourceOptions(
            url,
            pipeline,
            _ -> true,
            new ColumnLists(_ -> Optional.of(excluded), excluded),
            Set.of(),
            directory.resolve("spill"),
            16));
  }

  @Override
  public TableName createTable(String name) {
    List<ColumnSpec> columns =
        List.of(
            new ColumnSpec("id", ColumnType.INTEGER, true),
            new ColumnSpec("note", ColumnType.TEXT, true));
    TableName table = new TableName("public", name);
    relations.put(
        table, store.create(TableSpec.of("public", name, columns, List.of(), List.of(List.of(0)))));
    return table;
  }

  @Override
  public void addColumn(TableName table, String column) {
    ColumnSpec spec = new ColumnSpec(column, ColumnType.TEXT, true);
    define(new Operation.AddColumn(relations.get(table), spec, null));
  }

  @Override
  public void dropTable(TableName table) {
    define(new Operation.Drop(relations.get(table)));
  }

  @Override
  public Writes begin() {
    return new Writes();
  }

  @Override
  public void expireLog() {
    store.client().expireLog();
  }

  @Override
  public void close() {
    replicas.forEach(EmbeddedStore::close);
    store.close();
  }

  void define(Operation.Define operation) {
    store.commit(new dev.tidemark.store.protocol.Transaction().define(operation));
  }

  final class Writes implements SourceFixture.Transaction {
    private final dev.tidemark.store.protocol.Transaction writes =
        new dev.tidemark.store.protocol.Transaction();
    private final StoreClient client = store.connect();
    private OpenTransaction open;

    @Override
    public Writes insert(TableName table, Long id, String note, int copies) {
      writes.insert(relations.get(table), row(id, note), copies);
      return this;
    }

    @Override
    public Writes update(TableName table, long id, String note) {
      writes.update(relations.get(table), same(0, id), List.of(Edit.set(1, note)), Long.MAX_VALUE);
      return this;
    }

    @Override
    public Writes deleteOne(TableName table, long id) {
      writes.delete(relations.get(table), same(0, id), 1);
      return this;
    }

    @Override
    public Writes truncate(TableName table) {
      writes.truncate(relations.get(table));
      return this;
    }

    @Override
    public long open() {
      open = open == null ? client.begin(writes) : open;
      return open.txid();
    }

    @Override
    public void rollBack() {
      open.rollBack();
      client.close();
    }

    @Override
    public long commit() {
      try (client) {
        open();
        return open.finish().txid();
      }
    }

    @Override
    public Runnable commitUnseen() {
      open.log();
      return this::commit;
    }
  }
}
