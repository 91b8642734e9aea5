package dev.tidemark.config;

import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which tables have an events topic, and its name and format. */
public final class EventsTopics {

  private final String pipeline;
  private final Config.Output output;
  private final boolean wantedByAll;
  private final InheritedKey<Boolean> wanted;
  private final boolean copiesAll;
  private final InheritedKey<Boolean> copies;
  private final Optional<Format> usualFormat;
  private final InheritedKey<Format> formats;
  private final boolean namesAll;
  private final TopicNaming naming;

  /** {@code all} is the section {@code [output]}, and {@code tables} has those of the tables. */
  EventsTopics(String pipeline, Config.Output output, Section all, Section tables) {
    this.pipeline = pipeline;
    this.output = output;
    wantedByAll = all.flag("events", false);
    wanted = InheritedKey.parse(tables, "events", section -> section.flag("events", false));
    copiesAll = all.flag("copy", true);
    copies = InheritedKey.parse(tables, "copy", section -> section.flag("copy", true));
    usualFormat = all.text("events_format").map(_ -> format(all));
    formats = InheritedKey.parse(tables, "events_format", EventsTopics::format);
    namesAll = all.keys().contains("events_topic");
    naming =
        new TopicNaming(
            pipeline,
            namesAll ? template(all) : TopicTemplate.PER_TABLE,
            InheritedKey.parse(tables, "events_topic", this::template));
    for (Section section :
        Stream.concat(Stream.of(all), tables.keys().stream().map(tables::section)).toList()) {
      if (!areWanted()) {
        requireNoOptions(section);
      }
      // Otherwise a table could be left with no topic at all, or be copied against the wish.
      if (!section.flag("copy", true) && !section.flag("events", wantedByAll)) {
        throw section.invalid(
            "copy", "can be false only with events = true, here or under [output]");
      }
    }
  }

  /** Whether any table may have one. */
  public boolean areWanted() {
    return wantedByAll || wanted.values().contains(true);
  }

  /** Whether the table is to have one, and is not to be copied. */
  boolean areAllThereIs(TableName table, List<TableName> parents) {
    return wanted.of(table, parents).orElse(wantedByAll)
        && !copies.of(table, parents).orElse(copiesAll);
  }

  /** Whether no table is to be copied, whatever its name. */
  boolean areAllThereIs() {
    return !copiesAll && !copies.values().contains(true) && !wanted.values().contains(false);
  }

  /** All that decides which tables have only events. Empty if none can. */
  Set<String> rulesOfCopying() {
    Set<String> rules = new TreeSet<>();
    if (!copiesAll || copies.values().contains(false)) {
      rules.add("copy " + copiesAll + " events " + wantedByAll);
      copies.forEach((section, copy) -> rules.add("copy " + copy + " " + section));
      wanted.forEach((section, events) -> rules.add("events " + events + " " + section));
    }
    return rules;
  }

  /**
   * The topic to ask the catalog for, which adds a suffix if it is taken.
   *
   * @param own the format of the table's own topic
   * @param ownNaming what names that topic
   */
  Optional<EventsTopic> of(
      Placement table, List<TableName> parents, Format own, TopicNaming ownNaming) {
    if (!wanted.of(table.table(), parents).orElse(wantedByAll)) {
      return Optional.empty();
    }
    Format format =
        formats
            .of(table.table(), parents)
            .or(() -> usualFormat)
            .orElse(own == Format.DEBEZIUM ? own : Format.JSON);
    boolean debezium = format == Format.DEBEZIUM;
    Placement place = place(table, parents);
    boolean ofRoot =
        debezium
            && place.shared()
            && (isNamed(table, parents) ? naming : ownNaming).isFamilyTopic(table.table(), parents);
    return Optional.of(
        new EventsTopic(
            place.topic(),
            place.shared(),
            format,
            debezium && output.debeziumSchemas(),
            debezium && output.tombstones(),
            debezium && output.decimalStrings(),
            debezium ? pipeline : null,
            areAllThereIs(table.table(), parents),
            ofRoot));
  }

  /** The record, asking for this topic for the first lane of one of its placements. */
  public static TableRecord reserving(TableRecord table, Placement writer, EventsTopic wanted) {
    return reserved(table, writer, wanted).isPresent()
        ? table
        : table.addingEventsTopics(List.of(wanted.placement(writer)));
  }

  /** The topic that the catalog has given that lane for the wanted one, if it has yet. */
  public static Optional<EventsTopic> reserved(
      TableRecord table, Placement writer, EventsTopic wanted) {
    Placement place = wanted.placement(writer);
    return table.eventsTopics().stream()
        .filter(known -> TopicTemplate.standsFor(known.topic(), wanted.topic()))
        .filter(known -> known.equals(place.withTopic(known.topic())))
        .findFirst()
        .map(known -> wanted.withTopic(known.topic()));
  }

  /** Whether a lane that reports this events topic has taken up the wanted one. */
  static boolean isInForce(Optional<EventsTopic> wanted, @Nullable EventsTopic reported) {
    return reported == null
        ? wanted.isEmpty()
        : wanted
            .filter(one -> TopicTemplate.standsFor(reported.topic(), one.topic()))
            // A table that has been copied goes on in its own topic, whatever the config says.
            .map(one -> reported.only() ? one : one.besideACopy())
            .filter(one -> one.withTopic(reported.topic()).equals(reported))
            .isPresent();
  }

  private boolean isNamed(Placement table, List<TableName> parents) {
    return namesAll || naming.templates().of(table.table(), parents).isPresent();
  }

  private Placement place(Placement table, List<TableName> parents) {
    if (!isNamed(table, parents)) {
      String topic = table.topic() + ".events";
      return table.withTopic(
          TopicTemplate.isUsable(pipeline, topic)
              ? topic
              : TopicTemplate.withSuffix(topic, table.topic(), 0));
    }
    Placement named = naming.place(table.table(), parents, table.shards());
    // An attach or a detach can take such a table to other shards, and a partition has one writer.
    boolean shared = named.shared() || table.tie() != null;
    return new Placement(table.table(), named.topic(), shared, table.shards());
  }

  private TopicTemplate template(Section section) {
    return TopicTemplate.parse(section, "events_topic", pipeline);
  }

  private static Format format(Section section) {
    return Format.valueOf(
        section.choice("events_format", "json", "debezium").toUpperCase(Locale.ROOT));
  }

  private static void requireNoOptions(Section section) {
    for (String key : List.of("events_topic", "events_format")) {
      if (section.keys().contains(key) && !section.keys().contains("events")) {
        throw section.invalid(key, "has no effect without events = true");
      }
    }
  }
}
