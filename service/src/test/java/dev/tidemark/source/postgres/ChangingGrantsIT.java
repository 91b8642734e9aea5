package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads whose role gains or loses rights meanwhile, or has only the least that it needs. */
class ChangingGrantsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final int ROWS = 5000;
  private static final int PIECES = 4;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private final String role = administrator.role();

  @BeforeEach
  void setUp() {
    database.execute(
        "CREATE TABLE t AS SELECT id FROM generate_series(1, %d) id".formatted(ROWS),
        "CREATE SCHEMA types",
        "CREATE TYPE types.region AS ENUM ('north', 'south')",
        "CREATE DOMAIN types.home AS types.region",
        "CREATE TABLE depots (home types.home, id int, PRIMARY KEY (home, id))",
        "INSERT INTO depots SELECT 'south', generate_series(1, %d)".formatted(ROWS));
    administrator.setUp();
  }

  @Test
  void aReaderThatMayNoLongerCutTheTableFailsItsPiece() {
    Shape shape = capture("t");
    Snapshot first = connect().snapshot(shape);
    long extent = first.extent();
    narrow();
    Snapshot second = connect().join(shape, first.share()).orElseThrow();

    assertThatThrownBy(() -> second.readPiece(extent, 1, PIECES, _ -> {}))
        .isInstanceOf(SourceException.class);
  }

  @Test
  void aReaderThatMayNowCutTheTableKeepsToTheScansPieces() {
    Shape shape = capture("t");
    narrow();
    Snapshot first = connect().snapshot(shape);
    database.execute("GRANT SELECT (ctid) ON t TO " + role);
    Snapshot second = connect().join(shape, first.share()).orElseThrow();

    assertThat(scan(first, second).values()).hasSize(ROWS).containsOnly(1L);
  }

  @Test
  void theRightToLockIsNotTakenForTheRightToCut() {
    Shape shape = capture("t");
    narrow();
    database.execute("GRANT UPDATE ON t TO " + role);
    Snapshot only = connect().snapshot(shape);

    assertThat(scan(only, only).values()).hasSize(ROWS).containsOnly(1L);
  }

  @Test
  void aDomainBoundsRangesWithNoRightToItsTypesSchema() {
    Shape shape = capture("depots");
    List<Integer> columns = shape.indexes().getFirst();
    try (Snapshot snapshot = connect().snapshot(shape)) {
      assertThat(snapshot.sample(columns, 4).getLast()).containsExactly("south", "" + ROWS);
      List<String> bound = snapshot.boundAfter(columns, Range.ALL, 10).orElseThrow();
      Range range = new Range(List.of("north", "0"), bound);

      assertThat(LogRecorder.count(images -> snapshot.read(columns, range, images))).hasSize(10);
    }
  }

  private void narrow() {
    database.execute("REVOKE SELECT ON t FROM " + role, "GRANT SELECT (id) ON t TO " + role);
  }

  private static Map<Slice, Long> scan(Snapshot first, Snapshot second) {
    long extent = first.extent();
    return LogRecorder.count(images -> {
      for (int piece = 0; piece < PIECES; piece++) {
        (piece == 0 ? first : second).readPiece(extent, piece, PIECES, images);
      }
    });
  }

  private Shape capture(String table) {
    try (Session session = administrator.source().connect("node")) {
      TableName name = new TableName("public", table);
      return session.capture(List.of(name)).getFirst().usableShape().orElseThrow();
    }
  }

  private Session connect() {
    return database.closeLater(administrator.source().connect("node"));
  }
}
