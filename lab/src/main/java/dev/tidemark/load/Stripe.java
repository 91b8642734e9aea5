package dev.tidemark.load;

import dev.tidemark.bytes.Slice;
import java.util.SplittableRandom;

/**
 * One writer's part of a table: the ids that leave {@code offset} when divided by {@code stride}.
 * Every write keeps a row within its stripe, so no two writers meet on a row.
 */
final class Stripe {
  private final Table table;
  private final int offset;
  private final int stride;
  private final long initialSlots;
  private final long firstFreshSlot;
  private long freshSlots;

  /** {@code firstFreshId} lies above every id that the table holds, and above their negations. */
  Stripe(Table table, int offset, int stride, long firstFreshId) {
    this.table = table;
    this.offset = offset;
    this.stride = stride;
    initialSlots = Math.max(1, Math.ceilDiv(table.ids() - offset, stride));
    firstFreshSlot = Math.max(initialSlots, Math.ceilDiv(firstFreshId - offset, stride));
  }

  double weight() {
    return table.weight() / stride;
  }

  /** Half the writes are inserts, four in ten are updates, and one in ten is a delete. */
  Write next(SplittableRandom random, Rows rows) {
    int roll = random.nextInt(100);
    if (roll < 50) {
      boolean distinct = !table.layout().repeating() && !table.layout().crowded();
      long id = distinct || random.nextInt(6) == 0 ? freshId() : someId(random);
      return new Write.Insert(table, Slice.of(rows.row(table, id, random.nextLong()).toArray()));
    }
    // With no index, a common value is found in the first few rows and an id is not.
    int status = table.shape().statusColumn();
    int column = table.layout().indexed() ? RowShape.ID : status;
    long value = column == status ? random.nextInt(RowShape.STATUSES) : someId(random);
    if (roll >= 90) {
      return new Write.Delete(table, column, value);
    }
    if (roll >= (table.layout().crowded() ? 60 : 86)) {
      return new Write.Update(table, column, value, RowShape.ID, destination(random, value));
    }
    return new Write.Update(table, column, value, status, random.nextInt(RowShape.STATUSES));
  }

  /** Where a row moves to: as often below its id as above it, and into or out of a crowd. */
  private long destination(SplittableRandom random, long from) {
    if (table.layout() == Layout.KEYED) {
      return random.nextBoolean() ? freshId() : -freshId();
    }
    return table.layout().crowded() && from == table.crowdedId() ? anyId(random) : someId(random);
  }

  private long someId(SplittableRandom random) {
    return table.layout().crowded() && random.nextBoolean() ? table.crowdedId() : anyId(random);
  }

  private long anyId(SplittableRandom random) {
    long slot = random.nextLong(initialSlots + freshSlots);
    return idOf(slot < initialSlots ? slot : slot - initialSlots + firstFreshSlot);
  }

  private long freshId() {
    return idOf(firstFreshSlot + freshSlots++);
  }

  private long idOf(long slot) {
    return slot * stride + offset;
  }
}
