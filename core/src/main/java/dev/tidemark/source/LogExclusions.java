package dev.tidemark.source;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Selection;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.model.table.Withholding.Withheld;
import dev.tidemark.source.ExclusionMemory.Known;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The exclusions for one tail of the log, which shows tables as they once were. For one thread.
 *
 * <p>A column that is no longer withheld stays out up to the start mark that brings it in, as its
 * lane has the earlier shape until then. Rows in the log name their columns and give no numbers, so
 * each new name of a withheld column is stored before any row under it is passed on. A successor
 * that begins after the rename finds it there.
 */
public final class LogExclusions extends Exclusions {
  private final long startPos;
  private final Map<Long, Long> startMarks = new HashMap<>();
  private final Set<Long> doubted = new HashSet<>();
  private List<TableColumns> unlearned;
  private boolean stale;
  private boolean refreshedInTransaction;
  private long revision;

  LogExclusions(
      ExclusionRules rules, ExclusionMemory memory, long startPos, List<TableColumns> present) {
    super(rules, memory);
    this.startPos = startPos;
    unlearned = present;
  }

  /** Rises whenever an earlier answer may no longer hold. */
  public long revision() {
    return revision;
  }

  /** The log has defined these tables, and rows of them may follow. */
  public void learn(List<TableColumns> tables) {
    stale |= !refreshedInTransaction;
    refreshedInTransaction = true;
    store(tables);
  }

  /** The log says that the table may have changed, but not how. */
  public void doubt(long relation) {
    doubted.add(relation);
    changed();
  }

  /** Whether its columns may have names that nobody has seen, until the coordinator has looked. */
  public boolean isDoubted(long relation) {
    return doubted.contains(relation);
  }

  /**
   * Whether the coordinator wants a table that this node's config leaves out. Then it has just
   * recorded what is to be withheld.
   */
  public boolean isWanted(long relation, TableName name) {
    stale = true;
    return memory.isRouted(relation, name);
  }

  /** The names that a list excludes or once did, unlike those withheld for a grant or a doubt. */
  public Set<String> everListed(long relation, TableName name) {
    Withholding record = rules.recordOf(known(), relation, name);
    Set<String> names = rules.listed(record, name);
    record.columns().stream()
        .filter(one -> one.listedAs() != null && !Withholding.UNSURE.equals(one.listedAs()))
        .forEach(one -> names.add(one.name()));
    return names;
  }

  /** A tail delivers through this, which tells of the coordinator's marks. */
  public LogListener watching(LogListener listener) {
    return memory.equals(ExclusionMemory.NONE) ? listener : new Watcher(listener);
  }

  /** The catalog is first read here, and so after the relay has said which history it follows. */
  @Override
  synchronized Known known() {
    if (!unlearned.isEmpty()) {
      List<TableColumns> present = unlearned;
      unlearned = List.of();
      store(present);
    }
    if (stale) {
      stale = false;
      refresh();
    }
    return super.known();
  }

  @Override
  long pos(long relation) {
    return startMarks.getOrDefault(relation, startPos);
  }

  @Override
  boolean counts(Withheld withheld, long relation) {
    return withheld.holdsAbove(pos(relation));
  }

  private void store(List<TableColumns> tables) {
    for (boolean stored = false; !stored; ) {
      Known known = known();
      List<Withholding> changed = new ArrayList<>();
      for (TableColumns table : tables) {
        Withholding old = rules.recordOf(known, table.relation(), table.name());
        Withholding record =
            table.columns().stream().allMatch(column -> column.number() != 0)
                ? rules.tightened(known, table, pos(table.relation()))
                : rules.withSuspects(old, table);
        if (!record.equals(old)) {
          changed.add(record.next());
        }
      }
      stored = changed.isEmpty() || memory.revise(changed);
      if (!changed.isEmpty()) {
        changed();
      }
    }
  }

  private void changed() {
    stale = true;
    revision++;
  }

  private final class Watcher implements LogListener {
    private final LogListener next;
    private long pos;

    Watcher(LogListener next) {
      this.next = next;
    }

    @Override
    public void begin(long pos, long txid, long commitMicros) {
      this.pos = pos;
      next.begin(pos, txid, commitMicros);
    }

    @Override
    public void change(long relation, int layout, @Nullable Slice before, @Nullable Slice after) {
      change(relation, layout, before, after, Selection.NONE);
    }

    @Override
    public void change(
        long relation,
        int layout,
        @Nullable Slice before,
        @Nullable Slice after,
        Selection selection) {
      next.change(relation, layout, before, after, selection);
    }

    @Override
    public void truncate(long relation) {
      next.truncate(relation);
    }

    @Override
    public void altered(long relation, Description now, boolean imagesChanged) {
      if (now instanceof Description.Dropped) {
        startMarks.remove(relation);
      }
      next.altered(relation, now, imagesChanged);
    }

    @Override
    public void arrived(Arrival table) {
      next.arrived(table);
    }

    @Override
    public void mark(Slice bytes) {
      switch (Mark.decode(bytes)) {
        case Mark.Watch watch -> {
          doubted.remove(watch.relation());
          changed();
        }
        case Mark.Start start -> {
          startMarks.put(start.relation(), pos);
          changed();
        }
        default -> {}
      }
      next.mark(bytes);
    }

    @Override
    public void commit() {
      refreshedInTransaction = false;
      next.commit();
    }
  }
}
