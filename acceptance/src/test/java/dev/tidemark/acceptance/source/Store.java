package dev.tidemark.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.client.LogHandler;
import dev.tidemark.store.client.LogReader;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.protocol.Transaction;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The store. Its answers and its log give positions. */
public final class Store implements Database {
  private final String url;
  private final Map<Table, Long> relations = new EnumMap<>(Table.class);
  private final Map<Table, List<String>> columns = new ConcurrentHashMap<>();
  private final Map<Long, Sent.Stamp> stamps = new ConcurrentHashMap<>();
  private final Map<Long, Commit> answers = new ConcurrentHashMap<>();
  private final long receipts;
  private long readPos;

  Store(String url) {
    this.url = url;
    try (StoreClient client = client()) {
      for (Table table : Table.values()) {
        relations.put(
            table, client.create(List.of(spec(table, table.simpleName()))).getFirst().relation());
        columns.put(table, Table.COLUMNS);
      }
      List<ColumnSpec> id = List.of(new ColumnSpec("id", ColumnType.INTEGER, false));
      receipts =
          client
              .create(List.of(TableSpec.of("witness", "receipts", id, List.of(0), List.of())))
              .getFirst()
              .relation();
    }
  }

  private static TableSpec spec(Table table, String name) {
    return TableSpec.of(
        "public",
        name,
        List.of(
            new ColumnSpec("id", ColumnType.INTEGER, !table.keyed()),
            new ColumnSpec("depot", ColumnType.INTEGER, true),
            new ColumnSpec("note", ColumnType.TEXT, true),
            new ColumnSpec("amount", ColumnType.DECIMAL, true),
            new ColumnSpec("flag", ColumnType.BOOLEAN, true)),
        table.keyed() ? List.of(0) : List.of(),
        table.access == Table.Access.INDEX ? List.of(List.of(1)) : List.of());
  }

  private StoreClient client() {
    return StoreClient.connect(url(), "application");
  }

  @Override
  public String url() {
    return url;
  }

  @Override
  public Session connect() {
    return new StoreSession(client(), relations, columns, receipts, answers);
  }

  @Override
  public void prepare(Installation installation, String config) {
    // The store needs no setting up.
  }

  @Override
  public long position() {
    try (StoreClient client = client()) {
      return client.status().logEnd();
    }
  }

  @Override
  public void awaitRead(Table table) {
    // Its reads take no locks.
  }

  @Override
  public void backUp(Table table, String name) {
    try (StoreClient client = client()) {
      long copy = client.create(List.of(spec(table, name))).getFirst().relation();
      Transaction transaction = new Transaction();
      for (Row row : rows(table, Table.COLUMNS).subList(0, 100)) {
        transaction.insert(copy, Image.of(row.values(Table.COLUMNS)));
      }
      client.commit(transaction);
    }
  }

  @Override
  public void makePlainTable(String name) {
    try (StoreClient client = client()) {
      List<ColumnSpec> id = List.of(new ColumnSpec("id", ColumnType.INTEGER, false));
      long relation =
          client
              .create(List.of(TableSpec.of("public", name, id, List.of(0), List.of())))
              .getFirst()
              .relation();
      client.commit(new Transaction().insert(relation, Image.of(List.of("1"))));
    }
  }

  @Override
  public void discardLog() {
    readLog();
    try (StoreClient client = client()) {
      client.expireLog();
    }
  }

  @Override
  public Map<Long, Sent.Stamp> stamps() {
    readLog();
    return stamps;
  }

  /** The log must agree with every answer, and also has the commits whose answer was lost. */
  private void readLog() {
    LogHandler handler =
        new LogHandler() {
          private Sent.Stamp stamp;

          @Override
          public void begin(long pos, long txid, long timeMicros) {
            stamp = new Sent.Stamp(txid, pos, timeMicros);
          }

          @Override
          public void change(TableDefinition table, Slice before, Slice after) {
            if (table.relation() == receipts && before == null) {
              long receipt = Long.parseLong(Image.values(after, 1).getFirst());
              stamps.put(receipt, stamp);
              Commit answer = answers.get(receipt);
              if (answer != null) {
                assertThat(List.of(answer.txid(), answer.pos()))
                    .containsExactly(stamp.txid(), stamp.pos());
              }
            }
          }

          @Override
          public void defined(TableDefinition table, TableDefinition.Cause cause) {}

          @Override
          public void message(String prefix, Slice payload) {}

          @Override
          public void commit() {}
        };
    long endPos = position();
    try (StoreClient client = client()) {
      LogReader log = client.log(Math.max(readPos, client.status().logStart()));
      while (log.pos() < endPos) {
        log.poll(handler, 100);
      }
      readPos = log.pos();
    }
  }

  @Override
  public List<Row> rows(Table table, List<String> names) {
    List<Row> rows = new ArrayList<>();
    try (StoreClient client = client();
        StoreSnapshot snapshot = client.snapshot()) {
      snapshot.readAll(
          relations.get(table),
          image -> rows.add(Row.of(names, Image.values(image, names.size()))));
    }
    return rows;
  }

  @Override
  public List<Burden> burdens() {
    return List.of();
  }

  @Override
  public void close() {
    // It keeps no connection.
  }
}
