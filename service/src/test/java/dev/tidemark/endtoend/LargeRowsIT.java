package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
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
}
