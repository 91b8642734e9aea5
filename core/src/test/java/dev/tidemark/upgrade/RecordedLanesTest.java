package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.config.Config;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class RecordedLanesTest {
  private static final Config CONFIG =
      Config.parse(
          """
          name = 'p'
          kafka.bootstrap = 'k:1'
          source.url = 'store://s:1'
          output.format = 'debezium'
          output.topic = 'p.{root}'
          """);

  @ParameterizedTest
  @CsvSource({
    "text, false, 0",
    "numeric, false, 0",
    "'numeric(9,2)', false, 0",
    "numeric, true, 1"
  })
  void theNextStartMovesNoRow(String type, boolean decimalStrings, int risks) {
    Capture earlier = leaf("t", List.of(0, 1, 2), type, decimalStrings);
    OldData old = upgrade(earlier);

    Placement placed = records(old).getFirst().placement();
    Capture next =
        new Capture(
            earlier.shape(),
            placed,
            earlier.settings(),
            List.of(),
            RowHashes.choose(earlier.shape(), placed, List.of()));
    assertThat(placed.family()).isTrue();
    assertThat(next.hasLanesOf(earlier)).isTrue();
    for (int id = 0; id < 100; id++) {
      var row = Samples.image(id + ".10", "7.0");
      assertThat(next.hasher().lane(row, 3)).isEqualTo(earlier.hasher().lane(row, 3));
    }
    // This config has no decimal_strings, so equal numbers would then share a Kafka key.
    assertThat(old.risks()).hasSize(risks);
  }

  @Test
  void leavesOnDifferentShardsNeedConsent() {
    Capture one = leaf("one", List.of(0), "text", false);
    assertThat(upgrade(one, leaf("other", List.of(0), "text", false)).risks()).isEmpty();
    assertThat(upgrade(one, leaf("other", List.of(1), "text", false)).risks())
        .singleElement()
        .asString()
        .contains("p.public.root", "another topic");
  }

  @Test
  void aKeyedLeafNeedsNoConsentAndItsKeysAreOnRecord() {
    OldData old = upgrade(leaf("one", List.of(0), "text", false));

    assertThat(old.risks()).isEmpty();
    assertThat(old.catalog().at("/tables/0/admission/bareKeys").asBoolean()).isTrue();
  }

  private static OldData upgrade(Capture... captures) {
    ObjectNode catalog = Trees.object();
    catalog.putArray("tombstones");
    OldShard shard = new OldShard(0, Trees.object(), Trees.object());
    for (Capture capture : captures) {
      catalog
          .withArrayProperty("routes")
          .addObject()
          .put("relation", capture.shape().relation())
          .set("placement", Trees.of(capture.placement()));
      ObjectNode lane = shard.merger().withArrayProperty("lanes").addObject();
      lane.set("placement", Trees.of(capture.placement()));
      lane.set("capture", Trees.of(capture));
    }
    OldData old = new OldData(CONFIG, catalog, List.of(shard), List.of(), (_, _, _) -> {});
    new OneRecordEach().apply(old);
    new RecordedLanes().apply(old);
    return old;
  }

  private static List<TableRecord> records(OldData old) {
    return old.catalog()
        .path("tables")
        .valueStream()
        .map(one -> Trees.as(one, TableRecord.class))
        .toList();
  }

  private static Capture leaf(String name, List<Integer> shards, String type, boolean strings) {
    Placement placement =
        new Placement(
            new TableName("public", name),
            "p.public.root",
            true,
            shards,
            List.of(new TableName("public", "root")));
    List<Column> columns =
        Stream.of("id", "day").map(one -> Samples.column(one, type).withId(one.length())).toList();
    Settings settings =
        Fixtures.settings(Format.DEBEZIUM, false, false, false, strings).withKeys("p", false);
    return Samples.capture(placement, settings, columns, List.of(0, 1));
  }
}
