package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.cluster.coordinator.tables.NewTablePlacer;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.History;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Arrival;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a new epoch, consumers may have had records under a name of which Kafka knows nothing. */
class ForgottenNameTest {
  private static final long BASE = 5000;
  private static final Shape TABLE =
      Samples.capture(Samples.placement("n", "t", 0), Format.JSON).shape();

  @ParameterizedTest
  @CsvSource({"json, true", "json, false", "debezium, true", "debezium, false"})
  void aForgottenNameCountsFromTheEpochsBase(
      String format, boolean announced, @TempDir Path spills) {
    Mark.Created created = place(format);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    if (announced) {
      shard.mark(created);
    }
    shard.mark(Fixtures.withSeqBase(shard.startOf(created.capture()), BASE));
    shard.cover();
    shard.commit(
        new Entry.Row(1, TABLE.relation(), TABLE.layout(), null, Samples.image("1", "a", "t")));

    assertThat(shard.lane().seq()).isGreaterThanOrEqualTo(BASE);
  }

  private static Mark.Created place(String format) {
    Config config =
        Config.parse(
            """
            name = 'n'
            kafka.bootstrap = 'k:1'
            source.url = 'store://s:1'
            tables.'public.t'.format = '%s'
            """
                .formatted(format));
    World world = new World(0);
    world.stormy = false;
    Broker broker = new Broker(world, new Oracle(world, new Database(world), true), 1);
    broker.binding =
        new Catalog.Binding(
            "simulated", "first", 9, 5, 1, "", 1, 0, new History(BASE, true, null, null));
    Host host = new Host("node");
    Arrival table = new Arrival(TABLE, List.of(), Arrival.Past.NONE, null);
    List<Mark> marks = new ArrayList<>();
    world.spawn(
        host,
        () -> {
          var placer = new NewTablePlacer(config, new SimulatedPipeline(broker, host), 1);
          marks.addAll(placer.admit(List.of(table), 1, () -> {}).values());
        });
    world.runUntil(() -> !marks.isEmpty(), 10_000);
    world.end();
    return (Mark.Created) marks.getFirst();
  }
}
