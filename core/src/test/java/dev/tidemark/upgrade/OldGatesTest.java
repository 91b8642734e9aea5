package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.Gate.State;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.source.gate.TableColumns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OldGatesTest {
  private static final TableName CARDS = new TableName("public", "cards");
  private static final Shape EMITTED =
      new Shape(
          CARDS,
          7,
          1,
          List.of(Samples.column("id", "text"), Samples.column("note", "text")),
          List.of(),
          List.of(),
          List.of("old", "pan"));

  @Test
  void aRecordKeepsItsNumbersAndItsOrder() {
    String record =
        """
        {"name": {"schema": "public", "table": "cards"}, "order": ["id", "old", "note", "pan"],
         "columns": [{"number": 2, "name": "pan", "listedAs": "pan", "untilPos": 90},
                     {"number": 2, "name": "old", "listedAs": "pan", "untilPos": 0},
                     {"number": 4, "name": "pan", "listedAs": "pan", "untilPos": 0}]}
        """;

    Gate gate = OldGates.recorded(JsonMapper.shared().readTree(record), EMITTED);

    assertThat(gate.logged()).containsExactly("id", "old", "note", "pan");
    assertThat(gate.cell(2).orElseThrow().state()).isEqualTo(State.UNLISTED);
    assertThat(gate.cell(4).orElseThrow().state()).isEqualTo(State.DENIED);
  }

  @Test
  void aSavedCatalogKeepsARenamedColumnOut() throws IOException {
    Map<Long, Slice> records = new TreeMap<>();
    records.put(
        0L, Slice.of(Files.readAllBytes(Path.of("src/test/resources/formats/catalog-4.bin"))));

    JsonNode withheld = OldCatalog.fold(records).get("withholdings");

    assertThat(withheld.valueStream()).map(one -> one.get("relation").asLong()).containsExactly(7L);
    Gate gate = OldGates.recorded(withheld.get(0), null);
    assertThat(gate.name()).isEqualTo(CARDS);
    Gate.Cell renamed = gate.cell(3).orElseThrow();
    assertThat(renamed.name()).isEqualTo("pan_old");
    assertThat(renamed.captured()).isFalse();
  }

  @Test
  void withNoRecordUnchangedNamesAreEnoughWhateverBecameOfGrantsAndParents() {
    Gate gate = listed("id", "pan", "note");

    assertThat(gate.denied()).containsExactly("pan");
    assertThat(gate.cells()).noneMatch(Gate.Cell::waits);
  }

  @Test
  void otherNamesHoldTheTableBack() {
    assertThat(listed("id", "old", "note", "pan").cells()).anyMatch(Gate.Cell::waits);
    assertThat(listed("note", "id", "pan").cells()).anyMatch(Gate.Cell::waits);
  }

  private static Gate listed(String... names) {
    List<TableColumns.Member> columns =
        IntStream.range(0, names.length)
            .mapToObj(place -> new TableColumns.Member(place + 1, names[place]))
            .toList();
    return OldGates.listed(EMITTED, new TableColumns(7, CARDS, columns), Set.of("pan"));
  }
}
