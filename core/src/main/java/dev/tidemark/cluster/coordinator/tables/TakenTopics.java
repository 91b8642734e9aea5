package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.TopicNaming;
import dev.tidemark.config.TopicTemplate;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session.Listing;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a table that cannot have the topic which the config means, and is in another of which
 * the consumers know nothing. Either that topic was laid out for one table and would now be shared,
 * or the other way round, so the catalog has added a suffix. Or the table was placed before its
 * root took another table's name. An instance serves one look.
 */
final class TakenTopics {
  private final TopicNaming naming;
  private final Collection<Placement> placed;
  private final Map<TableName, Listing> listed;
  private final Catalog catalog;
  private final ProgressView progress;
  private final Map<String, Optional<String>> objections = new HashMap<>();
  private final Map<List<Object>, List<Placement>> predecessors = new HashMap<>();

  TakenTopics(
      TopicNaming naming,
      Collection<Placement> placed,
      Map<TableName, Listing> listed,
      Catalog catalog,
      ProgressView progress) {
    this.naming = naming;
    this.placed = placed;
    this.listed = listed;
    this.catalog = catalog;
    this.progress = progress;
  }

  /** The description, or a refusal in its place. */
  Description review(PendingTable table, Description description) {
    if (!(description instanceof Description.Usable)) {
      return description;
    }
    return suffixed(table.placement())
        .or(() -> swappedIn(table))
        .<Description>map(reason -> new Description.Refused(table.name(), reason))
        .orElse(description);
  }

  private Optional<String> suffixed(Placement table) {
    String meant = naming.place(table.table(), table.parents(), table.shards()).topic();
    // A table that was placed under an earlier config stays where it is, with no suffix.
    return meant.equals(table.topic()) || !TopicTemplate.standsFor(table.topic(), meant)
        ? Optional.empty()
        : objections.computeIfAbsent(table.topic() + " " + meant, _ -> objection(table, meant));
  }

  /** A partition that is merely attached, moved or under a renamed root goes on where it is. */
  private Optional<String> swappedIn(PendingTable pending) {
    Placement table = pending.placement();
    List<TableName> parents = pending.listing().parents();
    if (parents.isEmpty() || parents.getLast().equals(rootOf(table))) {
      return Optional.empty();
    }
    TableName root = parents.getLast();
    String meant = naming.place(table.table(), parents, table.shards()).topic();
    if (TopicTemplate.standsFor(table.topic(), meant)) {
      return Optional.empty();
    }
    String reason =
        "it cannot move to %s, the topic of the table that %s has replaced; have its consumers read %s, and set topic = \"%3$s\" for %s"
            .formatted(meant, root, table.topic(), table.shared() ? root : "it");
    List<Placement> before =
        predecessors.computeIfAbsent(List.of(root, meant), _ -> placedFor(root, meant));
    boolean swapped =
        before.stream().anyMatch(other -> !other.shared() && other.table().equals(root))
            || (!before.isEmpty()
                && before.stream().noneMatch(other -> isUnder(listed.get(other.table()), root))
                && !table.parents().isEmpty()
                && listed.values().stream().noneMatch(other -> isUnder(other, rootOf(table))))
            // A later partition in that topic hides the swap, but mends nothing.
            || pending.lanes().stream().anyMatch(lane -> reason.equals(lane.error()));
    return swapped ? Optional.of(reason) : Optional.empty();
  }

  /** The tables that were placed in this topic as that root, or as its partitions. */
  private List<Placement> placedFor(TableName root, String topic) {
    return Stream.concat(
            placed.stream(), catalog.tombstones().values().stream().map(Tombstone::placement))
        .filter(other -> other.topic().equals(topic) && rootOf(other).equals(root))
        .toList();
  }

  private static TableName rootOf(Placement table) {
    return table.parents().isEmpty() ? table.table() : table.parents().getLast();
  }

  private static boolean isUnder(@Nullable Listing table, TableName parent) {
    return table != null && table.parents().contains(parent);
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
