package dev.tidemark.control;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Names the debezium tables that could not be emptied downstream, as their deletes are made from
 * their topic's records, and those expire.
 */
final class ExpiryRisk {
  private ExpiryRisk() {}

  /**
   * @param expires whether a table's topic exists, and has a retention of its own
   * @param keyed the tables that have a primary key
   */
  static List<Problem> of(
      Config config,
      List<Placement> included,
      Predicate<Placement> expires,
      Supplier<Set<TableName>> keyed) {
    boolean everyTopic = config.kafka().expires();
    Map<String, Boolean> byTopic = new HashMap<>();
    List<Placement> expiring =
        included.stream()
            .filter(table -> !config.table(table.table()).format().hasTruncate())
            .filter(table ->
                everyTopic || byTopic.computeIfAbsent(table.topic(), _ -> expires.test(table)))
            .toList();
    List<Problem> notes = new ArrayList<>();
    note(
            expiring.stream().filter(table -> takesNoTruncate(config, table)),
            "once records have expired, a TRUNCATE or a new copy stops the table until you empty its sinks, as no deletes can be made",
            "keep all its records; or set output.truncate_events if its sinks heed those, which needs a topic of its own with one partition and no compaction")
        .ifPresent(notes::add);
    Set<TableName> withKeys = expiring.isEmpty() ? Set.of() : keyed.get();
    note(
            expiring.stream()
                .filter(table -> withKeys.contains(table.table()))
                .filter(table -> !config.ignoresDrops(table.table(), table.parents(), List.of())),
            "once records have expired, a drop or a detach cannot delete its rows one by one",
            "set on_drop = \"ignore\" to leave them in its sinks, or keep all its records")
        .ifPresent(notes::add);
    return notes;
  }

  private static Optional<Problem> note(Stream<Placement> tables, String risk, String remedy) {
    List<Placement> all = tables.toList();
    String others = all.size() > 1 ? " and " + (all.size() - 1) + " more" : "";
    return all.stream()
        .findFirst()
        .map(first -> Problem.note(first.table() + others + ": " + risk, remedy));
  }

  private static boolean takesNoTruncate(Config config, Placement table) {
    Settings settings = config.settings(table.table());
    return !settings.truncateEvents()
        || table.shared()
        || settings.compact()
        || Math.max(table.lanes(), config.table(table.table()).partitions()) > 1;
  }
}
