package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The catalog has given a table's topic a suffix, as another table has the one that is meant. */
class TakenTopicsTest {
  private static final TableName ROOT = new TableName("public", "orders");
  private static final String MEANT = "n.public.orders";
  private static final String GIVEN = MEANT + "-0123abcd";

  private final FakeWorld world = new FakeWorld();

  @Test
  void aPartitionIsRefusedIfItsTopicWasMadeForAPlainTable() {
    place(new Placement(ROOT, MEANT, false, List.of(0)));

    assertThat(firstMark(partition("orders_1"), "n.{root}"))
        .isInstanceOfSatisfying(
            Mark.Refuse.class, mark -> assertThat(mark.reason()).contains('"' + GIVEN + '"'));
  }

  @Test
  void aPlainTableIsRefusedIfItsTopicWasMadeForPartitions() {
    place(partition("orders_1").withTopic(MEANT));

    assertThat(firstMark(new Placement(ROOT, GIVEN, false, List.of(0)), "n.{root}"))
        .isInstanceOf(Mark.Refuse.class);
  }

  @Test
  void aRefusedPartitionStartsOnceTheConfigNamesTheOtherTopic() {
    place(new Placement(ROOT, MEANT, false, List.of(0)));

    assertThat(firstMark(partition("orders_1"), GIVEN)).isInstanceOf(Mark.Start.class);
  }

  @Test
  void aPartitionStartsInATakenTopicBesideOneThatAnEarlierReleaseStartedThere() {
    place(new Placement(ROOT, MEANT, false, List.of(0)));
    Placement started = partition("orders_1");
    place(started);
    world.update(
        List.of(started.table()),
        (_, record) -> requireNonNull(record).admitting(Samples.capture(started, Format.JSON)));

    assertThat(firstMark(partition("orders_2"), "n.{root}")).isInstanceOf(Mark.Start.class);
  }

  @Test
  void aNameThatKafkaWouldOnlyConfuseStopsNothing() {
    place(new Placement(new TableName("x", "y"), "n.public_orders", false, List.of(0)));

    assertThat(firstMark(partition("orders_1"), "n.{root}")).isInstanceOf(Mark.Start.class);
  }

  @Test
  void aTableStartsInItsOwnTopicAfterTopicsHaveBecomeShared() {
    place(new Placement(new TableName("public", "later"), "n.tables", true, List.of(0)));

    assertThat(firstMark(new Placement(ROOT, MEANT, false, List.of(0)), "{name}.tables"))
        .isInstanceOf(Mark.Start.class);
  }

  private static Placement partition(String table) {
    return new Placement(new TableName("public", table), GIVEN, true, List.of(0), List.of(ROOT));
  }

  private void place(Placement table) {
    world.add(List.of(new Route(0, table)));
  }

  private Mark firstMark(Placement table, String topic) {
    place(table);
    world.tables.put(
        table.table(),
        new Listing(table.table(), 99, 1, 1, 0, false, table.parents(), Attachment.NONE));
    Config config =
        Config.parse(
            "name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\noutput.topic = '%s'"
                .formatted(topic));
    List<Mark.ForTable> marks = new ArrayList<>();
    try (TableReconciler reconciler = new TableReconciler(world, config, 1, world, world, world)) {
      for (int second = 1; second < 5; second++) {
        reconciler.step(second * 1000L);
        marks.addAll(world.merge());
      }
    }
    return marks.stream().filter(mark -> mark.placement().equals(table)).findFirst().orElseThrow();
  }
}
