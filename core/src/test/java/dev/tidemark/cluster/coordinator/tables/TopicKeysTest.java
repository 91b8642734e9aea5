package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A debezium table loses its primary key, or comes without one to a topic that has had keys. */
class TopicKeysTest {
  private static final TableName TABLE = new TableName("public", "t");
  private static final String BY_ROOT = "output.topic = 'n.{root}'";

  private final FakeWorld world = new FakeWorld();
  private TableReconciler reconciler = coordinator("");
  private long nowMillis;

  @Test
  void aTableFailsUntilItHasAKeyAgainHoweverLongThatTakes() {
    define(plain(7), true);
    assertStarts();
    define(plain(7), false);
    assertThat(looks(200))
        .singleElement()
        .isInstanceOfSatisfying(
            Mark.Refuse.class,
            refusal -> {
              assertThat(refusal.retry()).isTrue();
              assertThat(refusal.reason()).contains("give it a primary key", "set another topic");
            });
    define(plain(7), true);
    assertStarts();
  }

  @Test
  void aFailedTableGoesOnWithoutAKeyInAnotherTopic() {
    define(plain(7), true);
    assertStarts();
    define(plain(7), false);
    assertFails();
    reconciler = coordinator("tables.'public.t'.topic = 'keyless'");
    looks(5);
    TableRecord moved = world.tables().get(TABLE);
    assertThat(moved.placement().topic()).isEqualTo("keyless");
    assertThat(moved.leaving()).isEqualTo(TableRecord.Leaving.ABANDON);
    world.write(List.of(moved.arrived().withVersion(moved.version() + 1)));
    world.lanes.clear();
    assertStarts();
  }

  @Test
  void aTableWhoseDropIsIgnoredNeedsAKey() {
    reconciler = coordinator("tables.'public.t'.on_drop = 'ignore'");
    define(plain(7), false);
    assertThat(looks(5))
        .singleElement()
        .isInstanceOfSatisfying(
            Mark.Refuse.class,
            mark -> assertThat(mark.reason()).contains("on_drop", "primary key"));
    define(plain(7), true);
    assertStarts();
  }

  @Test
  void aJsonTableNeedsNoKey() {
    reconciler = coordinator("tables.'public.t'.format = 'json'");
    define(plain(7), true);
    assertStarts();
    define(plain(7), false);
    assertStarts();
  }

  @Test
  void aKeylessTableMayShareATopicWithKeyedOnes() {
    reconciler = coordinator("output.topics = 'shared'");
    define(plain(7), true);
    assertStarts();
    define(new Listing(new TableName("public", "log"), 8, 1, 1, 0), false);
    assertStarts();
  }

  @Test
  void aKeylessNamesakeFails() {
    define(plain(7), true);
    assertStarts();
    define(plain(8), false);
    assertFails();
  }

  @Test
  void aKeylessNamesakeFailsThoughTheCatalogHasArchivedTheName() {
    define(plain(7), true);
    assertStarts();
    world.lanes.clear();
    Tombstone dead = Tombstone.of(world.tables().get(TABLE).placement(), List.of());
    world.restore(TableRecord.ofBuried(List.of(dead)));
    define(plain(8), false);
    assertFails();
  }

  @Test
  void aTableFailsThoughAnEarlierReleaseHasNotRecordedItsKey() {
    define(plain(7), true);
    assertStarts();
    world.restore(world.tables().get(TABLE).withSinkKey(null));
    define(plain(7), false);
    assertFails();
  }

  @Test
  void theLeavesOfARootThatLosesItsKeyFailWhereTheyAreAndGoOnThere() {
    reconciler = coordinator(BY_ROOT);
    define(leaf("one", 7, true), true);
    assertStarts();
    define(leaf("one", 7, false), false);
    assertFails();
    define(leaf("one", 7, true), true);
    assertStarts();
    assertThat(world.tables().values()).allMatch(leaf -> leaf.placement().version() == 0);
  }

  @Test
  void aLeafThatGetsTheNextKeyBeforeItsRootWaitsForTheRoot() {
    reconciler = coordinator(BY_ROOT);
    define(leaf("one", 7, true), true);
    assertStarts();
    define(leaf("one", 7, false), true);
    assertFails();
  }

