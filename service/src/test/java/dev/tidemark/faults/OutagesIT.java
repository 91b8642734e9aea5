package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Broker;
import dev.tidemark.testing.FakeClock;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults that strike the whole pipeline, under load, during the copy and after it. */
class OutagesIT {
  @ParameterizedTest
  @EnumSource
  void survivesTheDeathOfAllNodesOfTheSourceAndOfKafka(TestSource.Kind kind) {
    try (Drill drill = new Drill(kind, plan -> plan.set("output.topics", "shared"))) {
      inBothPhases(
          drill,
          () -> {
            killAllNodes(drill);
            crashSource(drill);
            takeKafkaDown(drill, Duration.ZERO);
          });
    }
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void survivesAMinuteWithoutKafka(TestSource.Kind kind) {
    try (Drill drill = new Drill(kind, _ -> {})) {
      inBothPhases(drill, () -> takeKafkaDown(drill, Duration.ofMinutes(1)));
    }
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void survivesTheDeathOfEachOfThreeBrokers(TestSource.Kind kind) {
    try (Drill drill = new Drill(kind, plan -> plan.brokers(3))) {
      inBothPhases(
          drill,
          () -> {
            for (Broker broker : drill.rig.brokers()) {
              Instant began = Instant.now();
              broker.close();
              drill.awaitRecovery("one of three brokers killed", began);
              broker.restart();
              new TopicAccess(drill.rig).awaitAllInSync();
            }
          });
    }
  }

  /** A frozen broker closes no connection, like one whose machine has died. */
  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void survivesTheSilenceOfEachOfThreeBrokers(TestSource.Kind kind) {
    try (Drill drill = new Drill(kind, plan -> plan.brokers(3))) {
      drill.start();
      drill.finishCopy();
      for (Broker broker : drill.rig.brokers()) {
        Instant began = Instant.now();
        Programs.signal(broker.process().pid(), "STOP");
        drill.awaitRecovery("one of three brokers frozen", began);
        Programs.signal(broker.process().pid(), "CONT");
        // Until it has heard the news, the woken broker still says that it is in sync.
        Programs.sleep(Duration.ofSeconds(5));
        new TopicAccess(drill.rig).awaitAllInSync();
      }
      drill.assertNothingWasReadAgain();
    }
  }

  /** Each node's clock in turn jumps two hours ahead and two hours back. */
  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void survivesClocksThatDisagreeAndJump(TestSource.Kind kind) {
    try (Drill drill = new Drill(kind, _ -> {})) {
      List<TestNode> nodes = drill.rig.nodes();
      nodes.forEach(FakeClock::install);
      inBothPhases(
          drill,
          () -> {
            List<String> offsets = new ArrayList<>(List.of("+2h", "+0", "-2h"));
            for (Role role : List.of(Role.RELAY, Role.COORDINATOR, Role.MERGER)) {
              Collections.rotate(offsets, 1);
              for (int index = 0; index < nodes.size(); index++) {
                FakeClock.set(nodes.get(index), offsets.get(index));
              }
              Programs.sleep(Duration.ofSeconds(2));
              drill.awaitRecovery("clocks jump", Instant.now());
              drill.strike(Fault.KILL, role);
            }
          });
      String later = Instant.now().plus(Duration.ofMinutes(60)).toString();
      assertThat(nodes)
          .as("some node has logged a time that is yet to come")
          .anyMatch(node ->
              node.log()
                  .lines()
                  .anyMatch(line -> line.matches("\\d{4}-.*") && line.compareTo(later) > 0));
    }
  }

  private static void inBothPhases(Drill drill, Runnable faults) {
    drill.start();
    faults.run();
    drill.finishCopy();
    faults.run();
    drill.assertNothingWasReadAgain();
  }

  private static void killAllNodes(Drill drill) {
    drill.rig.killNodes();
    drill.rig.awaitWrites(Drill.WRITES_PER_SECOND);
    var unstarted = drill.unstarted();
    Instant began = Instant.now();
    drill.rig.startNodes();
    drill.awaitRecovery("all nodes killed, from their start", began);
    unstarted.forEach(drill::allowFirstGap);
  }

  private static void crashSource(Drill drill) {
    Rig rig = drill.rig;
    rig.source().crash();
    rig.source().resume();
    drill.awaitRecovery("source crashed, from its return", Instant.now());
    rig.awaitWrites(Drill.WRITES_PER_SECOND / 2);
  }

  private static void takeKafkaDown(Drill drill, Duration outage) {
    Broker broker = drill.rig.brokers().getFirst();
    broker.close();
    Programs.sleep(outage);
    broker.restart();
    drill.awaitRecovery("Kafka down " + outage.toSeconds() + " s, from its return", Instant.now());
  }
}
