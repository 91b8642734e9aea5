package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Under {@code {root}}, a partitioned table is built beside another table, and takes its name. */
class SwappedPartitionsTest {
  private static final TableName PARTITION = name("orders_1");
  private static final TableName ORDERS = name("orders");
  private static final String CONFIG =
      "name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\noutput.topic = 'n.{root}'\n";

  private final FakeWorld world = new FakeWorld();
  private TableReconciler reconciler = reconciler(CONFIG);
  private long nowMillis;

  @BeforeEach
  void buildItBeside() {
    list(PARTITION, name("orders_new"));

    assertThat(lane().state()).isEqualTo(TableState.LIVE);
    assertThat(lane().placement().topic()).isEqualTo("n.public.orders_new");
  }

  @AfterEach
  void close() {
    reconciler.close();
  }

  @Test
  void itsPartitionsTakeOverTheTopicOrFail() {
    replaceAPlainTable();

    assertThat(lane())
        .satisfiesAnyOf(
            lane -> assertThat(lane.placement().topic()).isEqualTo("n.public.orders"),
            lane -> assertThat(lane.state()).isEqualTo(TableState.FAILED));
  }

  @Test
  void theyGoOnOnceTheConfigNamesTheirTopic() {
    replaceAPlainTable();
    assertThat(lane().error()).contains("set topic = \"n.public.orders_new\"");
    restart(CONFIG + "tables.'public.orders'.topic = 'n.public.orders_new'");

    assertThat(lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void soDoesOneFailThatWasFilledFirstAndAttachedLater() {
    TableName filled = world.create("filled", 1);
    replaceAPlainTable();
    list(filled, ORDERS);

    assertThat(lane(filled).state()).isEqualTo(TableState.FAILED);
  }

  @Test
  void soDoTheyIfTheOtherTableWasPartitionedToo() {
    list(name("former"), ORDERS);
    list(name("former"), name("orders_old"));
    list(PARTITION, ORDERS);
    list(name("later"), ORDERS);

    assertThat(lane().state()).isEqualTo(TableState.FAILED);
    assertThat(lane(name("former")).state()).isEqualTo(TableState.LIVE);
  }

  @Test
  @KnownIssue("a partition that is made along with the swap makes it pass for a plain rename")
  void alsoIfTheSwapBringsAnotherPartition() {
    list(name("former"), ORDERS);
    world.tables.remove(name("former"));
    world.tables.put(
        name("later"), new Listing(name("later"), 99, 1, 1, 0, false, List.of(ORDERS)));
    list(PARTITION, ORDERS);

    assertThat(lane().state()).isEqualTo(TableState.FAILED);
  }

  @Test
  void aPlainRenameStopsNothingThoughLaterPartitionsComeAndGo() {
    list(PARTITION, ORDERS);
    list(name("later"), ORDERS);
    list(name("latest"), ORDERS);
    world.tables.remove(name("later"));
    restart(CONFIG);

    assertThat(lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void norDoesAMoveToAnotherPartitionedTable() {
    list(name("stays"), name("orders_new"));
    list(name("former"), ORDERS);
    world.tables.remove(name("former"));
    list(PARTITION, ORDERS);

    assertThat(lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  @KnownIssue("a partition that was moved passes for swapped in once it is its root's only one")
  void norIfItLeftNoneBehindAndOutlivesItsNewSiblings() {
    list(name("former"), ORDERS);
    list(PARTITION, ORDERS);
    world.tables.remove(name("former"));
    restart(CONFIG);

    assertThat(lane().state()).isEqualTo(TableState.LIVE);
  }

  private void replaceAPlainTable() {
    world.create("orders", 1);
    settle();
    world.tables.remove(ORDERS);
    list(PARTITION, ORDERS);
  }

  private void list(TableName table, TableName root) {
    Listing known = world.tables.get(table);
    long relation = known == null ? 1000 + nowMillis : known.relation();
    world.tables.put(table, new Listing(table, relation, 1, 1, 0, false, List.of(root)));
    settle();
  }

  private void restart(String config) {
    reconciler.close();
    reconciler = reconciler(config);
    settle();
  }

  private void settle() {
    for (int step = 0; step < 10; step++) {
      nowMillis += 1000;
      reconciler.step(nowMillis);
      world.merge();
    }
  }

  private TableReconciler reconciler(String config) {
    return new TableReconciler(world, Config.parse(config), 1, world, world, world);
  }

  private LaneProgress lane() {
    return lane(PARTITION);
  }

  private LaneProgress lane(TableName table) {
    return requireNonNull(world.lanes.get(table)).getFirst();
  }

  private static TableName name(String table) {
    return new TableName("public", table);
  }
}
