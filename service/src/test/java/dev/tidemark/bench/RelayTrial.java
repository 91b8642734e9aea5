package dev.tidemark.bench;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Roles;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.load.Percentiles;
import dev.tidemark.load.Tidewater;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** One cluster on PostgreSQL, with one relay and with two in turns. The checker judges it all. */
final class RelayTrial {
  private static final int SHARDS = 8;
  private static final String SLOTS = " FROM pg_replication_slots WHERE slot_name LIKE 'tidemark%'";

  private final Rig rig;
  private final Pipeline pipeline;
  private final PostgresServer server;
  private int relays;

  private RelayTrial(Rig rig, Pipeline pipeline) {
    this.rig = rig;
    this.pipeline = pipeline;
    server = ((TestPostgres) rig.source()).server();
  }

  public static void main(String[] arguments) throws IOException {
    try (Rig rig =
            Rig.on(TestSource.Kind.POSTGRES)
                .tables(Tidewater.tables(20, 40_000))
                .set("shards", SHARDS)
                .nodes(4)
                .heapMegabytes(512)
                .build();
        Pipeline pipeline = Pipeline.open(rig.config())) {
      rig.startNodes();
      rig.startLoad(Integer.parseInt(arguments[0]));
      rig.assertExact();
      pipeline.progress().shard(0);
      RelayTrial trial = new RelayTrial(rig, pipeline);
      for (int run = 0; run < 6; run++) {
        trial.employ(1 + run % 2);
        trial.steady();
        trial.strike("freeze", TestNode::freeze, TestNode::wake);
        trial.strike("kill", TestNode::kill, _ -> rig.startNodes());
      }
      rig.stopLoad();
      var verdict = rig.assertExact();
      System.out.println("RESULT gaps " + verdict.gaps() + ", recopies " + verdict.recopies());
    }
    System.exit(0);
  }

  private void employ(int count) throws IOException {
    relays = count;
    for (TestNode node : rig.nodes()) {
      Path flag = node.disk().resolve("two-relays");
      if (count == 2) {
        Files.writeString(flag, "");
      } else {
        Files.deleteIfExists(flag);
      }
    }
    settle();
    server.query(
        "SELECT pg_drop_replication_slot(slot_name)"
            + SLOTS
            + " AND slot_name LIKE '%second' AND NOT active");
  }

  private void settle() {
    rig.watch().awaitJoined();
    rig.watch().await(relays + " relays run", () -> senders().size() == relays);
    Programs.sleep(Duration.ofSeconds(3));
    rig.watch().awaitCaughtUp();
  }

  private void steady() {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("auto.offset.reset", "earliest");
    try (LagProbe probe = new LagProbe(pipeline);
        var journal =
            new KafkaConsumer<>(
                properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      journal.assign(
          IntStream.range(0, SHARDS).mapToObj(n -> new TopicPartition("rig._journal", n)).toList());
      journal.endOffsets(journal.assignment()).forEach(journal::seek);
      long sourceMillis = cpuMillis(senders());
      long bytes = 0;
      probe.begin();
      for (long end = System.currentTimeMillis() + 6000; System.currentTimeMillis() < end; ) {
        for (var record : journal.poll(Duration.ofMillis(20))) {
          bytes += record.value().length;
        }
      }
      probe.end();
      sourceMillis = cpuMillis(senders()) - sourceMillis;
      rig.watch().awaitCaughtUp();
      Percentiles lag = probe.finish();
      print(
          "steady",
          "%s, walsenders %d ms, journal %d KB".formatted(lag, sourceMillis, bytes >> 10));
    }
  }

  /** The victim's own shards wait for a new merger however many relays there are. */
  private void strike(String name, Consumer<TestNode> fault, Consumer<TestNode> heal) {
    TestNode victim = rig.watch().nodeWith("relay");
    String id = rig.watch().idOf(victim);
    Assignment before = rig.watch().view().assignment().orElseThrow();
    long[] worstMillis = new long[2];
    fault.accept(victim);
    long struck = System.currentTimeMillis();
    for (boolean behind = true; behind; Programs.sleep(Duration.ofMillis(5))) {
      behind = false;
      for (int shard = 0; shard < SHARDS; shard++) {
        long commitMillis = pipeline.progress().shard(shard).orElseThrow().commitMicros() / 1000;
        int own = before.mergers().get(shard).equals(id) ? 1 : 0;
        worstMillis[own] = Math.max(worstMillis[own], System.currentTimeMillis() - commitMillis);
        behind |= commitMillis < struck + 3000;
      }
    }
    print(
        name,
        "others %d ms, its own %d shards %d ms, also coordinator: %b"
            .formatted(
                worstMillis[0],
                Roles.shards(id, before).size(),
                worstMillis[1],
                before.coordinator().equals(id)));
    heal.accept(victim);
    settle();
  }

  private List<Long> senders() {
    String pids = server.query("SELECT string_agg(active_pid::text, ',')" + SLOTS + " AND active");
    return pids == null ? List.of() : Arrays.stream(pids.split(",")).map(Long::valueOf).toList();
  }

  private static long cpuMillis(List<Long> pids) {
    return pids.stream()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toMillis())
        .sum();
  }

  private void print(String what, String result) {
    double load = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
    System.out.printf("RESULT %d relays, %s: %s, load %.0f%n", relays, what, result, load);
  }
}
