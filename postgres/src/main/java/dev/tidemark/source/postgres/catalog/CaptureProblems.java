package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.gate.Objections;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Why one table cannot be captured, and the remedy, in the words that users see. */
public final class CaptureProblems {
  static final String OBJECT_NAMES = "object_names";

  public static final String MONEY_SCALE = "money_scale";

  private CaptureProblems() {}

  static Optional<Problem> inTable(
      TableName name, boolean logged, boolean fullIdentity, List<String> virtualColumns) {
    return unloggable(name, logged, virtualColumns)
        .or(() -> fullIdentity ? Optional.empty() : Optional.of(partialIdentity(name)));
  }

  static Optional<Problem> unloggable(TableName name, boolean logged, List<String> virtualColumns) {
    if (!logged) {
      return Optional.of(
          new Problem(
                  name + " is unlogged",
                  "exclude it, or run ALTER TABLE " + Names.quote(name) + " SET LOGGED")
              .grouped(name, "tables are unlogged", "exclude each, or make it LOGGED"));
    }
    return virtualColumns.stream()
        .findFirst()
        .map(column ->
            new Problem(
                    "%s has the virtual generated column %s, so publishing it would break its updates"
                        .formatted(name, column),
                    "exclude the table, or replace the column with a STORED one")
                .grouped(
                    name + "." + column,
                    "virtual generated columns would break the updates of a published table",
                    "exclude each table, or replace the column with a STORED one"));
  }

  static Problem noTable(TableName name) {
    return Problem.note(
            name
                + " is a materialized view or foreign table, which the log does not cover, so it is left out",
            "capture the tables behind it; source.exclude silences this note")
        .grouped(
            name,
            "materialized views or foreign tables are not covered by the log, so they are left out",
            "capture the tables behind them; source.exclude silences this note");
  }

  static Problem unloggedColumn(TableName name, String column) {
    return new Problem(
            "%s is captured without its generated column %s".formatted(name, column),
            "list it in exclude_columns, or use PostgreSQL 18, which logs it")
        .grouped(
            name + "." + column,
            "generated columns are left out of their tables' output",
            "list each in exclude_columns, or use PostgreSQL 18, which logs them");
  }

  /** {@code installer} ran the set-up script, and Tidemark's functions act with its rights. */
  public static Problem otherOwner(TableName name, String owner, String installer) {
    String cause =
        "to %s, for whom %s, who set Tidemark up, may not act".formatted(owner, installer);
    String grant =
        "run GRANT %s TO %s and then the set-up script"
            .formatted(Names.quote(owner), Names.quote(installer));
    return new Problem(name + " belongs " + cause, "exclude it, or " + grant)
        .grouped(name, "tables belong " + cause, "exclude them, or " + grant);
  }

  static Optional<Problem> lostExclusion(
      TableName name, List<String> columns, Set<String> excluded) {
    return excluded.stream()
        .filter(column -> !columns.contains(column))
        .sorted()
        .findFirst()
        .map(column -> new Problem(Objections.lacks(name, column), "correct exclude_columns"));
  }

  public static Optional<Problem> forRole(
      TableName name, String role, boolean readable, boolean rowSecurity) {
    if (!readable) {
      return Optional.of(unreadable(name, role));
    }
    return rowSecurity ? Optional.of(rowSecurity(name, role)) : Optional.empty();
  }

  static Problem unreadable(TableName name, String role) {
    return new Problem(
            role + " may not read " + name,
            "run GRANT USAGE ON SCHEMA %s TO %s; GRANT SELECT ON %s TO %2$s"
                .formatted(Names.quote(name.schema()), Names.quote(role), Names.quote(name)))
        .grouped(name, "tables may not be read by " + role, "grant it SELECT on each");
  }

  /** For a role that has grants on single columns. {@code columns} are captured, yet lack one. */
  public static Optional<Problem> withheld(TableName name, String role, List<String> columns) {
    if (columns.isEmpty()) {
      return Optional.empty();
    }
    String quoted = String.join(", ", columns.stream().map(Names::quote).toList());
    return Optional.of(
        new Problem(
                "%s may not read %s of %s".formatted(role, String.join(", ", columns), name),
                "add to exclude_columns, or run GRANT SELECT (%s) ON %s TO %s"
                    .formatted(quoted, Names.quote(name), Names.quote(role)))
            .grouped(
                name + " (" + String.join(", ", columns) + ")",
                "tables have columns that " + role + " may not read",
                "add those to exclude_columns, or grant it SELECT on them"));
  }

