package dev.tidemark.endtoend;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeRowsIT {
  /** An update that fits the heap is an event. One that does not costs a repair, and no node. */
  @ParameterizedTest
  @CsvSource({"1024, 32, 0", "256, 12, 0", "256, 20, 1"})
  void anUpdateOfALargeRowArrives(int heapMegabytes, int rowMegabytes, int repairs) {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(heapMegabytes).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() ->
              server.execute(
                  """
                  CREATE TABLE t (id int, note text); ALTER TABLE t REPLICA IDENTITY FULL;
                  ALTER TABLE t ALTER note SET STORAGE EXTERNAL;
                  INSERT INTO t SELECT 1, string_agg(md5(n::text), '') FROM generate_series(2, %d) n
                  """
                      .formatted(rowMegabytes << 15)));
      rig.startNodes();
      rig.assertExact();
      server.execute("UPDATE t SET id = 2");
      assertThat(rig.assertExact().recopies()).isEqualTo(repairs);
    }
  }

  @Test
  @KnownIssue("a change that takes over a tenth of the relay's heap has no event")
  void anUpdateWithinTheRowLimitIsAnEventOnASmallHeapToo() {
    anUpdateOfALargeRowArrives(256, 20, 0);
  }

  /**
   * Every shard and every reader gets large rows at the same moment, and so does one transaction.
   */
  @ParameterizedTest
  @CsvSource({"json, 256, 12, 0"})
  void manyLargeRowsAtOnceFitASmallHeap(
      String format, int heapMegabytes, int rowMegabytes, int repairs) {
    manyLargeRows(format, heapMegabytes, rowMegabytes, repairs);
  }

  @Tag("long")
  @ParameterizedTest
  @CsvSource({
    "json, 256, 3, 0",
    "arrow, 256, 12, 0",
    "debezium, 256, 12, 0",
    "json, 256, 32, 8",
    "arrow, 256, 32, 8",
    "debezium, 256, 32, 8"
  })
  void soDoTheyUpToTheLimitInEveryFormat(
      String format, int heapMegabytes, int rowMegabytes, int repairs) {
    manyLargeRows(format, heapMegabytes, rowMegabytes, repairs);
  }

  private static void manyLargeRows(
      String format, int heapMegabytes, int rowMegabytes, int repairs) {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .heapMegabytes(heapMegabytes)
            .set("shards", 8)
            .set("output.format", format)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() -> {
            server.execute(
                "CREATE TEMP TABLE seed AS SELECT string_agg(md5(n::text), '') AS note FROM generate_series(2, %d) n"
                        .formatted(rowMegabytes << 15)
                    + forEachTable(
                        """
                        ; CREATE TABLE t# (id int, note text); ALTER TABLE t# REPLICA IDENTITY FULL;
                        ALTER TABLE t# ALTER note SET STORAGE EXTERNAL;
                        INSERT INTO t# SELECT n, note FROM seed, generate_series(1, 2) n
                        """));
          });
      rig.startNodes();
      rig.assertExact();
      server.execute(forEachTable("UPDATE t# SET id = 3 WHERE id = 1;"));
      assertThat(rig.assertExact().recopies()).isEqualTo(repairs);
    }
  }

  private static String forEachTable(String sql) {
    return IntStream.range(0, 8).mapToObj(index -> sql.replace("#", "" + index)).collect(joining());
  }
}
