package dev.tidemark.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Bookmarks;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Root;
import dev.tidemark.client.Schema;
import dev.tidemark.client.TablePosition;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;

/** A mirror in a real database, whose changes and cuts a test makes up. */
final class FedMirror implements AutoCloseable {
  final List<String> log = new ArrayList<>();
  final Map<String, String> blobs = new HashMap<>();

  int epoch = 1;

  private final MirrorOptions options;
  private final Database reader;
  private final List<Change> changes = new ArrayList<>();
  private final Map<String, TablePosition> positions = new HashMap<>();
  private Database database;
  private Applier applier;
  private long pos;

  FedMirror(PostgresServer server, boolean keepsDropped) {
    server.execute(
        "DROP SCHEMA IF EXISTS public, tidemark_mirror, tidemark_dropped CASCADE",
        "CREATE SCHEMA public");
    Properties login = new Properties();
    login.setProperty("user", "postgres");
    Target target = new Target("test", server.jdbcUrl("postgres"), login);
    options = new MirrorOptions("test", Map.of(), "tidemark_test", target, List.of(), keepsDropped);
    reader = new Database(target);
    reader.run("SET search_path = public; SET enable_seqscan = on");
    new Records(reader).create("test");
    reader.commit();
    restart();
  }

  /** Each column is "id name type". The table's identity is its name, up to any {@code #}. */
  static Schema schema(String name, int lanes, List<String> key, String... columns) {
    List<Schema.Column> all = new ArrayList<>();
    for (String column : columns) {
      String[] parts = column.split(" ", 3);
      all.add(new Schema.Column(parts[1], parts[2], true, Integer.parseInt(parts[0])));
    }
    String table = name.replaceFirst("#.*", "");
    String identity = name.replaceFirst(".*#", "");
    return new Schema("public." + table, "public", table, 0, all, key, lanes, identity);
  }

  void passTime() {
    pos++;
  }

  /** The schema as one that holds from the present position on. */
  Schema fromNow(Schema schema) {
    return new Schema(
        schema.table(),
        schema.schemaName(),
        schema.tableName(),
        pos,
        schema.columns(),
        schema.key(),
        schema.lanes(),
        schema.identity());
  }

  /** Another connection to the target. */
  Database connect() {
    return new Database(options.target());
  }

  /** Loses all that has not been committed. */
  void restart() {
    if (database != null) {
      database.close();
    }
    changes.clear();
    database = connect();
    applier = start(database);
  }

  /** Another process takes the target over, commits and ends, unknown to this one. */
  void runAnother() {
    try (Database other = connect()) {
      start(other);
    }
  }

  private Applier start(Database target) {
    CopyWriter writer =
        new CopyWriter(target, (reference, out) -> out.write(blobs.get(reference).getBytes(UTF_8)));
    Workshop shop =
        new Workshop(target, new Records(target), new Types(target), writer, new FirstLoads());
    return new Applier(options, shop, log::add);
  }

  /** The values are in the order of the schema's columns. A negative count removes copies. */
  void row(Schema schema, int lane, long count, Object... values) {
    Map<String, Object> row = new HashMap<>();
    for (int at = 0; at < values.length; at++) {
      if (values[at] != null) {
        row.put(schema.columns().get(at).name(), values[at]);
      }
    }
    row(schema, lane, count, row);
  }

  void row(Schema schema, int lane, long count, Map<String, Object> row) {
    Change.Op op = count > 0 ? Change.Op.READ : Change.Op.DELETE;
    changes.add(
        new Change(
            schema,
            lane,
            0,
            pos,
            op,
            Math.abs(count),
            count > 0 ? null : row,
            count > 0 ? row : null,
            0,
            0,
            Change.Origin.SOURCE));
  }

  void truncate(Schema schema, int lane, Change.Origin origin) {
    changes.add(
        new Change(schema, lane, 0, ++pos, Change.Op.TRUNCATE, 1, null, null, 0, 0, origin));
  }

  void live(Schema schema) {
    changes.add(
        new Change(schema, 0, 0, pos, Change.Op.LIVE, 0, null, null, 0, 0, Change.Origin.RECOPY));
  }

  void alter(Schema next, int lane, Alteration alteration) {
    changes.add(
        new Change(
            next,
            lane,
            0,
            pos,
            Change.Op.ALTER,
            0,
            null,
            null,
            0,
            0,
            Change.Origin.SOURCE,
            alteration));
  }

  /** How the table stands at the cuts from now on. {@code root} may be null. */
  void stands(Schema schema, TablePosition.State state, String root) {
    Optional<Root> above = Optional.ofNullable(root).map(name -> new Root("public", name));
    boolean exact = state == TablePosition.State.LIVE;
    positions.put(
        schema.table(),
        new TablePosition(
            pos,
            exact,
            state,
            Optional.of(schema),
            OptionalLong.empty(),
            Optional.empty(),
            above,
            above));
  }

  /** From now on it is exact, and no longer under the root that it had. */
  void detach(Schema schema, String root) {
    positions.put(
        schema.table(),
        new TablePosition(
            pos,
            true,
            TablePosition.State.LIVE,
            Optional.of(schema),
            OptionalLong.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.of(new Root("public", root))));
  }

  /** The cuts from now on do not list the table. */
  void leaveOut(Schema schema) {
    positions.remove(schema.table());
  }

  /** Commits a cut, at which these tables are exact and have no root. */
  void cut(Schema... exact) {
    for (Schema schema : exact) {
      stands(schema, TablePosition.State.LIVE, null);
    }
    assertThat(tries(new Cut(epoch, ++pos, 0, Map.copyOf(positions), OptionalLong.empty())))
        .isTrue();
  }

  void commitWithNoCut() {
    assertThat(tries(null)).isTrue();
  }

  boolean tries(Cut cut) {
    Parcel parcel = new Parcel(List.copyOf(changes), cut, Bookmarks.start());
    changes.clear();
    return applier.apply(parcel);
  }

  List<String> flawsOfRoot(String root) {
    try (MirrorSnapshot snapshot = new MirrorSnapshot(options.target(), "test", List.of())) {
      return snapshot.flawsOfRoot("public." + root);
    }
  }

  TableStatus status(String table) {
    return applier.statuses().get("public." + table);
  }

  /** Each row as PostgreSQL prints a record, in order. */
  List<String> rows(String query) {
    return texts("SELECT r::text COLLATE \"C\" FROM (" + query + ") r ORDER BY 1");
  }

  List<String> texts(String query) {
    List<String> texts = reader.texts(query);
    reader.commit();
    return texts;
  }

  void execute(String sql) {
    reader.run(sql);
    reader.commit();
  }

  @Override
  public void close() {
    database.close();
    reader.close();
  }
}
