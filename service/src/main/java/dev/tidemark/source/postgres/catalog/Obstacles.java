package dev.tidemark.source.postgres.catalog;

import dev.tidemark.row.Image;
import dev.tidemark.source.Source.Problem;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Why one table cannot be captured, and the remedy, in the words that users see. */
public final class Obstacles {
  static final String OBJECT_NAMES = "object_names";

  public static final String MONEY_SCALE = "money_scale";

  private Obstacles() {}

  static Optional<Problem> inTable(
      TableName name,
      boolean logged,
      boolean fullIdentity,
      List<String> virtualColumns,
      List<String> columns,
      Set<String> excluded) {
    if (!logged) {
      return Optional.of(
          problem(
              name + " is unlogged",
              "exclude it, or run ALTER TABLE " + Names.quote(name) + " SET LOGGED"));
    }
    if (!virtualColumns.isEmpty()) {
      return Optional.of(
          problem(
              "%s has the virtual generated column %s, so publishing it would break its updates"
                  .formatted(name, virtualColumns.getFirst()),
              "exclude the table, or replace the column with a STORED one"));
    }
    if (!fullIdentity) {
      return Optional.of(partialIdentity(name));
    }
    return lostExclusion(name, columns, excluded);
  }

  public static Optional<Problem> lostExclusion(
      TableName name, List<String> columns, Set<String> excluded) {
    return excluded.stream()
        .filter(column -> !columns.contains(column))
        .sorted()
        .findFirst()
        .map(column ->
            problem(
                "%s has no column %s, which is excluded and may have been renamed"
                    .formatted(name, column),
                "correct exclude_columns"));
  }

  public static Optional<Problem> forRole(
      TableName name, String role, boolean readable, boolean rowSecurity) {
    String quoted = Names.quote(role);
    if (!readable) {
      return Optional.of(problem(role + " may not read " + name, "run " + grant(name, role)));
    }
    return rowSecurity
        ? Optional.of(
            problem(
                "row-level security could hide rows of " + name + " from " + role,
                "exclude the table, or run ALTER ROLE " + quoted + " BYPASSRLS"))
        : Optional.empty();
  }

  public static String grant(TableName name, String role) {
    return "GRANT USAGE ON SCHEMA %s TO %s; GRANT SELECT ON %s TO %2$s"
        .formatted(Names.quote(name.schema()), Names.quote(role), Names.quote(name));
  }

  public static Problem partialIdentity(TableName name) {
    return problem(
        "the log lacks the old rows of " + name,
        "run ALTER TABLE " + Names.quote(name) + " REPLICA IDENTITY FULL");
  }

  static Problem objectNames(TableName name, String column) {
    return problem(
        "column %s of %s prints other objects' names, and renaming one would change its rows unnoticed"
            .formatted(column, name),
        "put it in exclude_columns, or add \"" + OBJECT_NAMES + "\" to source.accept_risks");
  }

  public static Problem moneyScale(TableName name, String column) {
    return problem(
        "column %s of %s is money in a currency without two decimals, and would print as if it had two"
            .formatted(column, name),
        "make it numeric, put it in exclude_columns, or add \""
            + MONEY_SCALE
            + "\" to source.accept_risks");
  }

  static Problem unpublished(TableName name) {
    return problem(
        name + " is not in Tidemark's publication",
        "Tidemark adds it as soon as no DDL or VACUUM holds a lock on it");
  }

  public static Problem badText(TableName name) {
    return problem(
        name + " holds text that cannot be converted to UTF-8",
        "correct it, or put its column in exclude_columns");
  }

  public static Problem rowTooLarge(TableName name) {
    return problem(
        "%s has a row over the limit of %d MiB of text".formatted(name, Image.MAX_BYTES >> 20),
        "shorten the row, or put its large column in exclude_columns");
  }

  public static Problem changeTooLarge(TableName name, long limitBytes) {
    return problem(
        "a change of %s has over %d MiB of text, a tenth of the relay's heap"
            .formatted(name, limitBytes >> 20),
        "the table is repaired by itself; give nodes more heap to get such changes as events");
  }

  public static String reason(Problem problem) {
    return problem.cause() + "; " + problem.remedy();
  }

  private static Problem problem(String cause, String remedy) {
    return new Problem(cause, remedy, false);
  }
}
