package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Script.Table;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The schemas topic grows for ever, and a consumer's memory must not. */
class HeldSchemasTest {
  private final Script script = new Script();

  @Test
  void equalColumnsAreHeldOnce() {
    Table table = script.table("s.t");
    table.insert(1);
    script.report();
    table.describe("n", "json");
    table.insert(2);
    script.report();
    script.table("s.sibling").insert(3);
    script.report();
    script.open(wanted());
    script.drain();

    List<Schema> schemas = script.changes.stream().map(Change::schema).toList();
    assertThat(schemas.get(1)).isSameAs(schemas.get(0));
    assertThat(schemas.get(2).columns()).isSameAs(schemas.get(0).columns());
  }

  @Test
  void theSchemasOfATableThatIsNotWantedAreNotRead() {
    script.table("s.t").insert(1);
    script.topics.append(
        new TopicPartition("p.schemas", 0),
        "{\"version\":1,\"table\":\"s.other\"}",
        FakeTopics.OWN);
    script.report();
    script.open(wanted().tables(List.of("s.t")));
    script.drain();

    assertThat(script.values()).containsExactly(1L);
  }
}
