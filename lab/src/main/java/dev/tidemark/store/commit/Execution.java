package dev.tidemark.store.commit;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.LogEntries;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.rows.Copies;
import dev.tidemark.store.rows.Table;
import dev.tidemark.store.rows.Values;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One attempt to run a transaction. It takes locks and makes log entries, and changes no row. */
final class Execution {
  private static final long MAX_LOG_BYTES = 1 << 30;

  private final Engine engine;
  private final HeldLocks heldLocks;
  private final LogEntries entries = new LogEntries();
  private final CatalogEditor catalogEditor;
  private final Map<Long, OwnRows> byStorage = new HashMap<>();
  private long changedRows;

  Execution(Engine engine, HeldLocks heldLocks) {
    this.engine = engine;
    this.heldLocks = heldLocks;
    catalogEditor = new CatalogEditor(engine, heldLocks, entries);
  }

  PendingCommit run(long txid, Slice transaction) throws InterruptedException {
    for (ByteReader in = new ByteReader(transaction); in.hasMore(); ) {
      switch (Transaction.read(in)) {
        case Operation.Insert insert -> insert(rows(insert.relation()), insert);
        case Operation.Update update -> update(rows(update.relation()), update);
        case Operation.Delete delete -> delete(rows(delete.relation()), delete);
        case Operation.Message(String channel, Slice content) -> {
          if (channel.length() + content.length() > Image.MAX_BYTES / 2) {
            throw StoreException.invalid("a message is too long");
          }
          entries.message(channel, content);
        }
        case Operation.Define define -> catalogEditor.run(define);
      }
    }
    return new PendingCommit(txid, changedRows, heldLocks, entries.blocks());
  }

  static void checkSize(long logBytes) {
    if (logBytes > MAX_LOG_BYTES) {
      throw StoreException.invalid("a transaction may log 1 GiB at most; split it");
    }
  }

  private OwnRows rows(long relation) {
    heldLocks.share(relation);
    Table table = catalogEditor.table(relation);
    OwnRows own =
        byStorage.computeIfAbsent(
            table.definition().storage(), _ -> new OwnRows(table, engine.rows(), heldLocks));
    own.redefine(table);
    return own;
  }

  private void insert(OwnRows own, Operation.Insert insert) {
    if (insert.copies() < 1 || insert.copies() > MAX_LOG_BYTES) {
      throw StoreException.invalid("an insert's number of copies is out of range");
    }
    own.add(insert.image(), insert.copies());
    log(own, null, insert.image(), insert.copies());
  }

  private void update(OwnRows own, Operation.Update update) {
    for (Copies old : new Search(own, update.where(), update.limit()).run(engine.transactions())) {
      Slice image = edited(own.table(), old.image(), update.edits());
      own.remove(old.image(), old.count());
      own.add(image, old.count());
      log(own, old.image(), image, old.count());
    }
  }

  private void delete(OwnRows own, Operation.Delete delete) {
    for (Copies old : new Search(own, delete.where(), delete.limit()).run(engine.transactions())) {
      own.remove(old.image(), old.count());
      log(own, old.image(), null, old.count());
    }
  }

  private void log(OwnRows own, @Nullable Slice before, @Nullable Slice after, long copies) {
    long bytes = 4L + (before == null ? 0 : before.length()) + (after == null ? 0 : after.length());
    checkSize(entries.bytes() + bytes * Math.min(copies, MAX_LOG_BYTES));
    for (long copy = 0; copy < copies; copy++) {
      entries.change(own.table().definition().version(), before, after);
      checkSize(entries.bytes());
    }
    changedRows += copies;
  }

  private static Slice edited(Table table, Slice image, List<Edit> edits) {
    List<@Nullable String> values = Image.values(image, table.spec().columns().size());
    for (Edit edit : edits) {
      ColumnType type = table.column(edit.column()).type();
      values.set(
          edit.column(),
          edit.adds() ? sum(type, values.get(edit.column()), edit.value()) : edit.value());
    }
    return Image.of(values);
  }

  private static @Nullable String sum(
      ColumnType type, @Nullable String value, @Nullable String amount) {
    if (type != ColumnType.INTEGER) {
      throw StoreException.invalid("only an INTEGER can be added to");
    }
    return value == null || amount == null
        ? null
        : new BigDecimal(value).add(new BigDecimal(Values.checked(type, amount).text())).toString();
  }
}
