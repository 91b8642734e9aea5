package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A consumer that fetches each record many times is slower than its source, and never catches up.
 */
class ManyTopicsIT {
  private static final int TABLES = 200;
  private static final int ROWS = 60;
  private static final AtomicLong FETCHED = new AtomicLong();

  /** Counts the tables' records. */
  public static final class Counter implements ConsumerInterceptor<byte[], byte[]> {
    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      records.partitions().stream()
          .filter(partition -> partition.topic().contains(".public."))
          .forEach(partition -> FETCHED.addAndGet(records.records(partition).size()));
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  @Test
  @Timeout(300)
  void aConsumerThatIsBehindFetchesLittleTwice() {
    try (Rig rig = Rig.on(TestSource.Kind.POSTGRES).nodes(1).set("shards", 2).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          forEachTable("CREATE TABLE t%1$s (v text); ALTER TABLE t%1$s REPLICA IDENTITY FULL"));
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();
      for (int row = 0; row < ROWS; row++) {
        server.execute(
            forEachTable(
                "INSERT INTO t%s SELECT string_agg(encode(sha512(int8send(%1$s * 100000 + "
                    + row * 200
                    + " + i)), ''base64''), '''') FROM generate_series(1, 180) i"));
      }
      rig.run("status", "--wait-live=120").succeeded();

      long delivered = 0;
      Map<String, Object> kafka =
          Map.of(
              "bootstrap.servers", rig.bootstrap(), "interceptor.classes", Counter.class.getName());
      try (Subscription all = Subscription.to(Rig.NAME, kafka).open()) {
        Batch batch;
        do {
          batch = all.poll(Duration.ofSeconds(1));
          delivered += batch.changes().size();
        } while (batch.cut().filter(Cut::isExact).isEmpty());
      }

      assertThat(delivered).isEqualTo(TABLES * ROWS);
      assertThat(FETCHED.get()).isBetween(delivered, delivered * 3 / 2);
    }
  }

  private static String forEachTable(String sql) {
    return "DO $$ BEGIN FOR t IN 1..%d LOOP EXECUTE format('%s', t); END LOOP; END $$"
        .formatted(TABLES, sql);
  }
}
