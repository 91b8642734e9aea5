package dev.tidemark.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class VerifyIT {
  private static final Table FORGED = quiet("forged");
  private static final Table GARBLED = quiet("garbled");
  private static final Table CUT = quiet("cut");
  private static final Table LARGE = new Table("large", RowShape.NARROW, Layout.HEAP, 60_000, 0);

  @Test
  void provesATableUnderWritesAndNamesWhatACorruptedTopicHasWrong() throws Exception {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .tables(Tidewater.tables(10, 10_000))
            .tables(FORGED, GARBLED, CUT, LARGE)
            .set("copy.chunk_mb", 0.1)
            .set("shards", 4)
            .nodes(2)
            .build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();
      assertThat(rig.run("verify").succeeded().out()).startsWith("Exact: 14 tables, ");

      Map<String, Object> kafka = Map.of("bootstrap.servers", rig.bootstrap());
      try (var producer =
              new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer());
          Admin admin = Admin.create(kafka)) {
        String row =
            "{\"seq\":101,\"pos\":1,\"op\":\"read\",\"count\":3,\"before\":null,\"after\":{\"id\":-77},\"last\":true,\"exact\":true}";
        ProducerRecord<String, String> forged = new ProducerRecord<>("rig.public.forged", row);
        Map.of("table", "public.forged", "seq", "101", "pos", "1")
            .forEach((name, value) -> forged.headers().add(name, value.getBytes(UTF_8)));
        producer.send(forged).get();
        producer.send(new ProducerRecord<>("rig.public.garbled", "junk")).get();
        admin
            .deleteRecords(
                Map.of(new TopicPartition("rig.public.cut", 0), RecordsToDelete.beforeOffset(2)))
            .all()
            .get();
      }
      CommandResult wrong = rig.run("verify");
      assertThat(wrong.code()).isEqualTo(1);
      assertThat(wrong.out())
          .contains("public.forged differs: 0 rows missing, 3 extra", "extra   3 x {\"id\":\"-77\"")
          .contains("public.garbled differs: 0 rows missing, 0 extra", "cannot be decoded")
          .contains(
              "public.cut differs: 2 rows missing, 0 extra",
              "seq 1 to 2 are missing",
              "missing 1 x {")
          .contains("Exact: 11 of 14 tables");

      long seq = rig.watch().lanes(LARGE).getFirst().seq();
      rig.run("resnapshot", "--all").succeeded();
      assertThat(rig.run("verify").succeeded().out()).startsWith("Exact: 14 tables, ");
      assertThat(rig.watch().lanes(LARGE).getFirst().seq())
          .as("a right table gets no rows")
          .isEqualTo(seq);
    }
  }

  @Test
  void provesSharedTopicsLanesAndFormatsThoughCommitsBecomeVisibleLate() {
    Table laned = new Table("laned", RowShape.SCAN, Layout.REPEATING_HEAP, 30_000, 1);
    try (Rig rig =
        Rig.on(Kind.STORE)
            .storeOptions("--visibility-delay-millis", "30")
            .tables(Tidewater.tables(30, 20_000))
            .tables(laned)
            .tables(new Table("columns", RowShape.ORDER, Layout.KEYED, 30_000, 1))
            .tables(new Table("envelopes", RowShape.ORDER, Layout.KEYED, 10_000, 1))
            .set("tables.\"public.columns\".format", "arrow")
            .set("tables.\"public.envelopes\".format", "debezium")
            .set("output.topics", "shared")
            .set("tables.\"public.laned\".partitions", 3)
            .set("copy.chunk_mb", 0.1)
            .set("shards", 4)
            .nodes(2)
            .build()) {
      rig.startLoad(3_000);
      rig.startNodes();
      rig.assertExact();
      assertThat(rig.run("verify").succeeded().out()).startsWith("Exact: 33 tables, ");
      rig.run("resnapshot", "--all").succeeded();
      assertThat(rig.run("verify", "public.laned").succeeded().out())
          .startsWith("Exact: 1 table, ");
      assertThat(rig.watch().shards().stream().flatMap(shard -> shard.lanes().stream()))
          .as("no repair fell back on a truncate")
          .allMatch(lane -> lane.firstSeq() == 1);
      rig.assertExact();
    }
  }

  @Test
  void verifySharesTheCapOnReadsWithACopy() {
    try (Rig rig = capped()) {
      startWithATable(rig, 12_000);
      fill(rig, "copied", 80_000);
      LongSupplier rows =
          () ->
              rig.watch().shards().getFirst().lanes().stream()
                  .mapToLong(lane -> lane.digest().rows())
                  .sum();
      rig.watch().await("the copy is under way", () -> rows.getAsLong() > 13_000);
      long startNanos = System.nanoTime();
      long before = rows.getAsLong();

      rig.run("verify", "proved").succeeded();

      double mebibytes = (12_000 + rows.getAsLong() - before) / 1024.0;
      assertThat(mebibytes / ((System.nanoTime() - startNanos) / 1e9)).isLessThan(2.5);
    }
  }

  @Test
  void verifySharesTheCapOnReadsWithAnotherVerify() {
    try (Rig rig = capped()) {
      startWithATable(rig, 40_000);
      long startNanos = System.nanoTime();

      var other = CompletableFuture.supplyAsync(() -> rig.run("verify"));
      rig.run("verify").succeeded();
      other.join().succeeded();

      assertThat(2 * 40_000 / 1024.0 / ((System.nanoTime() - startNanos) / 1e9)).isLessThan(2.1);
    }
  }

  private static Rig capped() {
    return Rig.on(Kind.POSTGRES)
        .nodes(1)
        .set("shards", 1)
        .set("source.max_read_mb_s", 2)
        .set("source.max_slowdown_percent", 0)
        .set("copy.chunk_mb", 0.25)
        .build();
  }

  private static void startWithATable(Rig rig, int kibibytes) {
    fill(rig, "proved", kibibytes);
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
  }

  private static void fill(Rig rig, String table, int kibibytes) {
    ((TestPostgres) rig.source())
        .server()
        .execute(
            """
            CREATE TABLE %1$s (id int PRIMARY KEY, v text); ALTER TABLE %1$s REPLICA IDENTITY FULL;
            INSERT INTO %1$s SELECT i, repeat('x', 1024) FROM generate_series(1, %2$d) i
            """
                .formatted(table, kibibytes));
  }

  private static Table quiet(String name) {
    return new Table(name, RowShape.ORDER, Layout.KEYED, 100, 0);
  }
}
