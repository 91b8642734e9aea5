package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.source.gate.TableColumns.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The gates of a pipeline of 0.4.0, whose config excludes {@code pan} of {@code cards}. */
class GatesFromExclusionsTest {
  private static final Config CONFIG =
      Config.parse(
          """
          name = 'p'
          kafka.bootstrap = 'k:1'
          source.url = 'store://s:1'
          tables.'public.cards'.exclude_columns = ['pan']
          """);
  private static final TableName CARDS = new TableName("public", "cards");
  private static final TableName ASIDE = new TableName("public", "aside");

  private final OldShard shard = new OldShard(0, Trees.object(), Trees.object());
  private boolean hasLog = true;

  @Test
  void aRenamedTableKeepsTheListOfItsFormerName() {
    addLane(ASIDE);

    assertThat(gates(List.of(CARDS, ASIDE)))
        .singleElement()
        .matches(gate -> gate.denied().equals(List.of("pan")) && !gate.shut());
  }

  @Test
  void aSourceThatHasLostItsLogIsRefusedAsItCouldHideARename() {
    addLane(CARDS);
    hasLog = false;

    assertThatThrownBy(() -> gates(List.of(CARDS)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("lost its log", "public.cards");
  }

  private void addLane(TableName name) {
    Shape shape =
        new Shape(name, 7, 1, List.of(Samples.column("id", "text")), List.of(), List.of());
    shard
        .merger()
        .putArray("lanes")
        .addObject()
        .put("state", "LIVE")
        .putObject("capture")
        .set("shape", Trees.of(shape));
  }

  @Test
  void aTableThatHasARouteAndNoLaneYetIsShut() {
    assertThat(gates(List.of(CARDS)))
        .singleElement()
        .matches(gate -> gate.denied().equals(List.of("pan")) && gate.shut());
  }

  @Test
  void aPurgeIsOwedForAColumnThatALaterReleaseWithheldUntilItsDrop() {
    String stored =
        """
        {"binding": {}, "withholdings": [
          {"relation": 7, "name": {"schema": "public", "table": "aside"}, "order": ["id"],
           "columns": [{"number": 2, "name": "pan", "listedAs": "pan", "untilPos": 90,
                        "dropped": true}]}]}
        """;
    ObjectNode catalog = (ObjectNode) JsonMapper.shared().readTree(stored);
    shard.merger().putObject("transaction").put("pos", 100);

    new GatesFromExclusions((_, _) -> new PresentSource.Answer(List.of(), true))
        .apply(new OldData(CONFIG, catalog, List.of(shard), List.of(), (_, _, _) -> {}));

    assertThat(catalog.at("/gates/0/purgeBelow").asLong()).isEqualTo(100);
  }

  @Test
  void idsThatWereFoundByNameAwaitTheUnreadLog() {
    addLane(CARDS);

    assertThat(histories(List.of(CARDS))).singleElement().matches(GateHistory::unproved);
  }

  private List<Gate> gates(List<TableName> names) {
    return histories(names).stream().map(GateHistory::latest).toList();
  }

  /** For one relation that has had these names. */
  private List<GateHistory> histories(List<TableName> names) {
    ObjectNode catalog = Trees.object();
    catalog.putObject("binding");
    for (TableName name : names) {
      catalog
          .withArrayProperty("routes")
          .addObject()
          .put("relation", 7)
          .putObject("placement")
          .set("table", Trees.of(name));
    }
    TableColumns now =
        new TableColumns(7, names.getLast(), List.of(new Member(1, "id"), new Member(2, "pan")));

    new GatesFromExclusions((_, _) -> new PresentSource.Answer(List.of(now), hasLog))
        .apply(new OldData(CONFIG, catalog, List.of(shard), List.of(), (_, _, _) -> {}));

    return catalog
        .path("gates")
        .valueStream()
        .map(one -> Trees.as(one, GateHistory.class))
        .toList();
  }
}
