package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Takes fingerprints from the catalog, for DDL that fired no event trigger. It takes no lock on the
 * tables, and needs none of Tidemark's functions.
 *
 * <p>{@code ALTER COLUMN … USING} leaves a new file and a new version of the column's catalog row.
 * {@code VACUUM FULL}, {@code CLUSTER} and {@code TRUNCATE} leave a new file too, but keep the
 * TOAST table.
 */
public record Fingerprints(Database database, Names names, SourceOptions options) {
  /** The driver holds an answer whole, and each table's row has every label of its enums. */
  private static final int QUERY_TABLES = 50;

  /** Types below id 16384 are built in. */
  private static final String SQL =
      """
      SELECT c.oid, n.nspname, c.relname, c.relfilenode, c.reltoastrelid,
        a.names, a.identities, a.versions, a.filled, ARRAY(
          SELECT hashtextextended(fact, 0) FROM (
            SELECT concat('fields ', type, ARRAY(
              SELECT atttypid FROM pg_attribute WHERE attnum > 0
                AND attrelid = (SELECT typrelid FROM pg_type WHERE oid = type) ORDER BY attnum))
            FROM unnest(u.types) type
            UNION ALL
            SELECT concat('unlogged ', unnest(a.unlogged))
            UNION ALL
            SELECT concat('key ', ARRAY(
              SELECT indkey::text FROM pg_index
              WHERE indrelid = c.oid AND indisprimary AND indimmediate))
          ) facts (fact) ORDER BY 1), a.unlimited, ARRAY(
          SELECT ARRAY[hashtextextended(concat(oid, ' ', enumlabel), 0),
            hashtextextended(concat('label ', oid, ' ', xmin), 0), hashfloat4(enumsortorder)]
          FROM pg_enum WHERE enumtypid = ANY (u.types) ORDER BY oid), a.numbers,
        hashtextextended(concat('logged ', c.relreplident, a.virtual, ARRAY(
          SELECT oid FROM pg_publication_rel WHERE prrelid = c.oid
            AND prpubid::bigint = ANY (ARRAY(
              SELECT oid::bigint FROM pg_publication WHERE pubname = ANY (@own_publications@))))),
          0) AS logging,
        a.generated, a.bases, ARRAY(
          SELECT ARRAY[enumtypid::text, enumlabel::text] FROM pg_enum
          WHERE enumtypid = ANY (a.bases) ORDER BY enumtypid, enumsortorder) AS texts
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, LATERAL (
        SELECT coalesce(array_agg(attname::text) FILTER (WHERE logged), '{}') AS names,
          coalesce(array_agg(attnum::int) FILTER (WHERE logged), '{}') AS numbers,
          coalesce(array_agg(identity) FILTER (WHERE logged), '{}') AS identities,
          coalesce(array_agg(version) FILTER (WHERE logged), '{}') AS versions,
          coalesce(array_agg(atthasmissing) FILTER (WHERE logged), '{}') AS filled,
          coalesce(array_agg(unlimited) FILTER (WHERE logged), '{}') AS unlimited,
          coalesce(array_agg(base) FILTER (WHERE logged), '{}') AS bases,
          array_agg(attnum) FILTER (WHERE NOT logged) AS unlogged,
          array_agg(atttypid) FILTER (WHERE atttypid >= 16384) AS types,
          count(*) FILTER (WHERE attgenerated = 'v') AS virtual, %s AS generated
        FROM (
          SELECT *, xmin::text::bigint AS version,
            hashtextextended(concat_ws(' ', attnum, attname, atttypid, atttypmod, (
              SELECT nullif(typdelim::text, ',') FROM pg_type
              WHERE oid = atttypid AND typcategory = 'A')), 0) AS identity,
            coalesce(hashtextextended(attnum || ' ' || attname || CASE
              WHEN atttypid IN ('text'::regtype, 'varchar'::regtype) THEN ' text'
              WHEN atttypid = 'numeric'::regtype AND atttypmod >= 0
              THEN ' scale ' || ((atttypmod - 4) & 65535) END, 0), 0) AS unlimited,
            CASE WHEN atttypid >= 16384 THEN (
              WITH RECURSIVE chain (type, under) AS (
                SELECT 0::oid, atttypid
                UNION ALL
                SELECT under, (SELECT typbasetype FROM pg_type WHERE oid = under)
                FROM chain WHERE under <> 0)
              SELECT type FROM chain WHERE under = 0) END AS base,
            attgenerated = '' OR current_setting('server_version_num')::int >= 180000 AS logged
          FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
          ORDER BY attnum) g) a, LATERAL (
        SELECT ARRAY(SELECT DISTINCT part FROM unnest(a.types) whole, unnest(%s) part
                     WHERE part >= 16384) OFFSET 0) u (types)
      WHERE c.oid = ANY (?::bigint[]::oid[]) ORDER BY c.oid
      """
          .formatted(GeneratedColumns.SQL, TypeParts.of("whole"));

