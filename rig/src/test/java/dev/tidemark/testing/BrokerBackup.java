package dev.tidemark.testing;

import static java.util.Objects.requireNonNull;

import dev.tidemark.local.Broker;
import java.nio.file.Path;
import java.util.function.Predicate;

/** A copy of the whole disk of a rig's one broker. */
public record BrokerBackup(Rig rig) {
  /** Leaves the nodes down. */
  public void take() {
    rig.killNodes();
    withBrokerDown(() -> Programs.copy(disk(), backup()));
  }

  /** Starts the nodes again. */
  public void putBack() {
    rig.killNodes();
    putBackUnderNodes();
    // The rig's watch still sees what Kafka has lost, so it cannot wait for them.
    rig.nodes().forEach(TestNode::start);
  }

  public void putBackUnderNodes() {
    withBrokerDown(() -> {
      Programs.delete(disk());
      Programs.copy(backup(), disk());
    });
  }

  /** Puts back only the partitions with these names, such as {@code rig.progress-0}. */
  public void putBackOnly(Predicate<String> partitions) {
    withBrokerDown(() -> {
      for (String name : requireNonNull(backup().toFile().list())) {
        if (partitions.test(name)) {
          Programs.delete(disk().resolve(name));
          Programs.copy(backup().resolve(name), disk().resolve(name));
        }
      }
    });
  }

  private Path disk() {
    return rig.directory().resolve("broker/data");
  }

  private Path backup() {
    return rig.directory().resolve("broker-backup");
  }

  private void withBrokerDown(Runnable step) {
    Broker broker = rig.brokers().getFirst();
    broker.close();
    step.run();
    broker.restart();
  }
}
