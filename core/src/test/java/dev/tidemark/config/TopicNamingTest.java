package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicNamingTest {
  private static final TableName SCANS = new TableName("public", "scans");
  private static final TableName DAY = new TableName("days", "scans_0105");
  private static final List<TableName> ABOVE = List.of(new TableName("days", "january"), SCANS);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                                                  | p.days.scans_0105  | false
          output.topics = 'shared'                                            | p.tables           | true
          output.topic = 'cdc.{table}'                                        | cdc.scans_0105     | false
          output.topic = 'cdc.{schema}'                                       | cdc.days           | true
          output.topic = '{name}.{root}'                                      | p.public.scans     | true
          tables.'days.scans_*'.topic = 'a'                                   | a                  | true
          tables.'days.scans_0105'.topic = 'a'                                | a                  | false
          tables.'days.scans_0105'.topic = 'a'; tables.'x.y'.topic = 'a'      | a                  | true
          tables.'days.scans_0105'.topic = 'a'; output.topic = 'a'            | a                  | true
          tables.'public.scans'.topic = 'a'; tables.'days.scans_0105'.partitions = 1 | a           | true
          tables.'public.scans'.topic = 'a'; tables.'days.january'.topic = 'b' | b                 | true
          tables.'public.scans'.topic = 'a'; tables.'*.*'.topic = 'b'         | a                  | true
          tables.'public.scans'.topic = 'a'; tables.'*.scans_01*'.topic = 'b' | b                  | true
          """)
  void aPartitionTakesTheClosestTopic(String keys, String topic, boolean shared) {
    assertThat(naming(keys).place(DAY, ABOVE, List.of(3)))
        .usingRecursiveComparison()
        .ignoringFields("tie")
        .isEqualTo(new Placement(DAY, topic, shared, List.of(3), ABOVE));
  }

  @Test
  void aTableThatIsItsOwnRootSharesNothing() {
    assertThat(place("output.topic = 'cdc.{root}'", new TableName("a b", "{name}")))
        .extracting(Placement::topic, Placement::shared)
        .containsExactly("cdc.a-20b.-7Bname-7D", false);
  }

  @ParameterizedTest
  @CsvSource({"progress", "schemas", "early", "tables", "_journal"})
  void aTableNeverGetsOneOfThePipelinesOwnTopics(String table) {
    TopicNaming naming = naming("output.topic = '{name}.{table}'");
    Placement placed = naming.place(new TableName("public", table), List.of(), List.of(0));

    assertThat(placed.topic()).matches("p\\." + table + "-[0-9a-f]{8}");
    assertThat(naming.conflict(placed, placed.parents())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          output.topic = ''                                 | is required
          output.topic = 'a/{table}'                        | placeholders
          output.topic = '{tabel}'                          | placeholders
          output.topic = '..'                               | placeholders
          output.topic = '{name}.progress'                  | for itself
          tables.'a.b'.topic = 'p._{table}'                 | for itself
          tables.'a.b'.topic = '__consumer_offsets'         | for itself
          output.topic = 'a'; output.topics = 'shared'      | remove one
          tables.'a.b'.on_drop = 'kep'                      | ignore
          """)
  void badKeysAreNamed(String keys, String reason) {
    assertThatThrownBy(() -> naming(keys))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                 | output.topics = 'shared'                 | false
          ""                                 | output.topic = 'p.{schema}.{table}'      | false
          ""                                 | output.topic = 'cdc.{table}'             | true
          output.topic = 'cdc.{table}'       | ""                                       | true
          output.topic = 'cdc.{table}'       | tables.'public.scans'.topic = 'cdc.scans' | false
          output.topic = 'all'               | tables.'public.scans'.topic = 'all'      | false
          tables.'public.scans'.topic = 'a'  | output.topic = 'a'                       | true
          """)
  void aChangeOfTopicIsAConflict(String before, String after, boolean conflicts) {
    assertThat(naming(after).conflict(place(before, SCANS), List.of()).isPresent())
        .isEqualTo(conflicts);
  }

  private static Placement place(String keys, TableName table) {
    return naming(keys).place(table, List.of(), List.of(0));
  }

  private static TopicNaming naming(String keys) {
    String required = "name = 'p'\nsource.url = 'store://s:1'\nkafka.bootstrap = 'k:1'\n";
    return Config.parse(required + keys.replace(';', '\n')).topics();
  }
}
