package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Someone else's publication, under which PostgreSQL refuses a table's updates and deletes while it
 * has {@code REPLICA IDENTITY FULL}. That identity is every column, and a publication must include
 * the whole identity. A row filter may use any part of the identity, so it never clashes.
 *
 * @param listed true if the publication has a column list, and false if it leaves out a generated
 *     column, which counts from version 18
 */
public record ConflictingPublication(String publication, boolean listed) {
  /** Earlier versions have no clashes, and lack catalogs that {@link #SQL} reads. */
  public static final int FIRST_VERSION = 150_000;

  /**
   * The conflict of the table {@code c} as JSON, or null. A table is published by its own name, by
   * its schema, by those of a table that it is a partition of, or as one of all tables. Each
   * pipeline keeps its own publication in order.
   */
  public static final String SQL =
      """
      (WITH line (oid) AS (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid))
          SELECT json_build_object('publication', pubname, 'listed', listed) FROM (
            SELECT prpubid, prattrs IS NOT NULL FROM line JOIN pg_publication_rel ON prrelid = line.oid
            UNION ALL
            SELECT pnpubid, false FROM line JOIN pg_class k USING (oid)
            JOIN pg_publication_namespace ON pnnspid = k.relnamespace
            UNION ALL
            SELECT oid, false FROM %s shared WHERE puballtables) taken (oid, listed)
          JOIN pg_publication p USING (oid)
          WHERE (pubupdate OR pubdelete) AND NOT pubname ^@ 'tidemark$'
            AND pubname::text NOT IN (
              SELECT concat(nspname, suffix) FROM pg_namespace, %s WHERE nspname ^@ 'tidemark_')
            AND (listed OR EXISTS (
              SELECT FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
                AND attgenerated <> '' AND attgenerated::text <> to_jsonb(p) ->> 'pubgencols'))
          ORDER BY listed DESC, pubname LIMIT 1)\
      """
          .formatted(Names.SHARED_PUBLICATIONS, Names.PUBLICATION_SUFFIXES);

  public static Optional<ConflictingPublication> parse(@Nullable String json) {
    return Optional.ofNullable(json)
        .map(text -> Definition.JSON.readValue(text, ConflictingPublication.class));
  }

  /** The query for a table {@code c}, on this server. */
  static String sql(Database database) {
    return database.number("SHOW server_version_num") < FIRST_VERSION ? "NULL" : SQL;
  }

  public Problem problem(TableName table) {
    String effect = ", so REPLICA IDENTITY FULL, which Tidemark needs, makes updates fail";
    String cause = listed ? "lists columns" : "leaves out generated columns";
    String remedy =
        listed
            ? "take the column list out of the publication"
            : "run ALTER PUBLICATION %s SET (publish_generated_columns = stored) if its subscribers can take those columns"
                .formatted(Names.quote(publication));
    remedy += ", and then the set-up script; or exclude ";
    return new Problem(
            "the publication %s %s of %s%s".formatted(publication, cause, table, effect),
            remedy + "the table")
        .grouped(
            table,
            "tables are in the publication %s, which %s%s".formatted(publication, cause, effect),
            remedy + "them");
  }
}
