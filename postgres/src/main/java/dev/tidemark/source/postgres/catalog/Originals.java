package dev.tidemark.source.postgres.catalog;

import dev.tidemark.config.TablePatterns;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions.Patterns;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the table of which another is a working copy, as pg_repack and pg-osc make them. The
 * triggers note that when they see the copy made, in lineage.sql. Such a copy is held back until
 * {@code include} names it.
 *
 * <p>Two kinds have no note, and are known by having most of a table's columns or its row type: one
 * that an extension keeps under that table's id, which is always held back, and one that is older
 * than the triggers and has that id or name in its own.
 */
public final class Originals {
  /** Each shorter run of the words in the name of {@code c}, as {@code part}. */
  public static final String NAME_PARTS =
      """
      SELECT part FROM string_to_array(c.relname, '_') words, generate_subscripts(words, 1) head,
        generate_series(head, cardinality(words)) tail, array_to_string(words[head:tail], '_') part
      WHERE part <> c.relname\
      """;

  /** The function whose comment is the note of the table {@code nspname.relname}. */
  public static final String NOTE_NAME =
      "('copy$' || to_hex(hashtextextended(quote_ident(nspname) || '.' || relname, 0)))::name";

  /** A partition is judged by its root. {@code OFFSET 0} keeps each lookup on its index. */
  private static final String SQL =
      """
      SELECT originals.* FROM (
        SELECT root.oid, root.relname, root.relnamespace, c.oid AS leaf,
          (SELECT nspname FROM pg_namespace WHERE oid = root.relnamespace),
          EXISTS (SELECT FROM pg_depend
                  WHERE classid = 'pg_namespace'::regclass AND objid = root.relnamespace AND deptype = 'e') AS in_extension,
          NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@name@_new' AND oid < root.oid) AS older
        FROM pg_class root
        WHERE root.oid = CASE WHEN c.relispartition THEN pg_partition_root(c.oid)::oid ELSE c.oid END
          AND c.relkind IN ('r', 'p') OFFSET 0) c, LATERAL (
      SELECT s.nspname::text, t.relname::text, (o.by_id AND c.in_extension)
        OR (o.relkind = 'r' AND has_any_column_privilege(@reader@, c.leaf, 'SELECT') AND NOT (
           has_any_column_privilege(@reader@, o.oid, 'SELECT') AND has_schema_privilege(@reader@, o.relnamespace, 'USAGE'))
        ) IS TRUE AS held
      FROM (@name_parts@ AND (c.older OR c.in_extension)) parts, LATERAL (
          SELECT oid, relkind, reltype, relnamespace, false AS by_id FROM pg_class
          WHERE relname = part::name AND relnamespace = c.relnamespace AND c.older
          UNION ALL SELECT oid, relkind, reltype, relnamespace, true FROM pg_class
          WHERE oid = CASE WHEN part !~ '^[0-9]{5,10}$' THEN NULL WHEN part::bigint < 4294967296 THEN part::oid END
          OFFSET 0) o,
        LATERAL (SELECT o.oid UNION SELECT relid::oid FROM pg_partition_ancestors(o.oid)) line (id),
        LATERAL (SELECT relname, relnamespace FROM pg_class WHERE oid = line.id OFFSET 0) t,
        LATERAL (SELECT nspname FROM pg_namespace WHERE oid = t.relnamespace OFFSET 0) s
      WHERE o.relkind IN ('r', 'p') AND coalesce(pg_partition_root(o.oid)::oid, o.oid) <> c.oid AND (
        EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND atttypid = o.reltype)
        OR (SELECT 2 * count(*) FILTER (WHERE EXISTS (
              SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = a.attname)) > count(*)
            FROM pg_attribute a WHERE attrelid = o.oid AND attnum > 0 AND NOT attisdropped))
      UNION ALL
      SELECT noted.schema, noted."table", true
      FROM pg_proc f, jsonb_to_recordset(obj_description(f.oid, 'pg_proc')::jsonb -> 'of')
        noted (schema text, "table" text, if_replaced boolean)
        LEFT JOIN LATERAL (
          SELECT t.oid FROM pg_class t JOIN pg_namespace s ON s.oid = t.relnamespace
          WHERE s.nspname = noted.schema::name AND t.relname = noted."table"::name OFFSET 0) o ON true
      WHERE proname = @note_name@ AND pronamespace = to_regnamespace('@name@')
        AND CASE WHEN o.oid IS NULL THEN noted.if_replaced IS NULL
                 ELSE o.oid = c.oid OR pg_partition_root(o.oid) IS DISTINCT FROM c.oid END) originals\
      """
          .replace("@note_name@", NOTE_NAME)
          .replace("@name_parts@", NAME_PARTS);

  /** For {@link #problem}: the schema, name and {@code held} of each, one after the other. */
  static final String LISTED =
      "ARRAY(SELECT unnest(ARRAY[nspname, relname, held::text]) FROM (%s) originals)"
          .formatted(sql("current_user"));

  private Originals() {}

  /**
   * A query for the originals of {@code c} and the tables above them. {@code held} is true if the
   * copy is held back whatever the patterns say of these.
   *
   * @param reader an expression for Tidemark's role
   */
  public static String sql(String reader) {
    return SQL.replace("@reader@", reader);
  }

  /**
   * Why this table must not be started, if it is such a copy and {@code include} names neither it
   * nor a table above it.
   */
  static Optional<Problem> problem(
      TableName table, List<TableName> parents, List<String> listed, Patterns patterns) {
    if (Stream.concat(Stream.of(table), parents.stream())
        .map(TableName::toString)
        .anyMatch(patterns.include()::contains)) {
      return Optional.empty();
    }
    for (int at = 0; at < listed.size(); at += 3) {
      TableName original = new TableName(listed.get(at), listed.get(at + 1));
      if (Boolean.parseBoolean(listed.get(at + 2))
          || new TablePatterns(patterns.exclude()).matches(original)) {
        return Optional.of(
            new Problem(
                "%s seems to be a working copy of %s, so it is held back"
                    .formatted(table, original),
                "if it is to stay, add it to source.exclude, or name it in source.include"));
      }
    }
    return Optional.empty();
  }
}
