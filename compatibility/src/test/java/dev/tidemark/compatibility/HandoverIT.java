package dev.tidemark.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Follows the manual's handover from a running Debezium connector and its sink, under writes. */
class HandoverIT {
  private static final TopicPartition OLD_TOPIC = new TopicPartition("orders.public.invoices", 0);
  private static final String EVENTS = "rig.public.invoices.events";
  private static final String ROWS =
      "SELECT count(*) || ' ' || md5(string_agg(concat_ws(',', id, amount, note), ';' ORDER BY id)) FROM invoices";

  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(1)
          .set("source.accept_risks", List.of("debezium"))
          .set("output.format", "debezium")
          .set("output.debezium_schemas", true)
          .set("output.tombstones", true)
          .set("output.events", true)
          .set("output.copy", false)
          .build();

  @AutoClose private final Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()));
  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final AtomicBoolean writes = new AtomicBoolean(true);
  private final AtomicInteger rounds = new AtomicInteger();

  @Test
  void theSinkKeepsItsRowsAndMissesNoChange() throws Exception {
    server.execute("CREATE DATABASE " + JdbcSink.DATABASE);
    server.execute(
        """
        CREATE TABLE invoices (id int PRIMARY KEY, amount numeric(12, 2), note text);
        ALTER TABLE invoices REPLICA IDENTITY FULL;
        INSERT INTO invoices SELECT n, n, 'old' FROM generate_series(-1000, 5000) n;
        CREATE PUBLICATION dbz_publication FOR TABLE invoices
        """);
    admin.createTopics(List.of(new NewTopic(OLD_TOPIC.topic(), 1, (short) 1))).all().get();
    CompletableFuture<Void> writer = CompletableFuture.runAsync(this::write);
    try {
      handOver();
      try (ConnectWorker sink = sink(Manual.block("from-debezium.md", "properties", 0))) {
        awaitMoreWrites();
        writes.set(false);
        writer.join();
        awaitSameRows(sink);

        // A gap record would stop the sink, but for the manual's filter.
        rig.killNodes();
        rig.source().expireLog();
        rig.startNodes();
        rig.run("status", "--wait-live", "150").succeeded();
        server.execute("DELETE FROM invoices WHERE id = -1");
        awaitSameRows(sink);
      }
    } finally {
      writes.set(false);
    }

    List<String> values = new ArrayList<>();
    new TopicAccess(rig)
        .forEachRecord(EVENTS, record -> values.add(String.valueOf(record.value())));
    assertThat(values).hasSizeGreaterThan(200).noneMatch(value -> value.contains("\"op\":\"r\""));
    assertThat(admin.listTopics().names().get()).doesNotContain("rig.public.invoices");
  }

  private void handOver() throws Exception {
    String old =
        "topics.regex=orders[.]public[.].*\ntransforms.name.regex=orders[.]public[.](.*)\n";
    try (ConnectWorker source = ConnectWorker.ofSource(rig, connector());
        ConnectWorker sink = sink(old)) {
      await(
          "the sink has the old rows",
          sink,
          () -> rows(JdbcSink.DATABASE).matches("[56]\\d{3} .*"));
      assertThat(source.failure()).isEmpty();

      rig.startNodes();
      assertThat(rig.run("status", "--wait-live", "150").succeeded().out()).contains("streaming");
      String position = server.query("SELECT pg_current_wal_lsn()");
      String passed =
          Manual.block("from-debezium.md", "sql", 0)
              .replace("0/1A2B3C48", position)
              .replace(";", "");
      await("the connector has passed it", source, () -> server.query(passed).equals("t"));
      source.stop();

      long end =
          admin
              .listOffsets(Map.of(OLD_TOPIC, OffsetSpec.latest()))
              .all()
              .get()
              .get(OLD_TOPIC)
              .offset();
      await("the sink has finished the old topic", sink, () -> consumed() >= end);
      sink.stop();
    }
    server.execute(
        "SELECT pg_drop_replication_slot('debezium')", "DROP PUBLICATION dbz_publication");
    awaitMoreWrites();
  }

  /** Each round leaves a trace of its own, so a lost one shows in the rows. */
  private void write() {
    while (writes.get()) {
      server.execute(
          """
          INSERT INTO invoices VALUES (100000 + %1$d, 0.5, 'new');
          UPDATE invoices SET amount = amount + 1.25 WHERE id IN (0, 3 * %1$d);
          UPDATE invoices SET id = 200000 + id WHERE id = 3 * %1$d + 1;
          DELETE FROM invoices WHERE id = 3 * %1$d + 2
          """
              .formatted(rounds.incrementAndGet()));
      Programs.sleep(Duration.ofMillis(50));
    }
  }

  private void awaitMoreWrites() {
    int target = rounds.get() + 30;
    Programs.await("more writes", () -> rounds.get() >= target);
  }

  private String connector() {
    return """
    name=orders
    connector.class=io.debezium.connector.postgresql.PostgresConnector
    database.hostname=127.0.0.1
    database.port=%d
    database.user=postgres
    database.dbname=postgres
    plugin.name=pgoutput
    table.include.list=public.invoices
    topic.prefix=orders
    message.prefix.exclude.list=tidemark_.*
    """
        .formatted(server.port());
  }

  private ConnectWorker sink(String topics) throws IOException {
    return ConnectWorker.ofSinks(
        rig,
        JdbcSink.connector(server, Manual.block("from-debezium.md", "properties", 1) + topics));
  }

  private long consumed() {
    var offsets = admin.listConsumerGroupOffsets("connect-billing").partitionsToOffsetAndMetadata();
    var own = offsets.toCompletionStage().toCompletableFuture().join().get(OLD_TOPIC);
    return own == null ? 0 : own.offset();
  }

  private void awaitSameRows(ConnectWorker sink) throws IOException {
    String expected = rows("postgres");
    assertThat(expected).matches("\\d+ \\w{32}");
    await("the sink equals the source", sink, () -> rows(JdbcSink.DATABASE).equals(expected));
  }

  private static void await(String what, ConnectWorker worker, BooleanSupplier condition)
      throws IOException {
    long deadline = System.nanoTime() + Programs.PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(worker.failure()).isEmpty();
      assertThat(deadline - System.nanoTime()).as(what).isPositive();
      Programs.sleep(Duration.ofMillis(200));
    }
  }

  /** Or the error, as the sink has no table at first. */
  private String rows(String database) {
    try (Connection connection = server.connect(database);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(ROWS)) {
      result.next();
      return String.valueOf(result.getString(1));
    } catch (SQLException e) {
      return e.getMessage();
    }
  }
}
