package dev.tidemark.store.commit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.LogEntries;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableDefinition.Cause;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.rows.Rewrite;
import dev.tidemark.store.rows.Statistics;
import dev.tidemark.store.rows.Table;
import dev.tidemark.store.rows.Tables;
import dev.tidemark.store.rows.Values;
import dev.tidemark.store.rows.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The catalog as one transaction sees it, and that transaction's changes to it. */
final class CatalogEditor {
  private final Engine engine;
  private final HeldLocks heldLocks;
  private final LogEntries entries;

  /** Empty for a table that this transaction dropped. */
  private final Map<Long, Optional<Table>> changed = new HashMap<>();

  private final Map<List<String>, Boolean> namesInUse = new HashMap<>();

  CatalogEditor(Engine engine, HeldLocks heldLocks, LogEntries entries) {
    this.engine = engine;
    this.heldLocks = heldLocks;
    this.entries = entries;
  }

  /** The table must have been shared or owned first. */
  Table table(long relation) {
    Optional<Table> own = changed.get(relation);
    return own == null
        ? engine.transactions().tables().get(relation)
        : own.orElseThrow(() -> Tables.noSuchTable(relation));
  }

  void run(Operation.Define operation) throws InterruptedException {
    switch (operation) {
      case Operation.Create(TableSpec spec) -> {
        long id = engine.transactions().newId();
        Table table = table(new TableDefinition(id, id, id, Specs.checkedNew(spec), List.of()));
        takeName(table);
        log(table, Cause.CREATED, null);
      }
      case Operation.Truncate(long relation) -> {
        Table old = own(relation);
        log(
            moved(old, Specs.emptied(old.spec()), old.definition().dropped()),
            Cause.TRUNCATED,
            null);
      }
      case Operation.Drop(long relation) -> {
        Table old = own(relation);
        freeName(old);
        log(old, Cause.DROPPED, null);
      }
      case Operation.Rename(long relation, String schema, String name) -> {
        Table old = own(relation);
        Table table = altered(old, Specs.renamed(old.spec(), schema, name));
        freeName(old);
        takeName(table);
        log(table, Cause.ALTERED, null);
      }
      case Operation.AddColumn add -> addColumn(own(add.relation()), add);
      case Operation.DropColumn(long relation, int column) -> {
        Table old = own(relation);
        TableSpec spec = Specs.withoutColumn(old.spec(), column);
        List<Integer> dropped = new ArrayList<>(old.definition().dropped());
        dropped.add(old.definition().columnIds().get(column));
        rewrite(old, spec, dropped, null);
      }
    }
  }

  private void addColumn(Table old, Operation.AddColumn add) throws InterruptedException {
    TableSpec spec = Specs.withColumn(old.spec(), add.column());
    if (add.fill() != null) {
      rewrite(
          old, spec, old.definition().dropped(), Values.checked(add.column().type(), add.fill()));
    } else if (add.column().nullable()) {
      log(altered(old, spec), Cause.ALTERED, null);
    } else {
      throw StoreException.invalid("a new column that is not nullable needs a value to fill it");
    }
  }

  /** The new rows are not in the log, so they must be on disk before the commit is. */
  private void rewrite(Table old, TableSpec spec, List<Integer> dropped, @Nullable Slice fill)
      throws InterruptedException {
    if (entries.bytes() > 0 || spec.generated() != null) {
      throw StoreException.invalid(
          "a rewrite must come first in its transaction, and generated rows cannot be rewritten");
    }
    Table table = moved(old, spec, dropped);
    try (View view = engine.transactions().view()) {
      Rewrite.run(engine.rows(), view, old, table, fill);
    } catch (StoreException e) {
      engine.rows().deleteStorage(table.definition().storage());
      throw e;
    }
    engine.publisher().awaitCheckpoint();
    log(table, Cause.REWRITTEN, fill);
  }

  private Table own(long relation) throws InterruptedException {
    heldLocks.own(relation);
    return table(relation);
  }

  private Table altered(Table old, TableSpec spec) {
    long version = engine.transactions().newId();
    TableDefinition was = old.definition();
    return table(new TableDefinition(was.relation(), version, was.storage(), spec, was.dropped()));
  }

  private Table moved(Table old, TableSpec spec, List<Integer> dropped) {
    long version = engine.transactions().newId();
    return table(new TableDefinition(old.definition().relation(), version, version, spec, dropped));
  }

  private static Table table(TableDefinition definition) {
    return new Table(definition, Statistics.starting(definition.spec(), 0));
  }

  private void takeName(Table table) {
    List<String> name = Tables.name(table);
    heldLocks.lock(name);
    if (namesInUse.getOrDefault(name, engine.transactions().tables().hasName(name))) {
      throw new StoreException(StoreException.Reason.DUPLICATE, table + " already exists");
    }
    namesInUse.put(name, true);
  }

  private void freeName(Table table) {
    heldLocks.lock(Tables.name(table));
    namesInUse.put(Tables.name(table), false);
  }

  private void log(Table table, Cause cause, @Nullable Slice fill) {
    entries.defined(table.definition(), cause, fill);
    changed.put(
        table.definition().relation(),
        cause == Cause.DROPPED ? Optional.empty() : Optional.of(table));
  }
}
