package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Trait;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Deed;
import dev.tidemark.acceptance.process.Time;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import tools.jackson.databind.JsonNode;

/** Who is out while a storm's deeds are done. */
enum Outage {
  NODES_DEAD,
  NODES_FROZEN,
  KAFKA_AND_COORDINATOR_DEAD,
  KAFKA_AND_MERGER_FROZEN,
  /** A merger is frozen, and then another node while it takes over. The first wakes as a zombie. */
  TWO_TAKEOVERS,
  /** This and the next two need three brokers. A merger is out as well. */
  BROKER_DEAD,
  BROKER_FROZEN,
  BROKER_DISK_LOST;

  /** Kafka gives a broker up after nine seconds, so about half of these outages move leaders. */
  private static final int MAX_BROKER_MILLIS = 18_000;

  static List<Outage> possibleIn(Setup setup) {
    return List.copyOf(
        EnumSet.range(
            NODES_DEAD, setup.has(Trait.THREE_BROKERS) ? BROKER_DISK_LOST : TWO_TAKEOVERS));
  }

  /** Returns once everyone has been started or woken again. */
  void around(Deed deeds, Cluster cluster, JsonNode status, Random random) throws Exception {
    List<Daemon> brokers = cluster.brokers.all;
    Daemon broker = brokers.get(random.nextInt(brokers.size()));
    int first = random.nextInt(cluster.nodes.size());
    List<Daemon> merger = List.of(cluster.nodes.get(first));
    List<Daemon> heir = List.of(cluster.nodes.get((first + 1) % cluster.nodes.size()));
    Deed slowDeeds =
        () -> {
          deeds.run();
          Time.sleepMillis(random.nextInt(MAX_BROKER_MILLIS));
        };
    switch (this) {
      case NODES_DEAD -> cluster.whileDead(deeds);
      case NODES_FROZEN -> cluster.whileFrozen(deeds);
      case KAFKA_AND_COORDINATOR_DEAD -> {
        Daemon coordinator = cluster.nodeWith("coordinator", status);
        brokers.forEach(Daemon::kill);
        // A node that finds no Kafka at its start exits, so the brokers come back first.
        Daemon.whileDead(
            List.of(coordinator),
            () -> {
              Daemon.whileDead(brokers, deeds);
              cluster.brokers.awaitWhole();
            });
      }
      case KAFKA_AND_MERGER_FROZEN ->
          Daemon.whileFrozen(
              merger,
              () -> {
                Daemon.whileFrozen(brokers, deeds);
                Time.sleepMillis(random.nextInt(3_000));
              });
      case TWO_TAKEOVERS -> {
        merger.getFirst().freeze();
        Time.sleepMillis(700 + random.nextInt(1_300));
        Daemon.whileFrozen(
            heir,
            () -> {
              deeds.run();
              merger.getFirst().thaw();
              Time.sleepMillis(random.nextInt(1_500));
            });
      }
      case BROKER_DEAD ->
          Daemon.whileDead(
              List.of(broker),
              () -> {
                Daemon.whileFrozen(merger, slowDeeds);
                Time.sleepMillis(random.nextInt(3_000));
              });
      case BROKER_FROZEN ->
          Daemon.whileFrozen(List.of(broker), () -> Daemon.whileDead(merger, slowDeeds));
      case BROKER_DISK_LOST ->
          Daemon.whileDead(
              List.of(broker),
              () ->
                  Daemon.whileDead(
                      merger,
                      () -> {
                        cluster.brokers.loseDisk(broker);
                        slowDeeds.run();
                      }));
    }
  }
}
