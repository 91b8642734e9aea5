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

/** Under {@code {root}}, a partitioned table is built beside a plain one, and takes its name. */
class SwappedPartitionsTest {
  private static final TableName PARTITION = new TableName("public", "orders_1");
  private static final Config CONFIG =
      Config.parse(
          "name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\noutput.topic = 'n.{root}'");

  private final FakeWorld world = new FakeWorld();
  private final TableReconciler reconciler =
      new TableReconciler(world, CONFIG, 1, world, world, world);
  private final TableName orders = world.create("orders", 1);
  private long nowMillis;

  @BeforeEach
  void buildItBeside() {
    listThePartitionUnder(new TableName("public", "orders_new"));

    assertThat(lane().state()).isEqualTo(TableState.LIVE);
    assertThat(lane().placement().topic()).isEqualTo("n.public.orders_new");
  }

  @AfterEach
  void close() {
    reconciler.close();
  }

  @Test
  @KnownIssue("partitions whose root takes another table's name go on in the topic of the former")
  void itsPartitionsTakeOverTheTopicOrFail() {
    world.tables.remove(orders);
    listThePartitionUnder(orders);

    assertThat(lane())
        .satisfiesAnyOf(
            lane -> assertThat(lane.placement().topic()).isEqualTo("n.public.orders"),
            lane -> assertThat(lane.state()).isEqualTo(TableState.FAILED));
  }

  private void listThePartitionUnder(TableName root) {
    world.tables.put(PARTITION, new Listing(PARTITION, 99, 1, 1, 0, false, List.of(root)));
    for (int step = 0; step < 10; step++) {
      nowMillis += 1000;
      reconciler.step(nowMillis);
      world.merge();
    }
  }

  private LaneProgress lane() {
    return requireNonNull(world.lanes.get(PARTITION)).getFirst();
  }
}