  public List<Fingerprint> take(List<Long> relations) {
    Function<TableColumns, Set<String>> denied = options.gates().denied();
    Function<long[], List<Fingerprint>> query =
        some -> database.query(names.sql(SQL), row -> read(row, denied), (Object) some);
    return relations.stream()
        .sorted()
        .distinct()
        .gather(Gatherers.windowFixed(QUERY_TABLES))
        .flatMap(some -> IllegibleNames.among(some, query).stream())
        .toList();
  }

  private Fingerprint read(ResultSet row, Function<TableColumns, Set<String>> denied)
      throws SQLException {
    long relation = row.getLong(1);
    String[] columns = (String[]) row.getArray(6).getArray();
    Integer[] numbers = (Integer[]) row.getArray("numbers").getArray();
    GeneratedColumns generated = GeneratedColumns.in(row);
    List<TableColumns.Member> members =
        IntStream.range(0, columns.length)
            .mapToObj(index ->
                new TableColumns.Member(
                    numbers[index],
                    columns[index],
                    generated.inputsOf(columns[index]),
                    Set.of(),
                    false,
                    false))
            .toList();
    Set<String> excluded =
        denied.apply(
            new TableColumns(relation, new TableName(row.getString(2), row.getString(3)), members));
    Long[] identities = (Long[]) row.getArray(7).getArray();
    Long[] versions = (Long[]) row.getArray(8).getArray();
    Boolean[] filled = (Boolean[]) row.getArray(9).getArray();
    Long[] unlimited = (Long[]) row.getArray(11).getArray();
    List<Fingerprint.Field> fields = new ArrayList<>();
    Long[] bases = (Long[]) row.getArray("bases").getArray();
    Map<String, List<String>> byBase = new LinkedHashMap<>();
    for (int index = 0; index < columns.length; index++) {
      if (!excluded.contains(columns[index])) {
        fields.add(
            new Fingerprint.Field(
                identities[index], versions[index], filled[index], unlimited[index]));
        if (bases[index] != null) {
          byBase
              .computeIfAbsent(bases[index].toString(), _ -> new ArrayList<>())
              .add(columns[index]);
        }
      }
    }
    List<Long> facts = List.of((Long[]) row.getArray(10).getArray());
    List<Fingerprint.Label> labels =
        Arrays.stream((Object[]) row.getArray(12).getArray())
            .map(Long[].class::cast)
            .map(label -> new Fingerprint.Label(label[0], label[1], label[2]))
            .toList();
    return new Fingerprint(
        relation,
        row.getLong(4),
        row.getLong(5),
        fields,
        facts,
        labels,
        row.getLong("logging"),
        enums(row, byBase),
        0);
  }

  /** {@code columns} are the captured ones, by the id of the type under their domains. */
  private static List<Fingerprint.Enumeration> enums(
      ResultSet row, Map<String, List<String>> columns) throws SQLException {
    Map<String, List<String>> labels =
        Arrays.stream((Object[]) row.getArray("texts").getArray())
            .map(String[].class::cast)
            .collect(
                Collectors.groupingBy(
                    pair -> pair[0], Collectors.mapping(pair -> pair[1], Collectors.toList())));
    List<Fingerprint.Enumeration> enums = new ArrayList<>();
    columns.forEach((type, names) -> {
      if (labels.containsKey(type)) {
        enums.add(new Fingerprint.Enumeration(names, labels.get(type)));
      }
    });
    return enums;
  }
}
