package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The included tables as they stand, for {@code check}, which must work before set-up.
 *
 * @param illegible those that cannot be described in UTF-8
 */
public record Inventory(
    List<InventoriedTable> tables, List<TableName> illegible, SourceOptions options, String role) {
  /** The user's tables, as {@code c} with schema {@code n}. */
  public static final String TABLES =
      """
       FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
        AND NOT (n.nspname ^@ 'tidemark_'
          AND (c.relname IN ('tidemark_state', 'tidemark_upgrade', 'tidemark_objects') OR c.relname ^@ 'tidemark_scratch'))
      """;

  /** As {@link #TABLES}, for a query that returns their names, through {@link IllegibleNames}. */
  public static final String LEGIBLE_TABLES =
      TABLES + " AND NOT ARRAY[n.nspname, c.relname] && (SELECT " + IllegibleNames.FOUND + ")";

  public static final String READABLE =
      "has_schema_privilege(c.relnamespace, 'USAGE') AND has_any_column_privilege(c.oid, 'SELECT')";

  /** The columns of {@code c} that the role may not select. */
  public static final String WITHHELD_COLUMNS =
      columns("NOT has_column_privilege(c.oid, attnum, 'SELECT')");

  /** Whether {@code c} is in the publication that a parameter names, or in one of its spares. */
  public static final String PUBLISHED =
      "EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication b ON b.oid = prpubid"
          + " WHERE prrelid = c.oid AND pubname::text = ANY (ARRAY("
          + "SELECT one FROM (SELECT ?::text) pipeline (object), LATERAL (SELECT concat(object, suffix) FROM "
          + Names.PUBLICATION_SUFFIXES
          + " UNION ALL "
          + Names.addedSpares("object")
          + ") own (one))))";

  /** The columns of {@code c} that print other objects' names. */
  public static final String NAMING_COLUMNS = columnsOfType(TypeParts.NAMING);

  /**
   * The owner of {@code c} and that of the schema that a parameter names, if the second may not act
   * for the first.
   */
  public static final String OTHER_OWNER =
      """
      (SELECT ARRAY[pg_get_userbyid(c.relowner), pg_get_userbyid(nspowner)]::text[] FROM pg_namespace
       WHERE nspname = ? AND NOT pg_has_role(nspowner, c.relowner, 'USAGE'))\
      """;

  /**
   * Whether the session's default currency lacks two decimals. Money is stored as a count of the
   * smallest coin, and Tidemark prints it with two. This resets the setting for the transaction.
   */
  public static final String ODD_MONEY =
      "scale(length(left(set_config('lc_monetary', NULL, true), 0))::money::numeric) <> 2";

  /** Whether a row of {@code c} could be stored in over 1 GB, by statistics, which need no lock. */
  private static final String BULKY =
      """
      cardinality(%s) > 1 AND EXISTS (
        SELECT FROM pg_class t WHERE t.oid = c.reltoastrelid
          AND greatest(t.relpages * 8192::bigint, pg_stat_get_live_tuples(t.oid) * 2000) > 1000 << 20)\
      """
          .formatted(columns("attlen = -1"));

  public static Inventory take(Database database, SourceOptions options, String role) {
    String sql =
        String.join(
            ", ",
            "SELECT n.nspname, c.relname, c.relkind, c.relpersistence = 'p' AS logged",
            "c.relreplident",
            """
            (SELECT x.relname FROM pg_index JOIN pg_class x ON x.oid = indexrelid
             WHERE indrelid = c.oid AND indisreplident) AS identity_index\
            """,
            "has_any_column_privilege(c.oid, 'SELECT') AS granted",
            READABLE + " AS readable",
            WITHHELD_COLUMNS + " AS withheld",
            "row_security_active(c.oid)",
            columns("true") + " AS columns",
            columns("attgenerated = 'v'") + " AS virtual",
            columns("attgenerated = 's' AND current_setting('server_version_num')::int < 180000")
                + " AS unlogged",
            NAMING_COLUMNS + " AS naming",
            (misprintsMoney(database, options) ? columnsOfType(TypeParts.MONEY) : columns("false"))
                + " AS money",
            BULKY + " AS bulky",
            Names.of(options.pipeline()).sql(OwnersCode.sql("current_user")) + " AS code",
            "(SELECT %s FROM pg_attribute g WHERE g.attrelid = c.oid) AS generated"
                .formatted(GeneratedColumns.SQL),
            PUBLISHED + " AS published",
            OTHER_OWNER + " AS owners",
            ConflictingPublication.sql(database) + " AS clash",
            Subscriptions.FILLER + " AS subscribed",
            "ARRAY(SELECT relid::oid::text FROM pg_partition_ancestors(c.oid)) AS line, c.oid",
            ExclusionLookup.columns(Names.of(options.pipeline()))
                + TABLES
                + " AND c.oid = ANY (?::bigint[]::oid[]) ORDER BY 1, 2");
    record Found(InventoriedTable table, String relation, List<String> line) {}
    ExclusionLookup exclusionLookup = new ExclusionLookup(database, options);
    String object = Names.of(options.pipeline()).object();
    Map<Long, TableName> names = names(database, "'r', 'p', 'm', 'f'");
    List<Long> illegible = new ArrayList<>();
    List<Found> all =
        IllegibleNames.among(
            List.copyOf(names.keySet()),
            some ->
                database.query(
                    sql,
                    row ->
                        new Found(
                            read(row, exclusionLookup), row.getString("oid"), texts(row, "line")),
                    object,
                    object,
                    some),
            illegible::add);
    // A grant on a partitioned table lets its next partitions be captured at once. It also opens
    // those that it has, so it is not for one with a partition or a column that is kept back.
    Set<String> keptBack = new HashSet<>();
    for (long relation : illegible) {
      keptBack.addAll(
          database.texts("SELECT relid::oid::text FROM pg_partition_ancestors(?::oid)", relation));
    }
    for (Found found : all) {
      InventoriedTable table = found.table;
      if (!options.included().test(table.name())) {
        keptBack.add(found.relation);
        keptBack.addAll(found.line);
      } else if (table.isOrdinary() && (table.doubt().isPresent() || table.isPartlyGranted())) {
        found.line.stream().filter(above -> !above.equals(found.relation)).forEach(keptBack::add);
      }
    }
    return new Inventory(
        all.stream().filter(found -> !keptBack.contains(found.relation)).map(Found::table).toList(),
        illegible.stream().map(names::get).filter(options.included()).toList(),
        options,
        role);
  }

  /** The partitioned tables, materialized views and foreign tables, none of which is captured. */
  public static List<TableName> others(Database database) {
    return List.copyOf(names(database, "'p', 'm', 'f'").values());
  }

  /** By id, for the relations of these kinds, which are a list in SQL. */
  static Map<Long, TableName> names(Database database, String kinds) {
    String sql =
        "SELECT c.oid, n.nspname, c.relname" + LEGIBLE_TABLES + " AND c.relkind IN (" + kinds + ")";
    Map<Long, TableName> names = new TreeMap<>();
    IllegibleNames.without(
            database,
            () ->
                database.query(
                    sql,
                    row ->
                        Map.entry(
                            row.getLong(1), new TableName(row.getString(2), row.getString(3)))))
        .forEach(one -> names.put(one.getKey(), one.getValue()));
    return names;
  }

  private static boolean misprintsMoney(Database database, SourceOptions options) {
    return !options.acceptedRisks().contains(CaptureProblems.MONEY_SCALE)
        && database.test("SELECT " + ODD_MONEY);
  }

  /**
   * For a row with {@link #OTHER_OWNER} as "owners", a {@link ConflictingPublication} as "clash"
   * and {@link Subscriptions#FILLER} as "subscribed".
   */
  public static Optional<Problem> outsider(TableName name, ResultSet row) throws SQLException {
    String filler = row.getString("subscribed");
    if (filler != null) {
      return Optional.of(Subscriptions.problem(name, filler));
    }
    Optional<Problem> clash =
        ConflictingPublication.parse(row.getString("clash")).map(found -> found.problem(name));
    if (clash.isPresent() || row.getArray("owners") == null) {
      return clash;
    }
    List<String> owners = texts(row, "owners");
    return Optional.of(CaptureProblems.otherOwner(name, owners.getFirst(), owners.getLast()));
  }

  public List<Problem> problems() {
    return Stream.concat(
            tables.stream().flatMap(table -> table.problems(options, role).stream()),
            illegible.stream().map(CaptureProblems::illegible))
        .toList();
  }

  /** For the tables that another role's code keeps from being read. */
  public List<Problem> unreadable() {
    return tables.stream().flatMap(table -> table.unreadable(options).stream()).toList();
  }

  /** The tables that need only the set-up script in order to be captured. */
  public List<InventoriedTable> unprepared() {
    return tables.stream()
        .filter(table -> table.obstacles(options, role).isEmpty() && !table.steps(role).isEmpty())
        .toList();
  }

  private static InventoriedTable read(ResultSet row, ExclusionLookup exclusionLookup)
      throws SQLException {
    TableName name = new TableName(row.getString("nspname"), row.getString("relname"));
    return new InventoriedTable(
        name,
        ExclusionLookup.parents(row, row.findColumn("parents")),
        row.getString("relkind"),
        row.getBoolean("logged"),
        identityClause(row.getString("relreplident"), row.getString("identity_index")),
        row.getBoolean("granted"),
        row.getBoolean("readable"),
        texts(row, "withheld"),
        row.getBoolean("row_security_active"),
        texts(row, "columns"),
        texts(row, "virtual"),
        texts(row, "unlogged"),
        texts(row, "naming"),
        texts(row, "money"),
        GeneratedColumns.in(row),
        row.getBoolean("bulky"),
        Optional.ofNullable(row.getString("code")),
        row.getBoolean("published"),
        outsider(name, row),
        exclusionLookup.about(row));
  }

  public static List<String> texts(ResultSet row, String column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }

  private static String columns(String condition) {
    return "ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0"
        + " AND NOT attisdropped AND %s ORDER BY attnum)".formatted(condition);
  }

  /** Those that hold such a type at any depth. Ids below 16384 are built in. */
  private static String columnsOfType(String pattern) {
    return columns(
        "EXISTS (SELECT FROM unnest(%s) part WHERE part < 16384 AND format_type(part, NULL) ~ '^(%s)$')"
            .formatted(TypeParts.of("atttypid"), pattern));
  }

  private static String identityClause(String identity, @Nullable String index) {
    if (index != null) {
      return "USING INDEX " + Names.quote(index);
    }
    return switch (identity) {
      case "f" -> "FULL";
      case "d" -> "DEFAULT";
      default -> "NOTHING";
    };
  }
}
