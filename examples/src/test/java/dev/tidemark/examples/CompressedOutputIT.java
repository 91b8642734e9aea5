package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Subscription;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One fetch of repeated text opens to several times the heap of whoever reads it. */
class CompressedOutputIT {
  private static final List<Integer> ROWS = List.of(100, 8, 8, 8, 8, 8, 8);
  private static final List<String> SMALL_HEAP = List.of("-Xmx192m", "-XX:+ExitOnOutOfMemoryError");

  @Test
  void everyReaderOpensItPieceByPiece() throws Exception {
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .nodes(1)
            .heapMegabytes(256)
            .set("kafka.properties.\"compression.type\"", "zstd")
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() -> {
            for (int table = 0; table < ROWS.size(); table++) {
              server.execute(
                  """
                  CREATE TABLE t# (id int PRIMARY KEY, note text);
                  ALTER TABLE t# REPLICA IDENTITY FULL;
                  INSERT INTO t# SELECT n, repeat('tidemark', 500000) FROM generate_series(1, %d) n
                  """
                      .formatted(ROWS.get(table))
                      .replace("#", "" + table));
            }
          });
      rig.startNodes();
      rig.assertExact();

      Path config = rig.directory().resolve("small.toml");
      Files.writeString(
          config,
          "name = '%s'\nsource.url = '%s'\nkafka.bootstrap = '%s'\nnode.spill_directory = '%s'\n"
              .formatted(Rig.NAME, rig.source().url(), rig.bootstrap(), rig.directory()));
      Path log = rig.directory().resolve("reader.log");
      for (List<String> line :
          List.of(
              List.of(Reader.class.getName(), rig.bootstrap()),
              List.of("dev.tidemark.cli.Main", "verify", "--config", "" + config),
              List.of(
                  "dev.tidemark.cli.Main", "tail", "-n45", "--config", "" + config, "public.t0"))) {
        try (JavaProcess reader =
            JavaProcess.start(
                log, SMALL_HEAP, Map.of(), line.getFirst(), line.subList(1, line.size()))) {
          assertThat(reader.awaitExit(Programs.PATIENCE)).as("%s", line).isZero();
        }
      }

      rig.run("resnapshot", "public.t0").succeeded();
      assertThat(rig.assertExact().recopies()).isEqualTo(1);
    }
  }

  /** Ends once the client has delivered every row. */
  static final class Reader {
    private Reader() {}

    public static void main(String[] arguments) {
      try (Subscription all =
          Subscription.to(Rig.NAME, Map.of("bootstrap.servers", arguments[0])).open()) {
        for (int rows = 0; rows < ROWS.stream().mapToInt(one -> one).sum(); ) {
          rows += all.poll(Duration.ofSeconds(1)).changes().size();
        }
      }
    }
  }
}
