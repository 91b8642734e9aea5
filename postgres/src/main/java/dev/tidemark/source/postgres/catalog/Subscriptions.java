package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;

/**
 * A subscription that fills a table finds rows by the table's replica identity. Under {@code FULL}
 * it falls back on the primary key, and then on the whole row, and stops if its publisher does not
 * send those columns. What the publisher sends cannot be seen from here.
 */
public final class Subscriptions {
  /** Whether a subscription may need the index that the table {@code c} has as its identity. */
  public static final String NEED_INDEX =
      """
      (c.relreplident = 'i' AND EXISTS (
            SELECT FROM pg_subscription_rel
            WHERE srrelid IN (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid)))
          AND NOT EXISTS (
            SELECT FROM pg_index pk JOIN pg_index ri USING (indrelid)
            WHERE indrelid = c.oid AND pk.indisprimary AND pk.indimmediate AND ri.indisreplident
              AND pk.indkey[:pk.indnkeyatts - 1] <@ ri.indkey[:ri.indnkeyatts - 1]))\
      """;

  private Subscriptions() {}

  static Problem problem(TableName table) {
    String cause =
        " filled by a subscription that finds rows by an index, and REPLICA IDENTITY FULL, which Tidemark needs, could stop it";
    String remedy =
        "make that index the primary key, or set REPLICA IDENTITY FULL at the publisher and then here; or exclude ";
    return new Problem(table + " is" + cause, remedy + "the table", false)
        .grouped(table, "tables are each" + cause, remedy + "them");
  }
}
