package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import dev.tidemark.acceptance.source.Postgres;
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

  static void whileRunning(Operator operator, Database database) throws Exception {
    Installation installation = operator.installation();
    String config = Files.readString(installation.folder().resolve(Operator.COMMAND_CONFIG));
    Files.writeString(
        installation.folder().resolve("typo.toml"), config.replace("tombstones", "tombstone"));
    operator.record(
        2, "tombstone", "an unknown key", installation.run("status", "--config", "typo.toml"));
    operator.record(2, "", "no config", installation.run("status"));
    operator.expect(1, "node", "destroy", "--yes");

    // The copy has the excluded column, and no section that excludes it.
    database.backUp(Table.PEOPLE, "backup");
    awaitRefusedOrCaptured(operator, "public.backup");
    if (database instanceof Postgres postgres) {
      for (String name : postgres.makeNearMisses(Table.PEOPLE)) {
        awaitRefusedOrCaptured(operator, name);
      }
    }
    ForeignTopic.create(operator);
    database.makePlainTable("lodger");
    awaitRefusedOrCaptured(operator, ForeignTopic.TABLE);
    ForeignTopic.noteHarm(operator);
    operator.expect(0, "failed", "status");

    try (Admin admin = operator.kafka()) {
      String topic = operator.history().setup.topicOf(Table.ORDERS);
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
    }
    operator.expect(1, Table.ORDERS.toString(), "verify", Table.ORDERS.toString());
  }

  private static void awaitRefusedOrCaptured(Operator operator, String name) throws Exception {
    Time.await(
        name + " to be refused or captured",
        () ->
            operator.status().stream()
                .flatMap(status -> status.get("tables").valueStream())
                .anyMatch(table ->
                    table.get("name").stringValue().equals(name)
                        && List.of("failed", "live").contains(table.get("state").stringValue())));
  }

  static void hideDefinitions(Operator operator, Database database) throws Exception {
    if (database instanceof Postgres postgres) {
      postgres.makeStealthyRole();
      operator.expect(1, "event_triggers", "check");
    }
  }

  /** No node may be running. */
  static void destroy(Operator operator) throws Exception {
    Setup setup = operator.history().setup;
    if (setup.source().equals("store")) {
      operator.expect(0, setup.topicOf(Table.ORDERS), "destroy", "--yes");
    } else {
      // Tidemark's role is no superuser, so the last step is left to one.
      operator.expect(1, "DROP SCHEMA", "destroy", "--yes");
    }
    try (Admin admin = operator.kafka()) {
      Time.await(
          "destroy to remove the topics",
          () ->
              admin.listTopics().names().get().stream()
                  .filter(name -> !name.equals(ForeignTopic.name(operator)))
                  .noneMatch(setup::owns));
    }
    ForeignTopic.noteHarm(operator);
  }
}
