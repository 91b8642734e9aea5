package dev.tidemark.control;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.source.SourceAdmin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Names the debezium tables that could not be emptied downstream. Their deletes are made from their
 * topic's records, and where those expire, only a topic of one lane can take a truncate instead.
 */
final class ExpiryRisk {
  private ExpiryRisk() {}

  /** {@code expires} tells whether a table's topic exists, and has a retention of its own. */
  static Optional<SourceAdmin.Problem> of(
      Config config, List<Placement> included, Predicate<Placement> expires) {
    boolean everyTopic = config.kafka().expires();
    Map<String, Boolean> byTopic = new HashMap<>();
    List<Placement> atRisk =
        included.stream()
            .filter(table -> takesNoTruncate(config, table))
            .filter(table ->
                everyTopic || byTopic.computeIfAbsent(table.topic(), _ -> expires.test(table)))
            .toList();
    String others = atRisk.size() > 1 ? " and " + (atRisk.size() - 1) + " more" : "";
    return atRisk.stream()
        .findFirst()
        .map(first ->
            SourceAdmin.Problem.note(
                first.table()
                    + others
                    + ": once records have expired, a TRUNCATE, a drop or a new copy stops the table until you empty its sinks, as a debezium topic that is shared, has several partitions or is compacted cannot take a truncate",
                "give it a topic of its own with one partition, or keep all its records"));
  }

  private static boolean takesNoTruncate(Config config, Placement table) {
    Settings settings = config.settings(table.table());
    return !settings.format().hasTruncate()
        && (table.shared()
            || settings.compact()
            || Math.max(table.lanes(), config.table(table.table()).partitions()) > 1);
  }
}
