package dev.tidemark.mirror;

import static dev.tidemark.client.Change.Origin.DROPPED;
import static dev.tidemark.client.Change.Origin.RECOPY;
import static dev.tidemark.client.TablePosition.State.COPYING;
import static dev.tidemark.client.TablePosition.State.RETIRED;
import static dev.tidemark.mirror.FedMirror.schema;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Schema;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The table {@code parent} begins with the row (1,2), and its {@code child} with (3,4). */
class MirrorInheritanceIT {
  private static final List<String> NO_KEY = List.of();
  private static final Schema PARENT = schema("parent#1", 1, NO_KEY, "1 a integer", "2 b integer");
  private static final Schema CHILD = heir("child#2", "1 a integer", "2 b integer");

  private static PostgresServer server;
  private FedMirror mirror;

  @BeforeAll
  static void start() {
    server = PostgresServer.start("lock_timeout = '500ms'");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void load() {
    mirror = new FedMirror(server, true);
    mirror.row(PARENT, 0, 1, 1L, 2L);
    mirror.row(CHILD, 0, 1, 3L, 4L);
    mirror.cut(PARENT, CHILD);
  }

  @AfterEach
  void disconnect() {
    mirror.close();
  }

  @Test
  void aDeleteInAParentLeavesTheEqualRowOfItsChild() {
    mirror.row(CHILD, 0, 1, 1L, 2L);
    mirror.cut();
    mirror.row(PARENT, 0, -1, 1L, 2L);
    mirror.cut();

    assertThat(mirror.rows("TABLE parent")).containsExactly("(1,2)", "(3,4)");
    assertThat(mirror.rows("TABLE ONLY parent")).isEmpty();
  }

  @Test
  void aMigrationOfAParentAltersItsChildOnce() {
    Schema parent = schema("parent#1", 1, NO_KEY, "1 b integer", "2 a integer");
    Schema child = heir("child#2", "1 b integer", "2 a integer");
    Alteration swap = new Alteration(List.of(), Map.of("a", "b", "b", "a"), Map.of());
    mirror.restart();
    mirror.alter(parent, 0, swap);
    mirror.alter(child, 0, swap);
    mirror.cut(parent, child);

    assertThat(mirror.rows("SELECT a, b FROM parent")).containsExactly("(2,1)", "(4,3)");
  }

  @Test
  void aParentWaitsForAChildThatIsBeingCopied() {
    Schema young = heir("young#3", "1 a integer", "2 b integer");
    mirror.row(PARENT, 0, -1, 1L, 2L);
    mirror.stands(young, COPYING, null);
    mirror.cut();
    assertThat(mirror.status("parent").exact()).isFalse();
    assertThat(mirror.rows("TABLE parent")).containsExactly("(1,2)", "(3,4)");

    mirror.row(young, 0, 1, 5L, 6L);
    mirror.cut(young);
    assertThat(mirror.rows("TABLE parent")).containsExactly("(3,4)", "(5,6)");
  }

  @Test
  void aChildStaysUnderAParentWithColumnsThatItLacks() {
    Schema wide = schema("parent#1", 2, NO_KEY, "1 a integer", "2 b integer", "3 c text");
    mirror.truncate(PARENT, 0, RECOPY);
    mirror.row(wide, 1, 1, 1L, 2L, "x");
    mirror.live(wide);
    mirror.cut(wide);
    assertThat(mirror.rows("SELECT a, c FROM parent")).containsExactly("(1,x)", "(3,)");

    mirror.cut(schema("child#2", 1, NO_KEY, "1 a integer", "2 b integer"));
    assertThat(mirror.rows("SELECT a FROM parent")).containsExactly("(1)");
    assertThat(mirror.rows("TABLE child")).containsExactly("(3,4)");
  }

  @Test
  void aKeptChildIsNoLongerUnderItsParent() {
    mirror.truncate(CHILD, 0, DROPPED);
    mirror.stands(CHILD, RETIRED, null);
    mirror.cut();

    assertThat(mirror.rows("TABLE parent")).containsExactly("(1,2)");
    assertThat(mirror.rows("SELECT name FROM tidemark_mirror.dropped")).hasSize(1);
  }

  @Test
  void aChildFollowsItsParentToAnotherName() {
    Schema renamed = schema("renamed#1", 1, NO_KEY, "1 a integer", "2 b integer");
    mirror.truncate(PARENT, 0, RECOPY);
    mirror.stands(PARENT, RETIRED, null);
    mirror.row(renamed, 0, 1, 1L, 2L);
    mirror.live(renamed);
    mirror.cut(renamed);

    assertThat(mirror.rows("TABLE renamed")).containsExactly("(1,2)", "(3,4)");
  }

  @Test
  void aParentIsNotExactUntilAChildThatWasDroppedInTheTargetIsBack() {
    mirror.execute("DROP TABLE child");
    mirror.restart();
    assertThat(mirror.status("parent").exact()).isFalse();

    mirror.row(CHILD, 0, 1, 3L, 4L);
    mirror.cut();
    assertThat(mirror.rows("TABLE parent")).containsExactly("(1,2)", "(3,4)");
  }

  private static Schema heir(String name, String... columns) {
    Schema own = schema(name, 1, NO_KEY, columns);
    return new Schema(
        own.table(),
        own.schemaName(),
        own.tableName(),
        0,
        own.columns(),
        NO_KEY,
        1,
        own.identity(),
        List.of(1L));
  }
}
