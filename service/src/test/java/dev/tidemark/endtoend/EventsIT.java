package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** On PostgreSQL, every change is an event of its own table, or lies in an announced gap. */
class EventsIT {
  private static final List<String> FIRST_TABLES = List.of("left_one", "right_one", "refused");

  /** A row whose commit lies above {@code afterPos} and no higher than {@code byPos}. */
  private record Insert(String table, long id, long afterPos, long byPos) {}

  private static Rig rig;
  private static PostgresServer server;
  private static long lastId;

  private final List<Insert> inserts = new ArrayList<>();

  @BeforeAll
  static void start() {
    rig = Rig.on(Kind.POSTGRES).nodes(1).build();
    server = ((TestPostgres) rig.source()).server();
    for (String table : FIRST_TABLES) {
      create(table);
      setIdentity(table, "FULL");
    }
    rig.startNodes();
    awaitLive();
    assertThat(FIRST_TABLES).noneMatch(table -> status(table).hasNonNull("gap"));
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @BeforeEach
  void catchUp() {
    rig.watch().awaitCaughtUp();
  }

  @Test
  void afterLostLogHasHiddenASwapAndARefusal() {
    rig.killNodes();
    server.execute(
        """
        ALTER TABLE left_one RENAME TO spare; ALTER TABLE right_one RENAME TO left_one;
        ALTER TABLE spare RENAME TO right_one
        """);
    setIdentity("refused", "DEFAULT");
    rig.source().expireLog();
    rig.nodes().getFirst().start();
    rig.watch()
        .await(
            "the refusal is seen",
            () -> {
              for (int round = 0; round < 5; round++) {
                FIRST_TABLES.forEach(this::insert);
              }
              return isIn("refused", "failed");
            });
    FIRST_TABLES.forEach(this::insert);
    setIdentity("refused", "FULL");

    assertAccountedFor();
  }

  @Test
  void ofATableThatStartsLateWhileATransactionIsOpen() throws SQLException {
    create("late");
    setIdentity("late", "DEFAULT");
    insert("late");
    rig.watch().await("it is refused", () -> isIn("late", "failed"));
    insert("late");
    rig.killNodes();
    setIdentity("late", "FULL");
    try (Connection slow = server.connect();
        Statement statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      long id = ++lastId;
      statement.execute("INSERT INTO late VALUES (" + id + ")");
      rig.startNodes();
      rig.watch().await("it is started", () -> isIn("late", "copying"));
      long afterPos = pos();
      slow.commit();
      inserts.add(new Insert("late", id, afterPos, pos()));
    }

    assertAccountedFor();
  }

  @Test
  void ofANewTableThatIsAcceptedAtOnce() {
    long afterPos = pos();
    long id = ++lastId;
    server.execute(
        """
        CREATE TABLE fresh (id bigint PRIMARY KEY); ALTER TABLE fresh REPLICA IDENTITY FULL;
        INSERT INTO fresh VALUES (%d)
        """
            .formatted(id));
    inserts.add(new Insert("fresh", id, afterPos, pos()));

    assertAccountedFor();
  }

  private void assertAccountedFor() {
    List<String> tables = inserts.stream().map(Insert::table).distinct().toList();
    rig.watch().await("they are live", () -> tables.stream().allMatch(one -> isIn(one, "live")));
    tables.forEach(this::insert);
    rig.watch().awaitCaughtUp();
    long firstId = inserts.getFirst().id();
    for (String table : tables) {
      Set<Long> events = events(table);
      events.removeIf(id -> id < firstId);
      List<Insert> own = inserts.stream().filter(one -> one.table().equals(table)).toList();
      JsonNode gap = status(table).path("gap");
      assertThat(events).as(table).isSubsetOf(own.stream().map(Insert::id).toList());
      assertThat(events).contains(own.getLast().id());
      assertThat(own)
          .filteredOn(one -> !events.contains(one.id()))
          .as("the changes with no event, outside %s", gap)
          .allMatch(one ->
              gap.path("from").asLong(0) < one.byPos()
                  && one.afterPos() < gap.path("to").asLong(0));
    }
  }

  private static Set<Long> events(String table) {
    Set<Long> ids = new HashSet<>();
    for (String topic : List.of("rig.early", "rig.public." + table)) {
      new TopicAccess(rig)
          .forEachRecord(
              topic,
              record -> {
                String name = new String(record.headers().lastHeader("table").value(), UTF_8);
                JsonNode value = JsonMapper.shared().readTree(record.value());
                if (name.equals("public." + table) && value.get("op").asString().equals("insert")) {
                  assertThat(ids.add(value.at("/after/id").asLong())).isTrue();
                }
              });
    }
    return ids;
  }

  private void insert(String table) {
    long afterPos = pos();
    server.execute("INSERT INTO %s VALUES (%d)".formatted(table, ++lastId));
    inserts.add(new Insert(table, lastId, afterPos, pos()));
  }

  private static void create(String table) {
    server.execute("CREATE TABLE " + table + " (id bigint PRIMARY KEY)");
  }

  private static void setIdentity(String table, String identity) {
    server.execute("ALTER TABLE " + table + " REPLICA IDENTITY " + identity);
  }

  private static long pos() {
    return Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));
  }

  private static void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }

  private static boolean isIn(String table, String state) {
    return status(table).path("state").asString("").equals(state);
  }

  private static JsonNode status(String table) {
    return rig.run("status", "--json")
        .json()
        .path("tables")
        .valueStream()
        .filter(one -> one.get("name").asString().equals("public." + table))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }
}
