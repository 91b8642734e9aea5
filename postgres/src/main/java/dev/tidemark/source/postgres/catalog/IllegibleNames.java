package dev.tidemark.source.postgres.catalog;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps a name that has no form in UTF-8 from failing more than its own table. PostgreSQL fails the
 * whole query that would send one. So those queries are asked again without it, which works only
 * outside a transaction.
 */
public final class IllegibleNames {
  /** The names of schemas, tables and roles that this session has found to be so, as an array. */
  public static final String FOUND =
      "coalesce(nullif(current_setting('tidemark.illegible', true), ''), '{}')::name[]";

  private static final String SEARCH =
      """
      DO $$ DECLARE one name; illegible name[] := '{}'; BEGIN
        FOR one IN SELECT * FROM (
          SELECT nspname FROM pg_namespace UNION SELECT relname FROM pg_class
          UNION SELECT rolname FROM pg_roles) names
          WHERE nspname ~ '[^[:ascii:]]'
        LOOP
          BEGIN
            PERFORM convert_to(one, 'UTF8');
          EXCEPTION WHEN data_exception THEN illegible := illegible || one;
          END;
        END LOOP;
        PERFORM set_config('tidemark.illegible', illegible::text, false);
      END $$
      """;

  private IllegibleNames() {}

  /** Brings {@link #FOUND} up to date, and returns whether it has any. */
  public static boolean search(Database database) {
    database.execute(SEARCH);
    return database.test("SELECT cardinality(%s) > 0".formatted(FOUND));
  }

  /** For a query of all tables that leaves out the names in {@link #FOUND}. */
  public static <T> T without(Database database, Supplier<T> query) {
    return orElse(
        query,
        () -> {
          var _ = search(database);
          return query.get();
        });
  }

  /** For a query of these tables. Those that it fails for go to {@code illegible} instead. */
  public static <K, T> List<T> apart(
      List<K> tables, Function<List<K>, List<T>> query, Consumer<K> illegible) {
    return orElse(
        () -> query.apply(tables),
        () -> {
          int half = tables.size() / 2;
          if (half == 0) {
            tables.forEach(illegible);
            return List.of();
          }
          return Stream.of(tables.subList(0, half), tables.subList(half, tables.size()))
              .flatMap(some -> apart(some, query, illegible).stream())
              .toList();
        });
  }

  /** As {@link #apart}, for a query that takes an array of relations. */
  public static <T> List<T> among(
      List<Long> relations, Function<long[], List<T>> query, Consumer<Long> illegible) {
    return apart(
        relations,
        some -> query.apply(some.stream().mapToLong(Long::longValue).toArray()),
        illegible);
  }

  /** Such a table is refused at its start, so the others' results are all that is needed. */
  public static <T> List<T> among(List<Long> relations, Function<long[], List<T>> query) {
    return among(relations, query, _ -> {});
  }

  private static <T> T orElse(Supplier<T> query, Supplier<T> afterBadText) {
    try {
      return query.get();
    } catch (SourceException e) {
      if (!ServerErrors.isBadText(e)) {
        throw e;
      }
      return afterBadText.get();
    }
  }
}