  @Test
  void aNewLeafFailsThoughEveryLeafThatHadTheKeyHasLeftTheTopic() {
    reconciler = coordinator(BY_ROOT);
    Listing one = leaf("one", 7, true);
    define(one, true);
    assertStarts();
    TableRecord left = world.tables().get(one.name());
    left = left.movedTo(left.placement().withTopic("other"), TableRecord.Leaving.DELETE, 1);
    world.write(List.of(left.arrived().withVersion(left.version() + 1)));
    world.tables.clear();
    world.lanes.clear();
    looks(5);
    define(leaf("two", 8, false), false);
    assertFails();
  }

  @Test
  void aKeylessLeafFailsBesideOnesWithKeysOfTheirOwn() {
    reconciler = coordinator(BY_ROOT);
    define(leaf("one", 7, false), true);
    assertStarts();
    define(leaf("two", 8, false), false);
    assertFails();
  }

  @Test
  void whereAKeylessLeafRunsOnlyALeafThatLosesItsOwnKeyFails() {
    reconciler = coordinator(BY_ROOT);
    define(leaf("one", 7, false), false);
    assertStarts();
    define(leaf("two", 8, false), true);
    assertStarts();
    define(leaf("three", 9, false), false);
    assertStarts();
    define(leaf("two", 8, false), false);
    assertFails();
  }

  @Test
  void leavesFailIfTheirRootLosesItsKeyWhileTheCatalogIsLost() {
    reconciler = coordinator(BY_ROOT);
    define(leaf("one", 7, true), true);
    assertStarts();
    loseTheCatalog();
    define(leaf("one", 7, false), true);
    assertFails();
    define(leaf("one", 7, true), true);
    assertStarts();
  }

  @Test
  void leavesThatHadKeysOfTheirOwnGoOnAfterTheCatalogIsLost() {
    reconciler = coordinator(BY_ROOT);
    define(leaf("one", 7, false), true);
    assertStarts();
    loseTheCatalog();
    define(leaf("one", 7, false), true);
    assertStarts();
  }

  @Test
  void leavesFailAfterTheCatalogIsLostIfNoRecordTellsWhoseKeysTheyHad() {
    reconciler = coordinator(BY_ROOT);
    define(leaf("one", 7, false), true);
    assertStarts();
    world.schemas.replaceAll(
        value -> Slice.utf8(value.text().replace("\"qualified_key\":true,", "")));
    loseTheCatalog();
    define(leaf("one", 7, false), true);
    assertFails();
  }

  /** Leaves what a new epoch does: the table's placement, and the schemas topic. */
  private void loseTheCatalog() {
    TableRecord leaf = world.tables().values().iterator().next();
    world.restore(TableRecord.of(leaf.placement(), false));
    world.lanes.clear();
    world.seqBase = 1_000_000;
    reconciler = coordinator(BY_ROOT);
  }

  private void assertStarts() {
    assertThat(looks(5)).singleElement().isInstanceOf(Mark.Start.class);
  }

  private void assertFails() {
    assertThat(looks(5))
        .singleElement()
        .isInstanceOfSatisfying(
            Mark.Refuse.class, mark -> assertThat(mark.reason()).contains("have had Kafka keys"));
  }

  private static Listing plain(long relation) {
    return new Listing(TABLE, relation, 1, 1, 0);
  }

  private static Listing leaf(String name, long relation, boolean rootHasKey) {
    Attachment attached = new Attachment(100, name, false, rootHasKey);
    return new Listing(
        new TableName("public", name), relation, 1, 1, 0, false, List.of(TABLE), attached);
  }

  /** Makes or alters the table. Its lanes freeze with five rows each. */
  private void define(Listing table, boolean hasKey) {
    Shape shape =
        new Shape(
            table.name(),
            table.relation(),
            hasKey ? 1 : 2,
            List.of(Samples.column("id", "integer").withId(1)),
            hasKey ? List.of(0) : List.of(),
            List.of());
    world.tables.put(table.name(), table);
    world.shapes.put(table.name(), shape.withAttachment(table.attachment()));
    world.lanes.computeIfPresent(
        table.name(),
        (_, lanes) ->
            lanes.stream().map(lane -> FakeWorld.with(lane, TableState.PENDING, 5, 0)).toList());
  }

  private List<Mark.ForTable> looks(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> {
          reconciler.step(nowMillis += 5000);
          world.heartbeat();
          return world.merge();
        })
        .flatMap(List::stream)
        .filter(mark -> !(mark instanceof Mark.Revive))
        .toList();
  }

  private TableReconciler coordinator(String more) {
    String config =
        """
        name = 'n'
        kafka.bootstrap = 'k:1'
        source.url = 'store://s:1'
        output.format = 'debezium'
        """;
    return new TableReconciler(world, Config.parse(config + more), 1, world, world, world);
  }
}
