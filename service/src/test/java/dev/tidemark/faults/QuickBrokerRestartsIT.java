package dev.tidemark.faults;

import static dev.tidemark.faults.LoneCommits.Switch.HAS_NO_FOLLOWERS;
import static dev.tidemark.faults.LoneCommits.Switch.HAS_SENT_MARKERS;
import static dev.tidemark.faults.LoneCommits.Switch.HOLDS_COMMITS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.Verdict;
import dev.tidemark.failure.Polling;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.local.Broker;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestSource.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.ElectionType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Brokers are killed in turn, each with commits that only its own disk has. One that is back within
 * its session sends their markers, though the next coordinator knows nothing of them. So Kafka
 * itself tears commits here, under a running pipeline. See journal/torn-commits.md.
 */
@Tag("long")
class QuickBrokerRestartsIT {
  private static final int RESTARTS = 7;
  private static final int WRITES_PER_SECOND = 150;

  /** Kafka's own 9 s are too few for a broker to start on a busy machine. */
  private static final Duration SESSION = Duration.ofSeconds(16);

  /** Longer than a follower's fetch waits in its leader. */
  private static final Duration STEP = Duration.ofSeconds(1);

  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .brokers(3)
          .brokerSettings(
              Map.of(
                  "authorizer.class.name", LoneCommits.class.getName(),
                  "broker.session.timeout.ms", String.valueOf(SESSION.toMillis())))
          .set("shards", 8)
          .tables(
              new Table("orders", RowShape.ORDER, Layout.KEYED, 3000, 1),
              new Table("ledger", RowShape.LEDGER, Layout.REPEATING_HEAP, 3000, 1),
              new Table("scans", RowShape.SCAN, Layout.REPEATING, 3000, 1),
              new Table("codes", RowShape.NARROW, Layout.KEYED, 200, 1),
              new Table("imports", RowShape.LEGACY, Layout.HEAP, 600, 1),
              new Table("same", RowShape.NARROW, Layout.PILE, 200_000, 1))
          .build();

  @Test
  void livingMergersAskAgainForTheirCommitsAndTheOutputStaysExact() {
    restartBrokers(() -> {});

    assertThat(rig.nodes()).anyMatch(node -> node.log().contains("only when asked again"));
  }

  @Test
  void successorsFinishTheCommitsOfKilledMergersAndTheOutputStaysExact() {
    restartBrokers(() -> {
      rig.killNodes();
      rig.nodes().forEach(TestNode::start);
    });

    assertThat(rig.nodes()).anyMatch(node -> node.log().contains("only part of a transaction"));
  }

  private void restartBrokers(Runnable atEachKill) {
    rig.startLoad(WRITES_PER_SECOND);
    rig.startNodes();
    int resumed = 0;
    for (int round = 0; round < RESTARTS; round++) {
      awaitSteadyOutput();
      resumed += restartWithLoneCommits(round % 3, atEachKill) ? 1 : 0;
      restoreLeaders();
    }

    Verdict verdict = rig.assertExact();
    assertThat(verdict.gaps()).isZero();
    assertThat(verdict.recopies()).isZero();
    System.out.println(resumed + " of " + RESTARTS + " restarted brokers sent markers");
    assertThat(resumed).as("restarts at which a broker sent markers on its own").isPositive();
  }

  /** A merger that is still taking over commits to one partition only, which cannot be torn. */
  private void awaitSteadyOutput() {
    rig.watch().awaitCaughtUp();
    rig.awaitWrites(5 * WRITES_PER_SECOND);
    rig.watch().awaitCaughtUp();
  }

  /** Returns whether the broker has sent markers for commits that only it had. */
  private boolean restartWithLoneCommits(int index, Runnable atTheKill) {
    Path folder = rig.directory();
    Broker broker = rig.brokers().get(index);
    HOLDS_COMMITS.set(folder, index, true);
    Programs.sleep(STEP);
    HAS_NO_FOLLOWERS.set(folder, index, true);
    Programs.sleep(STEP);
    HOLDS_COMMITS.set(folder, index, false);
    Programs.sleep(STEP);

    broker.close();
    HAS_SENT_MARKERS.set(folder, index, false);
    long pid = broker.launch().pid();
    atTheKill.run();
    boolean resumed =
        Polling.until(SESSION, Duration.ofMillis(50), () -> HAS_SENT_MARKERS.isOn(folder, index));
    Programs.sleep(STEP);

    // If it ran before the shards have gone on, it could still send the markers that are missing.
    Programs.signal(pid, "STOP");
    rig.watch().awaitCaughtUp();
    Programs.signal(pid, "CONT");
    HAS_NO_FOLLOWERS.set(folder, index, false);
    broker.awaitReady();
    return resumed;
  }

  /** Waits until all replicas are in sync, and makes the restarted broker a coordinator again. */
  private void restoreLeaders() {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
      Set<String> topics =
          Futures.await(
              "list topics", admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
      Programs.await(
          "all replicas are in sync",
          () ->
              Futures.await("describe topics", admin.describeTopics(topics).allTopicNames())
                  .values()
                  .stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .allMatch(one -> one.isr().size() == one.replicas().size()));
      var _ = Futures.await("elect", admin.electLeaders(ElectionType.PREFERRED, null).partitions());
    }
  }
}
