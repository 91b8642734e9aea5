package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the coordinator does about a debezium table that has plain keys. */
class FormerKeysTest {
  private static final Settings FORMER =
      Fixtures.settings(Format.DEBEZIUM, false, false, false, false);
  private static final Config CONFIG =
      Config.parse(
          """
          name = 'p'
          kafka.bootstrap = 'k:1'
          source.url = 'store://s:1'
          output.format = 'debezium'
          """);

  @Test
  void itIsStartedWithDistinctKeys() {
    assertThat(markFor(FORMER))
        .isInstanceOfSatisfying(
            Mark.Start.class,
            start -> assertThat(start.capture().settings()).isEqualTo(FORMER.withKeys("p", false)));
  }

  @Test
  void anyOtherGoesOnUnderTheNameThatItHas() {
    assertThat(markFor(FORMER.withKeys("named-after-its-topic", false))).isNull();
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
    MarkChooser chooser = new MarkChooser(CONFIG, _ -> true, _ -> true);
    Description description = new Description.Usable(capture.shape());

    // A difference counts at the second look.
    chooser.choose(table, description, Fixtures.binding("", "", 1), List::of);
    return chooser.choose(table, description, Fixtures.binding("", "", 1), List::of).mark();
  }
}