  static Problem rowSecurity(TableName name, String role) {
    String bypass = "or run ALTER ROLE " + Names.quote(role) + " BYPASSRLS";
    return new Problem(
            "row-level security could hide rows of " + name + " from " + role,
            "exclude the table, " + bypass)
        .grouped(
            name,
            "tables have row-level security that could hide rows from " + role,
            "exclude them, " + bypass);
  }

  public static Problem partialIdentity(TableName name) {
    return new Problem(
            "the log lacks the old rows of " + name,
            "run ALTER TABLE " + Names.quote(name) + " REPLICA IDENTITY FULL")
        .grouped(name, "tables lack REPLICA IDENTITY FULL", "set it on each");
  }

  static Problem bulky(TableName name) {
    String cause =
        " over 1 GB of large values, and under REPLICA IDENTITY FULL a row of over 1 GB can be neither updated nor deleted";
    String remedy = " if a row can be that large; the script leaves a table alone if it finds one";
    return Problem.note(name + " has" + cause, "exclude the table" + remedy)
        .grouped(name, "tables have" + cause, "exclude each" + remedy);
  }

  static Problem generatedAtUpgrade(TableName name) {
    String cause =
        " a generated column, so once captured will refuse updates after a pg_upgrade to 18 that carries no statistics";
    String remedy = "after such an upgrade, run ANALYZE or start a node before the application";
    return Problem.note(name + " has" + cause, remedy).grouped(name, "tables have" + cause, remedy);
  }

  static Problem unsettledType(TableName name, String column) {
    return new Problem(
        "an open transaction is changing the type of column %s of %s".formatted(column, name),
        "the table goes on by itself once that transaction has ended");
  }

  static Problem objectNames(TableName name, String column) {
    String accept = "add \"" + OBJECT_NAMES + "\" to source.accept_risks";
    return new Problem(
            "column %s of %s prints other objects' names, and renaming one would change its rows unnoticed"
                .formatted(column, name),
            "put it in exclude_columns, or " + accept)
        .grouped(
            name + "." + column,
            "columns print other objects' names, and renaming one would change their rows unnoticed",
            "put them in exclude_columns, or " + accept);
  }

  public static Problem moneyScale(TableName name, String column) {
    return new Problem(
            "column %s of %s is money in a currency without two decimals, and would print as if it had two"
                .formatted(column, name),
            "make it numeric, put it in exclude_columns, or add \""
                + MONEY_SCALE
                + "\" to source.accept_risks")
        .grouped(
            name + "." + column,
            "columns are money in a currency without two decimals",
            "make them numeric, put them in exclude_columns, or accept the risk " + MONEY_SCALE);
  }

  static Problem unpublished(TableName name) {
    return new Problem(
        name + " is not in Tidemark's publication",
        "Tidemark adds it as soon as no DDL or VACUUM holds a lock on it");
  }

  public static Problem publishingFailed(TableName name, String error) {
    return new Problem(
        "%s could not be added to Tidemark's publication (%s)".formatted(name, error),
        "if an event trigger of yours says that, give its function a search_path, or have it let Tidemark's role pass");
  }

  public static Problem illegible(TableName name) {
    return new Problem(
        name
            + " has a name, such as that of a column, a type, an enum label or a parent, that cannot be converted to UTF-8",
        "rename that");
  }

  public static Problem badText(TableName name) {
    return new Problem(
        name + " holds text that cannot be converted to UTF-8",
        "correct it, or put its column in exclude_columns");
  }

  public static Problem unprintable(TableName name, String sqlState) {
    return new Problem(
        "%s has a value that PostgreSQL cannot print (error %s)".formatted(name, sqlState),
        "correct it, or put its column in exclude_columns");
  }

  public static Problem rowTooLarge(TableName name) {
    return new Problem(
        name + " has a row of over 1 GB of text, which PostgreSQL cannot send",
        "shorten the row, or put its large column in exclude_columns");
  }
}
