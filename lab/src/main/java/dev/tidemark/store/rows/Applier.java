package dev.tidemark.store.rows;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.LogEntries;
import dev.tidemark.store.protocol.TableDefinition;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns log entries into rows and a catalog, for one thread. */
public final class Applier implements LogEntries.Visitor {
  private final RowStore rows;
  private final RowBatch batch;
  private final boolean rewrites;
  private final LongSupplier logFloor;
  private Tables tables;
  private boolean tablesInView;
  private long pos;

  /**
   * Starts from the rows of a checkpoint.
   *
   * @param rewrites whether tables must be rewritten here. On the primary, the transaction did so.
   */
  public Applier(RowStore rows, Checkpoint checkpoint, boolean rewrites, LongSupplier logFloor) {
    this.rows = rows;
    this.batch = new RowBatch(rows);
    this.tables = checkpoint.catalog();
    this.rewrites = rewrites;
    this.logFloor = logFloor;
  }

  /** The entries must stay valid until {@link #write} or {@link #view}. */
  public void apply(long commitPos, Slice entries) {
    pos = commitPos;
    LogEntries.read(entries, this);
  }

  public void write() {
    batch.write();
  }

  /** A view of all that has been applied. */
  public View view(long replayPos) {
    write();
    tablesInView = true;
    return new View(rows, tables, replayPos);
  }

  @Override
  public void change(long version, @Nullable Slice before, @Nullable Slice after) {
    Table table = tables.withVersion(version);
    if (before != null) {
      batch.add(table, before, -1);
    }
    if (after != null) {
      batch.add(table, after, 1);
    }
    table.statistics().count(before, after);
  }

  @Override
  public void defined(TableDefinition now, TableDefinition.Cause cause, @Nullable Slice fill) {
    if (tablesInView) {
      tables = tables.copy(logFloor.getAsLong());
      tablesInView = false;
    }
    if (cause == TableDefinition.Cause.CREATED) {
      tables.put(new Table(now, Statistics.starting(now.spec(), 0)));
      return;
    }
    Table old = tables.get(now.relation());
    Table table =
        new Table(
            now,
            cause == TableDefinition.Cause.TRUNCATED
                ? Statistics.starting(now.spec(), old.statistics().figures().writes())
                : old.statistics());
    if (cause == TableDefinition.Cause.REWRITTEN && rewrites) {
      try (View view = view(0)) {
        Rewrite.run(rows, view, old, table, fill);
      }
      tablesInView = false;
    }
    tables.retire(old, pos);
    if (cause != TableDefinition.Cause.DROPPED) {
      tables.put(table);
    }
    if (cause != TableDefinition.Cause.ALTERED) {
      write();
      rows.deleteStorage(old.definition().storage());
    }
  }

  @Override
  public void message(String channel, Slice content) {}
}
