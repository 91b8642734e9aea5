package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.TopicReader.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** The leaf "heir" has the range that "former" had. */
class OverwrittenKeysTest implements OutputKeys {
  private static final String CONFIG =
      "name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n";
  private static final Placement HEIR =
      new Placement(new TableName("public", "heir"), "p.root", true, List.of(0))
          .inFamily(List.of(0), null);

  private final List<Stored> topic = new ArrayList<>();
  private Config config = Config.parse(CONFIG);
  private boolean expired;

  @ParameterizedTest
  @ValueSource(strings = {"{}", "null"})
  void aLeafIsMarkedIfAnotherHasTheLastRecordOfItsKey(String after) {
    write("heir", "{}");
    write("former", after);

    assertThat(upgrade().lanes().getFirst().path("overwritten").asBoolean(false)).isTrue();
  }

  @Test
  void aLeafThatHasTakenAKeyOverIsNotMarked() {
    write("former", "{}");
    write("heir", "{}");

    assertThat(upgrade().lanes().getFirst().has("overwritten")).isFalse();
  }

  @Test
  void keptRowsThatNoCopyCanMendNeedConsent() {
    write("heir", "{}");
    write("former", "{}");
    assertThat(upgrade().risks()).isEmpty();

    write("heir", "null");
    assertThat(upgrade().risks()).singleElement().asString().contains("public.former");
  }

  @Test
  void keptRowsThatWereOverwrittenHoldTheUpgradeUpThoughNoLeafHasALane() {
    write("heir", "{}");
    write("former", "null");
    ObjectNode catalog = Trees.object();
    catalog
        .putArray("tables")
        .addObject()
        .putObject("tombstone")
        .put("leavesRows", true)
        .set("placement", Trees.of(HEIR));
    OldData old = new OldData(config, catalog, List.of(), List.of(), this);

    new OverwrittenKeys().apply(old);

    assertThat(old.risks()).singleElement().asString().contains("replaced rows of public.heir");
  }

  @Test
  void overwrittenRowsNeedConsentIfTheNewConfigIgnoresTheirTablesDrop() {
    config =
        Config.parse(CONFIG + "tables.'public.heir' = { format = 'debezium', on_drop = 'ignore' }");
    write("heir", "{}");
    write("former", "{}");

    assertThat(upgrade().risks())
        .singleElement()
        .asString()
        .contains("public.heir", "tidemark tail");
  }

  @Test
  void whereTheRecordsHaveExpiredTheOperatorIsAsked() {
    expired = true;

    assertThat(upgrade().risks())
        .singleElement()
        .asString()
        .contains("p.root", "--fresh --emptied");
  }

  @Test
  void theOperatorIsAskedWhereTheReplayWillAddRecords() {
    OldData old = upgrade();
    OverwrittenKeys.noteTail(old, old.shards().getFirst());

    assertThat(old.risks()).singleElement().asString().contains("last writes to p.root");
  }

  @Override
  public void read(String name, int partition, Consumer<Stored> records) {
    topic.forEach(records);
  }

  @Override
  public boolean hasExpired(String name, int partition) {
    return expired;
  }

  private void write(String table, String after) {
    Slice value = Slice.utf8("{\"before\":null,\"after\":" + after + "}");
    topic.add(
        new Stored(
            topic.size(), Slice.utf8("public." + table), 1, 1, value, Slice.utf8("{\"id\":1}")));
  }

  private OldData upgrade() {
    OldShard shard = new OldShard(0, Trees.object(), Trees.object());
    ObjectNode lane = shard.merger().withArrayProperty("lanes").addObject();
    lane.set("placement", Trees.of(HEIR));
    lane.withArray("/output/capture/shape/key").add(0);
    OldData old = new OldData(config, Trees.object(), List.of(shard), List.of(), this);
    new OverwrittenKeys().apply(old);
    return old;
  }
}
