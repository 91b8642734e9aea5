package dev.tidemark.config;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Placement.Tie;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses each table's topic. A topic's partitions are laid out in one way for a single table and
 * in another for several, so whether it is shared must follow from the config, before a second
 * table exists.
 */
public record TopicNaming(
    String pipeline, TopicTemplate fallback, InheritedKey<TopicTemplate> templates) {

  /** The placement to ask the catalog for, which adds a suffix if the topic is taken. */
  public Placement place(TableName table, List<TableName> parents, List<Integer> shards) {
    TopicTemplate template = templateOf(table, parents);
    boolean tied = template.namesRoot() || !template.equals(templateOf(table, List.of()));
    return place(table, parents, shards, template).with(tied ? Tie.ROOT : null);
  }

  /** For a table that is no partition, and whose section names the topic of a family. */
  public Placement aside(TableName table, List<Integer> shards) {
    boolean taken = fallback.equals(templateOf(table, List.of()));
    return place(table, List.of(), shards, taken ? TopicTemplate.PER_TABLE : fallback)
        .with(Tie.ASIDE);
  }

  /** Whether some tables may have to share a topic, and so its one partition for each shard. */
  public boolean mayShare() {
    return Stream.concat(Stream.of(fallback), templates.values().stream())
        .anyMatch(template -> !template.text().contains("{table}"));
  }

  /** Whether some table may have another topic as a partition than by itself. */
  public boolean dependsOnParents() {
    return fallback.namesRoot() || !templates.values().isEmpty();
  }

  /** The section that gives a table its topic while it is no partition. */
  public Optional<String> sectionOf(TableName table) {
    return templates.section(table, List.of());
  }

  private TopicTemplate templateOf(TableName table, List<TableName> parents) {
    return templates.of(table, parents).orElse(fallback);
  }

  private Placement place(
      TableName table, List<TableName> parents, List<Integer> shards, TopicTemplate template) {
    TableName root = parents.isEmpty() ? table : parents.getLast();
    String topic = template.render(pipeline, table, root);
    boolean alone =
        template.equals(templateOf(table, parents)) && isAlone(table, parents, root, topic);
    boolean shared = !template.singlesOut(table, root) && !alone;
    if (!TopicTemplate.isUsable(pipeline, topic) || (!shared && topic.equals(sharedTopic()))) {
      topic = TopicTemplate.withSuffix(topic, shared ? topic : table.toString(), 0);
    }
    return new Placement(table, topic, shared, shards, parents);
  }

  /**
   * Why the config does not fit the topic that a table has, if it has these parents, with the
   * remedy.
   */
  public Optional<String> conflict(Placement placed, List<TableName> parents) {
    Placement wanted =
        placed.tie() == Tie.ASIDE && parents.isEmpty()
            ? aside(placed.table(), placed.shards())
            : place(placed.table(), parents, placed.shards());
    boolean same = TopicTemplate.standsFor(placed.topic(), wanted.topic());
    if (same && wanted.shared() && !placed.shared()) {
      return Optional.of(
          "the topic %s was made for %s alone, and the config gives it to other tables too; name another topic for those"
              .formatted(placed.topic(), placed.table()));
    }
    return same || (hasBuiltInName(placed) && !hasTemplate(wanted))
        ? Optional.empty()
        : Optional.of(
            "%s was created in the topic %s, which cannot change, and the config means %s; set topic = \"%2$s\" for it, or start a pipeline with a new name"
                .formatted(placed.table(), placed.topic(), wanted.topic()));
  }

  /**
   * Whether it is a partition, and its topic is one that {@code {root}} or a section gives. A
   * pattern that matches the root without spelling its name is for unrelated tables too.
   */
  public boolean isFamilyTopic(TableName table, List<TableName> parents) {
    if (parents.isEmpty()) {
      return false;
    }
    TopicTemplate template =
        templates.of(table, parents).orElse(fallback.namesRoot() ? fallback : TopicTemplate.SHARED);
    TableName root = parents.getLast();
    boolean general =
        templates
            .section(table, parents)
            .filter(section -> !template.namesRoot() && !section.contains("." + root.table()))
            .filter(section ->
                section.contains("*") && new TablePatterns(List.of(section)).matches(root))
            .isPresent();
    return !general && !template.equals(TopicTemplate.SHARED) && !template.singlesOut(table, root);
  }

  /** Whether a {@code topic} key applies to the table. */
  public boolean hasTemplate(Placement placement) {
    TopicTemplate template = templateOf(placement.table(), placement.parents());
    return !template.equals(TopicTemplate.PER_TABLE) && !template.equals(TopicTemplate.SHARED);
  }

  /** Whether its topic is one of the two that {@code output.topics} chooses between. */
  private boolean hasBuiltInName(Placement placement) {
    TableName table = placement.table();
    return placement.topic().equals(sharedTopic())
        || TopicTemplate.standsFor(
            placement.topic(), TopicTemplate.PER_TABLE.render(pipeline, table, table));
  }

  private String sharedTopic() {
    return TopicTemplate.SHARED.text().replace("{name}", pipeline);
  }

  /** Whether the table's very own section names the topic, and nothing else does. */
  private boolean isAlone(TableName table, List<TableName> parents, TableName root, String topic) {
    return templates.section(table, parents).equals(Optional.of(table.toString()))
        && Stream.concat(Stream.of(fallback), templates.values().stream())
                .filter(template -> !template.singlesOut(table, root))
                .filter(template -> template.render(pipeline, table, root).equals(topic))
                .count()
            == 1;
  }
}
