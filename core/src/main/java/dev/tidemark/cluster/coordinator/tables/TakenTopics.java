package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.TopicNaming;
import dev.tidemark.config.TopicTemplate;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Description;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Holds back a table that cannot have the topic which the config means, as that was laid out for
 * one table and would now be shared, or the other way round. The catalog has then placed it in a
 * topic with a suffix, of which the consumers know nothing. An instance serves one look.
 */
final class TakenTopics {
  private final TopicNaming naming;
  private final Collection<Placement> placed;
  private final Catalog catalog;
  private final ProgressView progress;
  private final Map<String, Optional<String>> objections = new HashMap<>();

  TakenTopics(
      TopicNaming naming, Collection<Placement> placed, Catalog catalog, ProgressView progress) {
    this.naming = naming;
    this.placed = placed;
    this.catalog = catalog;
    this.progress = progress;
  }

  /** The description, or a refusal in its place. */
  Description review(Placement table, Description description) {
    String meant = naming.place(table.table(), table.parents(), table.shards()).topic();
    // A table that was placed under an earlier config stays where it is, with no suffix.
    boolean suffixed =
        !meant.equals(table.topic()) && TopicTemplate.standsFor(table.topic(), meant);
    if (!suffixed || !(description instanceof Description.Usable)) {
      return description;
    }
    return objections
        .computeIfAbsent(table.topic() + " " + meant, _ -> objection(table, meant))
        .<Description>map(reason -> new Description.Refused(table.table(), reason))
        .orElse(description);
  }

  private Optional<String> objection(Placement table, String meant) {
    Collection<Tombstone> dead = catalog.tombstones().values();
    if (isInUse(table.topic(), dead)) {
      return Optional.empty();
    }
    return Stream.concat(placed.stream(), dead.stream().map(Tombstone::placement))
        .filter(other -> other.topic().equals(meant) && other.shared() != table.shared())
        .findFirst()
        .map(other ->
            "its topic %s was made for %s, which cannot change; have its consumers read %s, and set topic = \"%3$s\" for %s"
                .formatted(
                    meant,
                    other.shared() ? "several tables" : other.table() + " alone",
                    table.topic(),
                    table.parents().isEmpty() ? "it" : "it or its parent"));
  }

  /** Releases before 0.5.0 started such tables, so their topics may have consumers. */
  private boolean isInUse(String topic, Collection<Tombstone> dead) {
    return dead.stream().anyMatch(one -> one.hasOutput() && one.placement().topic().equals(topic))
        || placed.stream()
            .filter(one -> one.topic().equals(topic))
            .flatMap(one -> progress.lanes(one).stream())
            .anyMatch(lane -> lane.settings() != null);
  }
}
