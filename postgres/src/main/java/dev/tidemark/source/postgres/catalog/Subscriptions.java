package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;

/**
 * A subscription that fills a table finds rows by the table's replica identity. Under {@code FULL}
 * a native one falls back on the primary key, and then on the whole row, and stops if its publisher
 * does not send those columns. What the publisher sends cannot be seen from here.
 *
 * <p>pglogical and its descendants have no fallback, and only their provider knows which tables it
 * will send. So no table is altered in a database that one of them fills.
 */
public final class Subscriptions {
  /** The extension that may be filling this database. A native origin's name begins with "pg_". */
  private static final String EXTENSION =
      """
      (SELECT min(extname::text) FROM pg_extension WHERE extname IN ('pglogical', 'spock', 'pgactive', 'bdr')
         AND EXISTS (SELECT FROM pg_replication_origin WHERE NOT starts_with(roname, 'pg_')))\
      """;

  private static final String NATIVE =
      """
      (c.relreplident = 'i' AND EXISTS (
            SELECT FROM pg_subscription_rel
            WHERE srrelid IN (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid)))
          AND NOT EXISTS (
            SELECT FROM pg_index pk JOIN pg_index ri USING (indrelid)
            WHERE indrelid = c.oid AND pk.indisprimary AND pk.indimmediate AND ri.indisreplident
              AND pk.indkey[:pk.indnkeyatts - 1] <@ ri.indkey[:ri.indnkeyatts - 1]))\
      """;

  /**
   * What may need the table {@code c} to have an index as its identity: "subscription", the name of
   * an extension, or null.
   */
  public static final String FILLER =
      "CASE WHEN %s THEN 'subscription' WHEN c.relkind = 'r' AND c.relreplident <> 'f' THEN %s END"
          .formatted(NATIVE, EXTENSION);

  private Subscriptions() {}

  static Problem problem(TableName table, String filler) {
    return filler.equals("subscription")
        ? problem(
            table,
            " filled by a subscription that finds rows by an index",
            "make that index the primary key, or set REPLICA IDENTITY FULL at the publisher and then here")
        : problem(
            table,
            " in a database that " + filler + " fills, which finds rows by an index",
            "set REPLICA IDENTITY FULL yourself where "
                + filler
                + " updates and deletes no rows, or capture its provider");
  }

  private static Problem problem(TableName table, String state, String cure) {
    String cause = state + ", and REPLICA IDENTITY FULL, which Tidemark needs, could stop it";
    String remedy = cure + "; or exclude ";
    return new Problem(table + " is" + cause, remedy + "the table", false)
        .grouped(table, "tables are each" + cause, remedy + "them");
  }
}
