package dev.tidemark.acceptance.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Trait;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Ports;
import dev.tidemark.acceptance.process.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;

/** One broker or three, on this machine. */
final class Brokers implements AutoCloseable {
  /** A broker is the busiest process of a trial, so it does repay the optimizing compiler. */
  private static final String JAVA_OPTIONS = "-Xmx512m -XX:+UseSerialGC";

  final List<Daemon> all = new ArrayList<>();
  private final Operator operator;

  Brokers(Operator operator) throws IOException {
    this.operator = operator;
    for (int i = 0; i < count(operator.history().setup); i++) {
      all.add(
          new Daemon(
              JAVA_OPTIONS,
              operator.installation(),
              "broker-" + i,
              "broker",
              "--dir",
              "kafka-" + i,
              "--bootstrap",
              operator.bootstrap(),
              "--index",
              Integer.toString(i)));
    }
  }

  private static int count(Setup setup) {
    return setup.has(Trait.THREE_BROKERS) ? 3 : 1;
  }

  static String freeAddresses(Setup setup) {
    return Stream.generate(() -> "127.0.0.1:" + Ports.free())
        .limit(count(setup))
        .collect(Collectors.joining(","));
  }

  /**
   * Deletes what a dead broker has of the pipeline's topics, as if their disk had been replaced.
   */
  void loseDisk(Daemon broker) throws IOException {
    Path folder = operator.installation().folder().resolve("kafka-" + all.indexOf(broker));
    Setup setup = operator.history().setup;
    try (Stream<Path> files = Files.walk(folder)) {
      List<Path> lost =
          files
              .filter(file ->
                  Stream.of(folder.relativize(file).toString().split("/")).anyMatch(setup::owns))
              .toList();
      assertThat(lost).isNotEmpty();
      for (Path file : lost.reversed()) {
        Files.delete(file);
      }
    }
  }

  /** Waits until every broker answers and every replica is in sync. */
  void awaitWhole() throws Exception {
    try (Admin admin = operator.kafka()) {
      Time.await("the brokers", () -> isWhole(admin));
    }
  }

  private boolean isWhole(Admin admin) throws InterruptedException {
    try {
      List<Integer> ids = admin.describeCluster().nodes().get().stream().map(Node::id).toList();
      admin.describeLogDirs(ids).allDescriptions().get();
      return ids.size() == all.size()
          && admin
              .describeTopics(admin.listTopics().names().get())
              .allTopicNames()
              .get()
              .values()
              .stream()
              .flatMap(topic -> topic.partitions().stream())
              .allMatch(partition ->
                  partition.leader() != null
                      && partition.isr().size() == partition.replicas().size());
    } catch (ExecutionException notYet) {
      return false;
    }
  }

  @Override
  public void close() {
    all.forEach(Daemon::close);
  }
}
