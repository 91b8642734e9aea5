package dev.tidemark.mirror;

import dev.tidemark.client.Bookmark;
import dev.tidemark.client.Cut;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The mirror's own tables, in the target's schema {@code tidemark_mirror}. */
final class Records {

  /**
   * For a row that names a table: it has been dropped or renamed, and another may have its name.
   */
  static final String IS_LOST = "to_regclass(stored_as) IS DISTINCT FROM relation";

  /** A {@code regclass} stays right through a dump and a restore, which an oid would not. */
  private static final String TABLES =
      """
      CREATE SEQUENCE tidemark_mirror.numbers;
      CREATE TABLE tidemark_mirror.cut (
        pos bigint, source_time timestamptz, pipeline text, selection text[], bookmark bytea,
        version integer);
      CREATE TABLE tidemark_mirror.tables (
        name text PRIMARY KEY, exact boolean, state text, last_exact_pos bigint, error text,
        relation regclass, stored_as text, details text);
      CREATE TABLE tidemark_mirror.dropped (
        name text, root text, origin text, pos bigint, relation regclass, stored_as text,
        identity text, details text);
      CREATE TABLE tidemark_mirror.pending (number bigint, count bigint, cells text[]);
      CREATE INDEX ON tidemark_mirror.pending (number);
      CREATE UNLOGGED TABLE tidemark_mirror.sums (LIKE tidemark_mirror.pending INCLUDING INDEXES);
      CREATE FUNCTION tidemark_mirror.text_of(anyelement) RETURNS text
        LANGUAGE sql IMMUTABLE STRICT %s AS 'SELECT pg_catalog.format(''%%s'', $1)'
      """
          .formatted(Database.VALUE_SETTINGS);

  /** From version 1, which {@link #TABLES} makes and release 0.8.0 has left. */
  private static final String UPGRADE =
      """
      ALTER TABLE tidemark_mirror.cut ADD commits bigint NOT NULL DEFAULT 0, REPLICA IDENTITY FULL;
      ALTER TABLE tidemark_mirror.dropped ADD note text, REPLICA IDENTITY FULL;
      ALTER TABLE tidemark_mirror.pending REPLICA IDENTITY FULL;
      UPDATE tidemark_mirror.cut SET version = 2
      """;

  /** An earlier release has left out the members that it did not have. */
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  /** A row of {@code tables}. */
  record Saved(String name, Holdings holdings, TableStatus status) {}

  private final Database database;

  /** How many the target had when this last read or wrote it. */
  private long commits;

  Records(Database database) {
    this.database = database;
  }

  /** Whether the target has a mirror. Throws if that is not one which this can carry on. */
  boolean exist(String pipeline) {
    if (database.holds("to_regclass('tidemark_mirror.cut') IS NULL")) {
      return false;
    }
    if (!database.holds(
        "EXISTS (SELECT FROM tidemark_mirror.cut c WHERE to_jsonb(c) ->> 'version' IN ('1', '2'))")) {
      throw new MirrorException(
          "another program or a later release made the target's schema tidemark_mirror;"
              + " use another database");
    }
    String owner = database.texts("SELECT pipeline FROM tidemark_mirror.cut").getFirst();
    if (!owner.equals(pipeline)) {
      throw new MirrorException(
          "the target is a mirror of the pipeline " + owner + "; use another database");
    }
    return true;
  }

  void create(String pipeline) {
    StoredTable.createSchema(database, "tidemark_mirror");
    database.run(TABLES);
    database.run("INSERT INTO tidemark_mirror.cut (pipeline, version) VALUES (?, 1)", pipeline);
  }

  /** Call it before reading what is to be written to. It upgrades the tables if need be. */
  void takeOver() {
    if (database.number("SELECT version FROM tidemark_mirror.cut") == 1) {
      database.run(UPGRADE);
    }
    commits = database.number("SELECT commits FROM tidemark_mirror.cut FOR UPDATE");
  }

  /** Throws unless the target's last commit is the one that this transaction goes on from. */
  void commit() {
    if (database.run(
            "UPDATE tidemark_mirror.cut SET commits = commits + 1 WHERE commits = ?", commits)
        != 1) {
      throw MirrorException.overtaken();
    }
    database.commit();
    commits++;
  }

