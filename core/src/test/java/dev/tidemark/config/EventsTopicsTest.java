package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.follow.catalog.TableRecords;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventsTopicsTest {
  private final TableRecords catalog = new TableRecords();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          output = {events = true}                                                | p.public.t.events | false | JSON
          output = {events = true, format = "arrow"}                              | p.public.t.events | false | JSON
          output = {events = true, format = "debezium"}                           | p.public.t.events | false | DEBEZIUM
          output = {events = true, topics = "shared", events_format = "debezium"} | p.tables.events   | true  | DEBEZIUM
          output = {events = true, events_topic = "history.{table}"}              | history.t         | false | JSON
          output = {events = true, events_topic = "history"}                      | history           | true  | JSON
          tables."public.t" = {events = true, events_topic = "fraud"}             | fraud             | false | JSON
          """)
  void theConfigNamesTheTopic(String line, String topic, boolean shared, Format format) {
    assertThat(reserve(parse(line), "t").orElseThrow())
        .extracting(EventsTopic::topic, EventsTopic::shared, EventsTopic::format)
        .containsExactly(topic, shared, format);
  }

  @Test
  void aTableCanDoWithoutAndAPartitionFollowsItsParent() {
    Config config =
        parse(
            """
            tables."public.s*" = {events = true}
            tables."public.small" = {events = false}
            """);

    assertThat(reserve(config, "small")).isEmpty();
    assertThat(reserve(config, "day_1")).isEmpty();
    assertThat(reserve(config, "day_2", new TableName("public", "scans"))).isPresent();
  }

  @Test
  void aTablesTopicAndAnEventsTopicNeverShareANameAlsoAfterASnapshot() {
    Config config = parse("output.events = true");
    var _ = reserve(config, "a_events");
    assertThat(reserve(config, "a").orElseThrow().topic()).matches("p.public.a.events-[0-9a-f]{8}");

    assertThat(reserve(config, "b").orElseThrow().topic()).isEqualTo("p.public.b.events");
    catalog.restore(catalog.all().values(), Set.of());
    var _ = reserve(config, "b_events");
    assertThat(catalog.of(new TableName("public", "b_events")).placement().topic())
        .matches("p.public.b_events-[0-9a-f]{8}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          output = {events_topic = "x"}                       | has no effect without events = true
          output = {events = true, events_format = "arrow"}   | events_format
          output = {events = true, events_topic = "a b"}      | events_topic
          output = {events = true, events_topic = "p.early"}  | keeps for itself
          tables."public.t" = {copy = false}                  | only with events = true
          """)
  void aMistakeIsNamed(String line, String words) {
    assertThatThrownBy(() -> parse(line))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(words);
  }

  private Optional<EventsTopic> reserve(Config config, String table, TableName... parents) {
    TableName name = new TableName("public", table);
    List<TableName> above = List.of(parents);
    catalog.write(
        TableRecord.of(config.topics().place(name, above, List.of(1, 2)), false).withVersion(1));
    catalog.write(config.reservingEvents(catalog.of(name), above).withVersion(2));
    return config.reservedEvents(catalog.of(name), above);
  }

  private static Config parse(String lines) {
    return Config.parse(
        "name = \"p\"\nsource.url = \"store://127.0.0.1:1\"\nkafka.bootstrap = \"127.0.0.1:2\"\n"
            + lines);
  }
}
