package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Point;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.ValueAxis;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The server and {@link ValueAxis} agree on which range each row lies in, and ranges are cheap. */
class ChunkColumnIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start("autovacuum = off");

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void everyTypeWithAnOrderSortsInJavaAsInTheServer() {
    database.acceptedRisks.add("object_names");
    RandomValues values = new RandomValues(1);
    database.execute(RandomValues.TYPES, "CREATE TABLE t ()");
    List<String> ordered = new ArrayList<>();
    for (String type : values.types()) {
      database.execute("DROP TABLE t", "CREATE TABLE t (c " + type + ")");
      Shape shape = database.capture("t");
      if (shape.columns().getFirst().order() != Column.Order.NONE) {
        ordered.add(type);
        database.execute(insert(() -> values.value(type)), "CREATE INDEX ON t (c)");
        // With one row a chunk, every pair of neighbours is told apart.
        assertThat(walk(shape, List.of(0), 1)).as(type).isGreaterThan(1);
      }
    }
    assertThat(ordered)
        .contains("bigint", "numeric", "real", "float8", "date", "timestamptz", "time", "uuid")
        .contains("text", "mood", "feeling", "smaller", "bytea", "boolean")
        .doesNotContain("char(12)", "interval", "timetz", "money");
  }

  @ParameterizedTest
  @CsvSource({"false, '', true", "true, '', false", "true, COLLATE \"C\", true"})
  void textIsCutByItsBytesInAnyCollation(boolean language, String index, boolean served) {
    String collation = language ? TestDatabase.languageCollation(SERVER) : "C";
    RandomValues values = new RandomValues(2);
    database.execute(
        "CREATE TABLE t (c text COLLATE " + Names.quote(collation) + ")",
        insert(() -> values.value("text")),
        "CREATE INDEX ON t (c " + index + ")");
    Shape shape = database.capture("t");
    assertThat(shape.indexes()).hasSize(served ? 1 : 0);
    assertThat(walk(shape, List.of(0), 10)).isGreaterThan(10);
  }

  @Test
  void compositeBoundsHoldValuesThatAreEqualButPrintDifferently() {
    Random random = new Random(3);
    List<String> ones = List.of("1", "1.0", "1.00", "2");
    database.execute(
        "CREATE TABLE t (a numeric NOT NULL, b text NOT NULL, c int NOT NULL)",
        insert(() ->
            "%s, '%d', %d"
                .formatted(ones.get(random.nextInt(4)), random.nextInt(12), random.nextInt(4))),
        "CREATE INDEX ON t (a, b, c)");
    assertThat(walk(database.capture("t"), List.of(0, 1, 2), 7)).isGreaterThan(20);
  }

  @Test
  void listsOnlyIndexesThatCanServeARange() {
    database.execute(
        """
        CREATE TABLE t (a int, b int, c interval, d int, e text, PRIMARY KEY (a, b) INCLUDE (d));
        CREATE INDEX ON t (b, c, d); CREATE INDEX ON t (d DESC, a); CREATE INDEX ON t (c);
        CREATE INDEX ON t (e) WHERE a > 0; CREATE INDEX ON t (lower(e), a);
        CREATE INDEX ON t USING hash (e); CREATE INDEX ON t (e text_pattern_ops)
        """);
    Shape shape = database.capture("t");
    assertThat(shape.key()).containsExactly(0, 1);
    assertThat(shape.indexes()).containsExactly(List.of(0, 1), List.of(1), List.of(3));
  }

  @Test
  void stopsCuttingOnceTheIndexIsDropped() {
    database.execute(
        "CREATE TABLE t AS SELECT generate_series(1, 100) AS id", "CREATE INDEX i ON t (id)");
    Shape shape = database.capture("t");
    assertThat(walk(shape, List.of(0), 10)).isEqualTo(10);
    database.execute("DROP INDEX i");
    assertThat(walk(shape, List.of(0), 10)).isOne();
  }

  /** The statistics are from when the table had one row. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1, n",
        "n / 30000, n",
        "CASE WHEN n = 1 THEN 9223372036854775807 ELSE n END, 0",
        "hashint4(n), 0"
      })
  void aCopyCostsAboutTwoScansOfTheIndex(String row) {
    database.execute(
        "CREATE TABLE t (a bigint, b int, filler text DEFAULT 'x', PRIMARY KEY (a, b))",
        "INSERT INTO t VALUES (-5, -5)",
        "ANALYZE t",
        "INSERT INTO t SELECT "
            + row
            + " FROM generate_series(1, 100000) n ON CONFLICT DO NOTHING");
    Shape shape = database.capture("t");
    long blocksBefore = statistic("idx_blks_hit + idx_blks_read FROM pg_statio_user_tables");
    long scannedBefore = statistic("seq_tup_read FROM pg_stat_user_tables");

    assertThat(walk(shape, List.of(0, 1), 5000)).isBetween(19, 22);

    long indexPages = Long.parseLong(database.query("SELECT pg_relation_size('t_pkey') / 8192"));
    assertThat(statistic("idx_blks_hit + idx_blks_read FROM pg_statio_user_tables") - blocksBefore)
        .isBetween(indexPages, 3 * indexPages);
    // One scan is this test's own, and a sample of so small a table takes in a part of another.
    assertThat(statistic("seq_tup_read FROM pg_stat_user_tables") - scannedBefore)
        .isLessThan(200_000);
  }

  /** Backends report their counts when they end. */
  private long statistic(String query) {
    database.disconnect();
    database.await(
        "count(*) = 1 FROM pg_stat_activity WHERE datname = current_database()"
            + " AND backend_type = 'client backend'");
    java.util.concurrent.locks.LockSupport.parkNanos(SERVER.majorVersion() > 14 ? 0 : 700_000_000);
    return Long.parseLong(database.query("SELECT " + query + " WHERE relname = 't'"));
  }

  /** Copies the table range by range, checks each, and returns how many there were. */
  private int walk(Shape shape, List<Integer> columns, int rows) {
    ValueAxis axis = new ValueAxis(shape, columns);
    Map<Slice, Long> expected = database.read(shape);
    Map<Slice, Long> seen = new HashMap<>();
    int ranges = 0;
    try (Snapshot snapshot = database.session().snapshot(shape)) {
      List<Point> sample = snapshot.sample(columns, 5).stream().map(axis::at).toList();
      assertThat(sample).isSorted().hasSizeBetween(1, 5);
      assertThat(expected.keySet()).allMatch(row -> axis.of(row).compareTo(sample.getLast()) <= 0);
      for (List<String> from = List.of(), to = null; to == null || !to.isEmpty(); from = to) {
        to = snapshot.boundAfter(columns, new Range(from, List.of()), rows).orElse(List.of());
        Range range = new Range(from, to);
        Map<Slice, Long> chunk = LogRecorder.count(images -> snapshot.read(columns, range, images));
        assertThat(chunk.keySet()).as("%s", range).isNotEmpty().allMatch(axis.within(range));
        chunk.forEach((row, count) -> seen.merge(row, count, Long::sum));
        ranges++;
      }
    }
    assertThat(seen.equals(expected)).as("the ranges hold each row once").isTrue();
    return ranges;
  }

  private static String insert(Supplier<String> row) {
    return IntStream.range(0, 250)
        .mapToObj(_ -> "(" + row.get() + ")")
        .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", ""));
  }
}