  long nextNumber() {
    return database.number("SELECT nextval('tidemark_mirror.numbers')");
  }

  /** That of the last cut, or zero. */
  long pos() {
    return database.number("SELECT pos FROM tidemark_mirror.cut");
  }

  List<String> selection() {
    return database.texts("SELECT unnest(selection) FROM tidemark_mirror.cut");
  }

  void select(List<String> names) {
    database.run(
        "UPDATE tidemark_mirror.cut SET selection = ?", (Object) names.toArray(String[]::new));
  }

  Optional<Bookmark> bookmark() {
    return database
        .list(
            row -> row.getBytes(1),
            "SELECT bookmark FROM tidemark_mirror.cut WHERE bookmark IS NOT NULL")
        .stream()
        .map(Bookmark::fromBytes)
        .findFirst();
  }

  void save(Bookmark bookmark, @Nullable Cut cut) {
    database.run(
        """
        UPDATE tidemark_mirror.cut SET bookmark = ?, pos = coalesce(?::bigint, pos),
          source_time = coalesce(to_timestamp(?::bigint / 1e6), source_time)
        """,
        bookmark.toBytes(),
        cut == null ? null : cut.pos(),
        cut == null ? null : cut.commitMicros());
  }

  List<Saved> tables() {
    return database.list(
        row ->
            new Saved(
                row.getString(1),
                read(row.getString(2), Holdings.class),
                new TableStatus(row.getString(3), row.getLong(4), row.getString(5))),
        "SELECT name, details, state, last_exact_pos, error FROM tidemark_mirror.tables");
  }

  /** A table keeps the relation that it was saved with, for as long as it has its name. */
  void save(Saved table, @Nullable Saved former) {
    Storage storage = table.holdings.storage();
    Storage old = former == null ? null : former.holdings.storage();
    boolean isSame = storage != null && old != null && storage.number() == old.number();
    String storedAs = storage == null ? null : storage.name().sql();
    database.run(
        """
        INSERT INTO tidemark_mirror.tables AS t
        VALUES (?, ?, ?, nullif(?, 0), ?, to_regclass(?), ?, ?) ON CONFLICT (name) DO UPDATE
        SET exact = excluded.exact, state = excluded.state, last_exact_pos = excluded.last_exact_pos,
          error = excluded.error, stored_as = excluded.stored_as, details = excluded.details,
          relation = CASE WHEN ? THEN t.relation ELSE excluded.relation END
        """,
        table.name,
        table.status.state().equals(TableStatus.KEPT) ? null : table.status.exact(),
        table.status.state(),
        table.status.pos(),
        table.status.error(),
        storedAs,
        storedAs,
        json(table.holdings),
        isSame);
  }

  void delete(String name) {
    database.run("DELETE FROM tidemark_mirror.tables WHERE name = ?", name);
  }

  /** The names whose tables someone has dropped or renamed. */
  List<String> lost() {
    return database.texts("SELECT name FROM tidemark_mirror.tables WHERE " + IS_LOST);
  }

  /** Parts a table that was renamed from the mirror's root above it, or its partitions below. */
  void disinherit(String name) {
    database
        .texts(
            """
            SELECT format('ALTER TABLE %s NO INHERIT %s', inhrelid::regclass, inhparent::regclass)
            FROM pg_inherits, tidemark_mirror.tables WHERE name = ? AND relation IN (inhrelid, inhparent)
              AND ARRAY[inhrelid, inhparent]::regclass[] <@ ARRAY(
                SELECT relation FROM tidemark_mirror.tables UNION SELECT relation FROM tidemark_mirror.dropped)
            """,
            name)
        .forEach(database::run);
  }

  static String json(Object value) {
    return JSON.writeValueAsString(value);
  }

  static <T> T read(String json, Class<T> type) {
    try {
      return JSON.readValue(json, type);
    } catch (JacksonException e) {
      throw new MirrorException("the details of a table in tidemark_mirror are damaged");
    }
  }
}
