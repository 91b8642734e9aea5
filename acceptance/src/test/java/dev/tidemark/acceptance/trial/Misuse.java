package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Time;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;

/** An operator's mistakes, made once the consumers have finished, and the end of the pipeline. */
final class Misuse {
  private Misuse() {}

  static void run(Installation installation, Cluster cluster, Setup setup) throws Exception {
    String config = Files.readString(installation.folder().resolve(Cluster.COMMAND_CONFIG));
    Files.writeString(
        installation.folder().resolve("typo.toml"), config.replace("tombstones", "tombstone"));
    cluster.record(
        2, "tombstone", "an unknown key", installation.run("status", "--config", "typo.toml"));
    cluster.record(2, "", "no config", installation.run("status"));
    cluster.expect(1, "node", "destroy", "--yes");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrap))) {
      String topic = setup.topicOf(Table.ORDERS);
      Map<TopicPartition, RecordsToDelete> all = new HashMap<>();
      admin
          .describeTopics(List.of(topic))
          .allTopicNames()
          .get()
          .get(topic)
          .partitions()
          .forEach(partition ->
              all.put(
                  new TopicPartition(topic, partition.partition()),
                  RecordsToDelete.beforeOffset(-1)));
      admin.deleteRecords(all).all().get();
      cluster.expect(1, Table.ORDERS.toString(), "verify", Table.ORDERS.toString());

      for (Daemon node : cluster.nodes) {
        node.terminate();
      }
      if (setup.source().equals("store")) {
        cluster.expect(0, topic, "destroy", "--yes");
      } else {
        // Tidemark's role is no superuser, so the last step is left to one.
        cluster.expect(1, "DROP SCHEMA", "destroy", "--yes");
      }
      Time.await(
          "destroy to remove the topics",
          () ->
              admin.listTopics().names().get().stream()
                  .noneMatch(name -> name.startsWith(Setup.PIPELINE + ".")));
    }
  }
}
