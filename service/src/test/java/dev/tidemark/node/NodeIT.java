package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.load.Tidewater;
import dev.tidemark.local.Broker;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.merge.shard.ShardRunner;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TcpProxy;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeIT {
  @TempDir Path directory;

  private JavaProcess node(String toml, String... jvmOptions) throws IOException {
    Path config = Files.writeString(Files.createTempFile(directory, "node", ".toml"), toml);
    Path log = Files.createTempFile(directory, "node", ".log");
    return JavaProcess.tidemark(log, List.of(jvmOptions), "node", "--config", config.toString());
  }

  private String toml(String name, String url, String bootstrap) {
    return "name = '%s'\nsource.url = '%s'\nkafka.bootstrap = '%s'\nnode.spill_directory = '%s'\n"
        .formatted(name, url, bootstrap, directory);
  }

  private void assertRefuses(String toml, int code, String cause) throws IOException {
    try (JavaProcess node = node(toml, "-Xmx128m")) {
      assertThat(node.awaitExit(Programs.PATIENCE)).as(node.output()).isEqualTo(code);
      assertThat(node.output().lines().filter(line -> line.startsWith("tidemark: ")))
          .singleElement()
          .asString()
          .contains(cause);
      assertThat(node.output()).doesNotContain("\tat ", "hunter2");
    }
  }

  @Test
  void aMistakeAtStartUpGetsOneLineThatNamesIt() throws IOException {
    try (Broker broker = Brokers.start(directory.resolve("broker"));
        PostgresServer server = PostgresServer.start()) {
      String kafka = broker.bootstrap();
      String nowhere = Ports.freeAddress();
      assertRefuses(toml("a", "postgresql://u:hunter2@" + nowhere + "/d", kafka), 1, nowhere);
      assertRefuses(toml("b", server.url("absent"), kafka), 1, "\"absent\" does not exist");
      assertRefuses(
          toml("c", server.url(), kafka)
              + "shards = 2\noutput.topics = 'shared'\n[tables.'public.t']\npartitions = 3",
          2,
          "partitions");
    }
  }

  @Test
  void aNodeThatStartsWhileTheSourceIsDownTakesItsShardsAndWaits() {
    try (Rig rig = Rig.on(Kind.POSTGRES).tables(Tidewater.tables(4, 2000)).nodes(1).build()) {
      rig.startNodes();
      rig.assertExact();
      rig.killNodes();
      // Behind the rig's proxy the port stays open, so this is a source that refuses sessions.
      rig.source().crash();
      rig.startNodes();
      rig.watch().await("the outage shows", () -> rig.watch().view().error().isPresent());
      rig.watch().nodeWith("merger");
      rig.source().resume();
      rig.startLoad(200);
      rig.awaitWrites(200);
      rig.assertExact();

      rig.stopLoad();
      rig.nodes().getFirst().toSource().close();
      rig.killNodes();
      rig.startNodes();
      rig.watch().nodeWith("merger");
    }
  }

  @Test
  void theClusterKeepsToItsConnectionsWhileNodesComeAndGo() {
    int limit = 8;
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .tables(Tidewater.tables(8, 400_000))
            .set("source.max_connections", limit)
            .set("source.max_slowdown_percent", 0)
            .set("source.max_read_mb_s", 2)
            .set("copy.chunk_mb", 0.1)
            .nodes(5)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      AtomicBoolean done = new AtomicBoolean();
      CompletableFuture<Integer> most =
          CompletableFuture.supplyAsync(
              () -> mostConnections(server, done), task -> Thread.ofPlatform().start(task));
      rig.startLoad(500);
      rig.startNodes();
      rig.watch().awaitCaughtUp();
      rig.watch().nodeWith("coordinator").stop();
      rig.watch().awaitCaughtUp();
      rig.watch().nodeWith("reader").freeze();
      rig.watch().awaitCaughtUp();
      rig.watch().nodeWith("coordinator").freeze();
      rig.watch().awaitCaughtUp();
      rig.assertExact();
      done.set(true);
      assertThat(most.join()).isBetween(limit - 2, limit);
    }
  }

  @Test
  void aRelayThatPostgresNoLongerHearsIsSoonReplaced() {
    try (Rig rig = Rig.on(Kind.POSTGRES).tables(Tidewater.tables(4, 2000)).nodes(3).build()) {
      rig.startLoad(200);
      rig.startNodes();
      rig.assertExact();
      TestNode relay = rig.watch().nodeWith("relay");
      long startNanos = System.nanoTime();
      relay.toSource().cut(TcpProxy.Cut.REQUESTS);
      rig.watch().await("the relay moves", () -> rig.watch().nodeWith("relay") != relay);
      // Half of the server's default wal_sender_timeout.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(30));
      rig.assertExact();
    }
  }

  @Test
  void aRehearsalMergesAShardAndLeavesItsOwnerAndItsOutputAlone() {
    try (Rig rig =
            Rig.on(Kind.STORE).tables(Tidewater.tables(4, 2000)).set("shards", 1).nodes(1).build();
        Pipeline pipeline = Pipeline.open(rig.config())) {
      rig.startLoad(500);
      rig.startNodes();
      rig.assertExact();
      rig.watch().await("a rehearsal gets ahead of its checkpoint", () -> rehearse(pipeline));
      rig.assertExact();
      assertThat(rig.nodes().getFirst().log()).doesNotContain("shard-0 will start over");
    }
  }

  private boolean rehearse(Pipeline pipeline) {
    try (ShardRunner mirror =
        new ShardRunner(0, pipeline.mirrorShard(0), (_, _, _, _) -> {}, 1 << 20, directory)) {
      // More than the two seconds of writes that it replays with its output muted.
      long target = mirror.emitted() + 3000;
      while (mirror.emitted() < target) {
        mirror.step(Clock.nowMillis());
      }
      return true;
    } catch (PipelineException trimmed) {
      return false;
    }
  }

  /** A backend lingers for a moment after its client has gone, so a count must be seen twice. */
  private static int mostConnections(PostgresServer server, AtomicBoolean done) {
    int most = 0;
    int previous = 0;
    while (!done.get()) {
      int count =
          Integer.parseInt(
              server.query(
                  "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'tidemark%'"));
      most = Math.max(most, Math.min(previous, count));
      previous = count;
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
    return most;
  }

  @Test
  void oneSmallNodeHoldsEveryRoleAndAnIdleOneNeedsAlmostNothing() throws IOException {
    assumeTrue(Files.isDirectory(Path.of("/proc/self/task")), "threads are counted in /proc");
    try (Rig rig =
        Rig.on(Kind.STORE)
            .tables(Tidewater.tables(40, 300_000))
            .set("shards", 16)
            .nodes(1)
            .build()) {
      rig.startLoad(2000);
      rig.startNodes();
      rig.assertExact();

      String[] small = {
        "-Xmx32m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1"
      };
      try (JavaProcess idle = node(toml(Rig.NAME, rig.source().url(), rig.bootstrap()), small)) {
        idle.awaitOutput("has no role", Programs.PATIENCE);
        assertThat(Path.of("/proc/" + idle.pid() + "/task").toFile().list()).hasSizeLessThan(25);
        idle.stop();
        assertThat(idle.output()).doesNotContain("WARN", "ERROR");
      }
    }
  }
}
