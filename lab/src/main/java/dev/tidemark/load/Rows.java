package dev.tidemark.load;

import dev.tidemark.bytes.Slice;

/** Makes a table's rows. Each is valid until the next call. For one thread. */
final class Rows {
  private final RowBuilder builder = new RowBuilder();
  private final long seed;

  Rows(long seed) {
    this.seed = RowBuilder.mix(seed);
  }

  /** One of the rows that the table starts with. */
  Slice initial(Table table, long number) {
    long random = RowBuilder.mix(salt(table) + number) >>> 1;
    if (table.layout().crowded()) {
      // Every eleventh row is an ordinary one, so the crowd is spread over the whole heap.
      return row(table, number % 11 == 10 ? number / 11 : table.crowdedId(), random);
    }
    return row(table, table.layout().repeating() ? (random >>> 1) % table.ids() : number, random);
  }

  /** A row with this id. The layout decides how many different ones there can be. */
  Slice row(Table table, long id, long random) {
    long variant = random;
    if (table.layout().repeating()) {
      variant = random & 1;
    } else if (table.layout() == Layout.PILE && id == table.crowdedId()) {
      variant = 0;
    }
    return table.shape().build(builder, id, RowBuilder.mix(salt(table) ^ id) + variant);
  }

  private long salt(Table table) {
    return RowBuilder.mix(seed + table.name().hashCode());
  }
}
