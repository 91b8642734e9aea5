package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source transaction takes far longer to emit than a Kafka transaction may stay open. */
@Tag("long")
class SlowTransactionIT {
  private static final int ROWS = 400_000;

  /** Stretches the emitting to about half a minute. Kafka looks for overdue ones every 10 s. */
  private static final int BYTES_PER_MILLI = 2_000;

  /**
   * The pace and the moment of the kill go by fetched bytes. Zstandard, which is the default,
   * halves hex digits, so its rows have twice as many that do not repeat.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "json; lz4; repeat(md5(n::text), 4)",
        "arrow; lz4; repeat(md5(n::text), 4)",
        "json; zstd; repeat(md5(n::text) || md5((-n)::text), 2)",
        "arrow; zstd; repeat(md5(n::text) || md5((-n)::text), 2)"
      })
  void aSlowTransactionIsCommittedInPartsAlsoThroughATakeover(
      String format, String compression, String note) {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("output.format", format)
            .set("kafka.properties.\"compression.type\"", compression)
            .set("kafka.properties.\"transaction.timeout.ms\"", "5000")
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() ->
              server.execute(
                  "CREATE TABLE t (id int, note text); ALTER TABLE t REPLICA IDENTITY FULL"));
      AtomicLong fetchedBytes = new AtomicLong();
      rig.nodes()
          .getFirst()
          .toKafka()
          .watch(() ->
              (request, _, length) -> {
                if (!request) {
                  fetchedBytes.addAndGet(length);
                  Thread.sleep(length / BYTES_PER_MILLI);
                }
              });
      rig.startNodes();
      rig.assertExact();
      server.execute(
          "INSERT INTO t SELECT n, %s FROM generate_series(1, %d) n".formatted(note, ROWS));
      rig.watch().await("a quarter has been merged", () -> fetchedBytes.get() > ROWS * 36L);
      rig.killNodes();
      rig.startNodes();

      var verdict = rig.assertExact();
      assertThat(verdict.rows()).isEqualTo(ROWS);
      assertThat(verdict.recopies()).isZero();
    }
  }
}
