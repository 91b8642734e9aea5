package dev.tidemark.source.postgres.read;

import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.TableException;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.catalog.OwnersCode;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Begins snapshots on one connection, and makes sure that each reads the shape that was asked for.
 *
 * @param unlockable the relations on which the connection has been refused {@code LOCK}, which
 *     needs a grant on the whole table
 */
public record Snapshots(
    Database database,
    Copier copier,
    Names names,
    SourceOptions options,
    Set<Long> unlockable,
    Renewals renewals) {
  /**
   * These two enclose every query of the catalog, and give its locks back. A read that kept them
   * would hold up a {@code VACUUM FULL} of any database, and every login would queue behind that.
   */
  static final String BEFORE_CATALOG = "SAVEPOINT catalog;";

  static final String AFTER_CATALOG = "ROLLBACK TO catalog; RELEASE catalog;";

  /** The statement that imports a shared snapshot. */
  public static String adopting(String shared) {
    return "SET TRANSACTION SNAPSHOT " + Names.literal(shared);
  }

  String export() {
    return database.text("SELECT pg_export_snapshot()");
  }

  /**
   * Moves the open snapshot, which has this id, to a new transaction, and returns its new id.
   * Another connection keeps it and its locks meanwhile. A failure leaves the old transaction, or
   * else closes the connection.
   */
  String renew(Shape shape, Token token, String shared) {
    try (Database spare = renewals.connect()) {
      // It reads no rows, so it needs no copier of its own.
      Snapshots keeper = new Snapshots(spare, copier, names, options, unlockable, renewals);
      keeper.begin(shape, adopting(shared)).requirePieces(token);
      String kept = keeper.export();
      return database.orClose(() -> {
        database.execute("ROLLBACK");
        begin(shape, adopting(kept)).requirePieces(token);
        return export();
      });
    }
  }

  /** {@code adopt} is a statement that imports another snapshot, or empty. */
  public PostgresSnapshot begin(Shape shape, String adopt) {
    return begin(shape, Clearance.ask(database, names, shape), "", adopt);
  }

  /** {@code before} ends with a semicolon, and runs just ahead of the transaction. */
  public PostgresSnapshot begin(Shape shape, Clearance clearance, String before, String adopt) {
    database.requireIdle();
    boolean byColumns = unlockable.contains(shape.relation());
    try {
      // LOCK takes no snapshot. One taken before the lock could see a rewritten table as empty.
      // A subquery that nothing refers to takes its lock too, and is not planned.
      String lock =
          byColumns
              ? "%2$s; WITH unread AS (SELECT FROM ONLY %1$s) SELECT"
              : "LOCK TABLE ONLY %s IN ACCESS SHARE MODE; %s";
      database.execute(
          before
              + "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "
              + lock.formatted(Names.quote(shape.name()), adopt)
              + ";"
              + clearance.hold()
              + BEFORE_CATALOG);
      Found found = find(shape);
      Definition definition =
          found.definition() == null ? null : Definition.parse(found.definition());
      if (definition == null) {
        throw new ShapeChangedException(shape.name());
      }
      Set<String> denied = Set.copyOf(shape.omitted());
      Shape now = definition.shape(denied);
      if (!readsAlike(now, shape)) {
        throw new ShapeChangedException(
            shape.name(), readsAlike(now, shape.withLabelsOf(now.columns())));
      }
      if (!found.granted() || found.rowSecurity()) {
        throw refusal(shape, found.granted());
      }
      if (definition.describe(denied, options) instanceof Description.Refused refused) {
        throw new TableException(refused.reason());
      }
      admit(definition, denied, found);
      List<Attribute> captured = definition.captured(denied);
      if (clearance.code() != null
          && (captured.isEmpty()
              || captured.stream().anyMatch(one -> !one.generated().isEmpty()))) {
        throw new TableException(OwnersCode.unreadable(shape.name(), clearance.code()).sentence());
      }
      database.execute(
          "SELECT "
              + clearance.confirm()
              + ";"
              + AFTER_CATALOG
              + PostgresSnapshot.plannerSettings(true));
      return new PostgresSnapshot(
          this, shape, now, captured, clearance, found.token(), found.seesPlaces(), found.toast());
    } catch (SourceException e) {
      PostgresSnapshot.rollBack(database);
      if (ServerErrors.state(e).equals("42501") && unlockable.add(shape.relation())) {
        return begin(shape, clearance, before, adopt);
      }
      throw switch (ServerErrors.state(e)) {
        case "42P01", "3F000", "42809" -> new ShapeChangedException(shape.name());
        case "42501" -> refusal(shape, false);
        default -> e;
      };
    } catch (RuntimeException e) {
      PostgresSnapshot.rollBack(database);
      throw e;
    }
  }

  private record Found(
      Token token,
      @Nullable String definition,
      boolean rowSecurity,
      boolean sameFile,
      boolean seesPlaces,
      boolean granted,
      long toast,
      List<String> withheld) {}

  private Found find(Shape shape) {
    return database.row(
        names.sql(
            """
            SELECT pg_current_snapshot()::text, @name@.describe(id), row_security_active(id),
              relfilenode = pg_relation_filenode(to_regclass(format('%%I.%%I', ?, ?))),
              has_column_privilege(c.oid, 'ctid', 'SELECT'), has_any_column_privilege(c.oid, 'SELECT'),
              reltoastrelid::bigint, %s AS withheld
            FROM (SELECT ?::oid) wanted (id) LEFT JOIN pg_class c ON c.oid = id
            """
                .formatted(Inventory.WITHHELD_COLUMNS)),
        row ->
            new Found(
                parseToken(row.getString(1)),
                row.getString(2),
                row.getBoolean(3),
                row.getBoolean(4),
                row.getBoolean(5),
                row.getBoolean(6),
                row.getLong(7),
                Inventory.texts(row, "withheld")),
        shape.name().schema(),
        shape.name().table(),
        shape.relation());
  }

  /**
   * Without {@code LOCK}, a query has locked the table just after it took the snapshot. The
   * functions in {@link #find} see the catalog as it is now, so they tell whether the table was
   * rewritten or replaced in between. Other DDL in that moment is logged before the high mark, and
   * voids the chunk there.
   */
  private void admit(Definition definition, Set<String> denied, Found found) {
    if (!found.sameFile()) {
      throw new SourceException(definition.name() + " was rewritten as its read began");
    }
    List<String> withheld = definition.capturedAmong(found.withheld(), denied);
    if (!withheld.isEmpty()) {
      String role = database.text("SELECT current_user");
      throw new TableException(
          CaptureProblems.withheld(definition.name(), role, withheld).orElseThrow().sentence());
    }
  }

  /** Parses {@code xmin:xmax:running,running}. */
  public static Token parseToken(String text) {
    String[] parts = text.split(":", -1);
    List<Long> running =
        parts[2].isEmpty()
            ? List.of()
            : Arrays.stream(parts[2].split(",")).map(Long::valueOf).sorted().toList();
    return new Token(Long.parseLong(parts[1]), running);
  }

  /** A snapshot can be older than a label that the log has told of, and then has no row with it. */
  static boolean readsAlike(Shape now, Shape wanted) {
    return now.name().equals(wanted.name())
        && now.relation() == wanted.relation()
        && now.layout() == wanted.layout()
        && now.hasIdsOf(wanted)
        && now.key().equals(wanted.key())
        && wanted.hasLabelsOf(now);
  }

  private TableException refusal(Shape shape, boolean readable) {
    String role = database.text("SELECT current_user");
    return new TableException(
        CaptureProblems.forRole(shape.name(), role, readable, true).orElseThrow().sentence());
  }
}
