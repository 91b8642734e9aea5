package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the coordinator does about a debezium table that has the keys of an earlier release. */
class FormerKeysTest {
  private static final Settings FORMER =
      Fixtures.settings(Format.DEBEZIUM, false, false, false, false);
  private static final String TEXT =
      """
      name = 'p'
      kafka.bootstrap = 'k:1'
      source.url = 'store://s:1'
      output.format = 'debezium'
      """;
  private static final Config CONFIG = Config.parse(TEXT);

  @Test
  void aTableWithTheKeysOfAnEarlierReleaseIsStartedWithDistinctKeys() {
    assertThat(markFor(FORMER))
        .isInstanceOfSatisfying(
            Mark.Start.class,
            start -> assertThat(start.capture().settings()).isEqualTo(FORMER.withKeys("p", false)));
  }

  @Test
  void anyOtherGoesOnUnderTheNameThatItHas() {
    assertThat(markFor(FORMER.withKeys("named-after-its-topic", false))).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "LIVE, 0, false",
    "COPYING, 0, false",
    "PENDING, 3, false",
    "RETIRED, 3, false",
    "PENDING, 0, true"
  })
  void keysGetAPrecisionOnlyOnceNoRowHasTheOlderOnes(TableState state, long rows, boolean gets) {
    Config config = Config.parse(TEXT + "output.debezium_schemas = true");
    Settings older =
        Fixtures.settings(Format.DEBEZIUM, false, true, false, false).withKeys("p", false);
    Capture table = Samples.capture(Samples.placement("p", "t", 0), older, List.of(), List.of());
    LaneProgress lane = FakeWorld.with(Samples.live(table, 1), state, rows, 0);

    Settings next = config.settings(table.name(), List.of(), List.of(lane));

    assertThat(next).isEqualTo(gets ? config.settings(table.name()) : older);
    assertThat(next.keyPrecision()).isEqualTo(gets);
  }

  private static Mark markFor(Settings settings) {
    Capture capture =
        Samples.capture(
            Samples.placement("p", "t", 0),
            settings,
            List.of(Samples.column("k", "numeric")),
            List.of(0));
    Listing listing = new Listing(capture.name(), capture.shape().relation(), 1, 1, 0);
    List<LaneProgress> lanes = List.of(Samples.live(capture, 1));
    RequiredAction need =
        RequiredAction.of(listing, lanes, CONFIG.settings(capture.name(), List.of(), lanes));
    PendingTable table =
        new PendingTable(listing, TableRecord.of(capture.placement(), false), lanes, need);
    MarkChooser chooser = new MarkChooser(CONFIG, _ -> true, _ -> true, _ -> false);
    Description description = new Description.Usable(capture.shape());

    // A difference counts at the second look.
    chooser.choose(table, description, Fixtures.binding("", "", 1), List::of);
    return chooser.choose(table, description, Fixtures.binding("", "", 1), List::of).mark();
  }
}
