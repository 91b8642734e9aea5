package dev.tidemark.load;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.GeneratedRows;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.protocol.Transaction;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The load's connection to the store. */
final class StoreWriter implements Client {
  private static final int FILL_BYTES = 512 << 10;

  private final StoreClient store;
  private final StoreDatabase database;
  private final Transaction transaction = new Transaction();

  StoreWriter(String url, StoreDatabase database) {
    store = attempt("connect", () -> StoreClient.connect(url, "tidewater-load"));
    this.database = database;
  }

  @Override
  public Set<String> tables() {
    return Set.copyOf(attempt("list the tables", () -> database.list(store)).keySet());
  }

  @Override
  public void create(List<Table> tables) {
    transaction.clear();
    tables.forEach(table -> transaction.define(new Operation.Create(spec(table))));
    attempt("create tables", () -> store.commit(transaction));
    database.forget();
  }

  @Override
  public void fill(Table table, long from, long to, LongFunction<Slice> rows) {
    if (table.shape() == RowShape.GENERATED) {
      return;
    }
    long relation = relation(table);
    transaction.clear();
    for (long number = from; number < to; number++) {
      transaction.insert(relation, rows.apply(number));
      if (transaction.bytes().length() >= FILL_BYTES || number == to - 1) {
        attempt("fill " + table.name(), () -> store.commit(transaction));
        transaction.clear();
      }
    }
  }

  /** The store keeps its indexes up as it goes. */
  @Override
  public void finish(Table table) {}

  /** The store has no such request. */
  @Override
  public void checkpoint() {}

  @Override
  public void rename(List<Table> from, List<Table> to) {
    transaction.clear();
    for (int index = 0; index < from.size(); index++) {
      transaction.define(
          new Operation.Rename(relation(from.get(index)), "public", to.get(index).name()));
    }
    attempt("rename tables", () -> store.commit(transaction));
    database.forget();
  }

  @Override
  public void drop(Table table) {
    Long relation = find(table);
    if (relation != null) {
      attempt(
          "drop " + table.name(),
          () -> store.commit(new Transaction().define(new Operation.Drop(relation))));
    }
  }

  @Override
  public Outcome commit(List<Write> writes) {
    transaction.clear();
    for (Write write : writes) {
      long relation = relation(write.table());
      switch (write) {
        case Write.Insert insert -> transaction.insert(relation, insert.image());
        case Write.Update update ->
            transaction.update(
                relation,
                where(update.column(), update.value()),
                List.of(Edit.set(update.setColumn(), Long.toString(update.setValue()))),
                1);
        case Write.Delete delete ->
            transaction.delete(relation, where(delete.column(), delete.value()), 1);
      }
    }
    try {
      Commit commit = store.commit(transaction);
      return new Outcome.Acknowledged(commit.txid(), commit.rows());
    } catch (StoreException failure) {
      if (failure.reason() == StoreException.Reason.NO_SUCH_TABLE) {
        database.forget();
      }
      String reason = String.valueOf(failure.getMessage());
      return failure.reason() == StoreException.Reason.CONNECTION
          ? new Outcome.Unknown(reason)
          : new Outcome.Failed(reason);
    }
  }

  @Override
  public void scan(Table table, Consumer<Slice> images) {
    long relation = relation(table);
    try (StoreSnapshot snapshot = store.snapshot()) {
      snapshot.readAll(relation, images);
    } catch (StoreException failure) {
      throw failed("read " + table.name(), failure);
    }
  }

  @Override
  public void close() {
    store.close();
  }

  private long relation(Table table) {
    Long relation = find(table);
    if (relation == null) {
      throw new LoadException("the store has no table " + table.name(), null);
    }
    return relation;
  }

  private @Nullable Long find(Table table) {
    return attempt("list the tables", () -> database.relation(store, table.name()));
  }

  private static List<Condition> where(int column, long value) {
    return List.of(Condition.same(column, Long.toString(value)));
  }

  private static TableSpec spec(Table table) {
    if (table.shape() == RowShape.GENERATED) {
      GeneratedRows.Access access =
          switch (table.layout()) {
            case KEYED -> GeneratedRows.Access.KEYED;
            case DISTINCT -> GeneratedRows.Access.KEYLESS_INDEXED;
            case HEAP -> GeneratedRows.Access.KEYLESS;
            default -> throw new LoadException("generated rows are all distinct", null);
          };
      return new GeneratedRows(table.name().hashCode(), table.rows())
          .table("public", table.name(), access);
    }
    List<ColumnSpec> columns =
        table.shape().fields().stream()
            .map(field -> new ColumnSpec(field.name(), type(field.type()), field.nullable()))
            .toList();
    boolean keyed = table.layout() == Layout.KEYED;
    List<Integer> id = List.of(RowShape.ID);
    return TableSpec.of(
        "public",
        table.name(),
        columns,
        keyed ? id : List.of(),
        !keyed && table.layout().indexed() ? List.of(id) : List.of());
  }

  private static ColumnType type(Field.Type type) {
    return switch (type) {
      case INTEGER, BIGINT -> ColumnType.INTEGER;
      case BOOLEAN -> ColumnType.BOOLEAN;
      case MONEY -> ColumnType.DECIMAL;
      case DATE -> ColumnType.DATE;
      case TIMESTAMP -> ColumnType.TIMESTAMP;
      case TEXT -> ColumnType.TEXT;
    };
  }

  private static <T> T attempt(String what, Supplier<T> work) {
    try {
      return work.get();
    } catch (StoreException failure) {
      throw failed(what, failure);
    }
  }

  private static LoadException failed(String what, StoreException failure) {
    return new LoadException("cannot " + what + ": " + failure.getMessage(), failure);
  }
}
