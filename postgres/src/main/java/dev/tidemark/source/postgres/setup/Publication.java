package dev.tidemark.source.postgres.setup;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.catalog.ExclusionLookup;
import dev.tidemark.source.postgres.catalog.IllegibleNames;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.catalog.Subscriptions;
import dev.tidemark.source.postgres.connection.Database;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Adds tables to the pipeline's publication and removes them, in bulk. */
public record Publication(Database database, Installation installation, SourceOptions options) {
  /**
   * When a batch commits, every other backend searches all its cached plans once for each table,
   * before it runs its next statement. With thousands of plans that takes 0.4 ms a table.
   */
  private static final int BATCH_TABLES = 5;

  /** For how long one call goes on to wait for locked tables, one after another. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A table that is published already is in no doubt. */
  private record Found(TableName name, long relation, boolean published, Optional<Problem> doubt) {}

  /** As {@link dev.tidemark.source.Session#capture(List, Consumer)}. */
  public List<Description> capture(List<TableName> tables, Consumer<Duration> rest) {
    List<Description> refused = new ArrayList<>();
    List<Description> others =
        IllegibleNames.apart(
            tables,
            legible -> captureLegible(legible, rest),
            table ->
                refused.add(
                    new Description.Refused(table, CaptureProblems.illegible(table).sentence())));
    return Stream.concat(others.stream(), refused.stream()).toList();
  }

  private List<Description> captureLegible(List<TableName> tables, Consumer<Duration> rest) {
    List<Found> found = find(tables);
    List<Description> descriptions =
        new ArrayList<>(
            publishAndDescribe(found.stream().filter(each -> each.doubt.isEmpty()).toList(), rest));
    for (Found table : found) {
      table.doubt.ifPresent(
          doubt -> descriptions.add(new Description.Refused(table.name, doubt.sentence())));
    }
    return descriptions;
  }

  private List<Description> publishAndDescribe(List<Found> tables, Consumer<Duration> rest) {
    publish(tables, true, rest);
    Function<TableColumns, Set<String>> denied = options.gates().denied();
    String sql =
        """
        SELECT definition, %s, row_security_active(c.oid), %s AS owners, %s AS withheld,
          CASE WHEN NOT (definition ->> 'published')::boolean THEN @name@.clash(c.oid) END AS clash,
          %s AS subscribed, nullif(current_setting('@name@.refusal_' || c.oid, true), '') AS refusal
        FROM unnest(?::bigint[]) WITH ORDINALITY wanted (oid, place)
        JOIN @name@.describe_all(?::bigint[]::oid[], 32767) ON described = wanted.oid::oid
        JOIN pg_class c ON c.oid = described ORDER BY place
        """;
    return database.query(
        installation
            .names()
            .sql(sql)
            .formatted(
                Inventory.READABLE,
                Inventory.OTHER_OWNER,
                Inventory.WITHHELD_COLUMNS,
                Subscriptions.FILLER),
        row -> describe(row, denied),
        installation.names().object(),
        array(relations(tables)),
        array(relations(tables)));
  }

  /** Returns false if a table stayed locked. */
  public boolean release(List<TableName> tables) {
    return publish(IllegibleNames.apart(tables, this::find, _ -> {}), false, _ -> {});
  }

  private Description describe(ResultSet row, Function<TableColumns, Set<String>> gates)
      throws SQLException {
    Definition table = Definition.parse(row.getString(1));
    Set<String> denied = gates.apply(table.columns());
    Optional<Problem> forRole =
        CaptureProblems.forRole(
            table.name(), installation.role(), row.getBoolean(2), row.getBoolean(3));
    List<String> withheld = table.capturedAmong(Inventory.texts(row, "withheld"), denied);
    Optional<Problem> refusal =
        Optional.ofNullable(row.getString("refusal"))
            .map(error -> CaptureProblems.publishingFailed(table.name(), error));
    return Inventory.outsider(table.name(), row)
        .or(() -> refusal)
        .filter(_ -> !table.published())
        .or(() -> forRole)
        .or(() -> CaptureProblems.withheld(table.name(), installation.role(), withheld))
        .<Description>map(found -> new Description.Refused(table.name(), found.sentence()))
        .orElseGet(() -> table.describe(denied, options));
  }

  private List<Found> find(List<TableName> tables) {
    ExclusionLookup exclusionLookup = new ExclusionLookup(database, options);
    return database.query(
        """
        SELECT n.nspname, c.relname, c.oid, %s, %s
        FROM unnest(?::text[], ?::text[]) WITH ORDINALITY t (schema, name, place)
        JOIN pg_namespace n ON n.nspname = t.schema::name
        JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.name::name
        WHERE c.relkind = 'r' ORDER BY place
        """
            .formatted(Inventory.PUBLISHED, ExclusionLookup.columns(installation.names())),
        row ->
            new Found(
                new TableName(row.getString(1), row.getString(2)),
                row.getLong(3),
                row.getBoolean(4),
                row.getBoolean(4) ? Optional.empty() : exclusionLookup.about(row)),
        installation.names().object(),
        tables.stream().map(TableName::schema).toArray(String[]::new),
        tables.stream().map(TableName::table).toArray(String[]::new));
  }

  private boolean publish(List<Found> tables, boolean wanted, Consumer<Duration> rest) {
    // Those that are published already nearly always stay as they are, which stalls nobody.
    List<Long> settled = relations(tables.stream().filter(one -> wanted && one.published).toList());
    List<Long> relations =
        relations(tables.stream().filter(one -> !wanted || !one.published).toList());
    List<Long> locked =
        new ArrayList<>(settled.isEmpty() ? List.of() : attempt(settled, wanted, false));
    for (int from = 0; from < relations.size(); from += BATCH_TABLES) {
      List<Long> batch = relations.subList(from, Math.min(relations.size(), from + BATCH_TABLES));
      long startNanos = System.nanoTime();
      locked.addAll(wanted ? attemptTogether(batch) : attempt(batch, false, false));
      if (from + BATCH_TABLES < relations.size()) {
        rest.accept(Duration.ofNanos(System.nanoTime() - startNanos));
      }
    }
    // In a random order, so that tables which stay locked cannot starve the others.
    Collections.shuffle(locked);
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    boolean done = true;
    while (!locked.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      done &= attempt(List.of(locked.removeLast()), wanted, true).isEmpty();
    }
    return done && locked.isEmpty();
  }

  /** Returns the tables that were locked. */
  private List<Long> attempt(List<Long> relations, boolean wanted, boolean patient) {
    String sql = "SELECT id FROM unnest(?::bigint[]) id WHERE NOT @name@.publish(id::oid, ?, ?)";
    return database.query(
        installation.names().sql(sql), row -> row.getLong(1), array(relations), wanted, patient);
  }

  /** Returns the tables that were locked. */
  private List<Long> attemptTogether(List<Long> relations) {
    String sql = "SELECT id::bigint FROM @name@.publish_together(?::bigint[]::oid[]) id";
    return database.query(
        installation.names().sql(sql), row -> row.getLong(1), (Object) array(relations));
  }

  private static List<Long> relations(List<Found> tables) {
    return tables.stream().map(Found::relation).toList();
  }

  private static long[] array(List<Long> relations) {
    return relations.stream().mapToLong(Long::longValue).toArray();
  }
}
