package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Arrival;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a relay tells the lanes of a table that arrives, or that gets other parents. */
class NewTablePlacerTest {
  private static final TableName NAME = new TableName("public", "t");
  private static final List<TableName> PARENT = List.of(new TableName("public", "parent"));
  private static final String SPREAD = "tables.\"public.t\".partitions = 2\n";
  private static final String WITH_EVENTS = SPREAD + "output.events = true\n";
  private static final String IN_PARENT =
      "tables.\"public.parent\" = { topic = 'p.parent', events = true }\n";

  private final FakeWorld catalog = new FakeWorld();

  @Test
  void aRelayWithAnotherConfigTellsAnArrivalAsTheFirstDid() {
    Capture first = arrive(SPREAD, 7, 100, List.of());

    assertThat(arrive(WITH_EVENTS + "output.format = 'arrow'", 7, 100, List.of())).isEqualTo(first);
  }

  @Test
  void aLaterArrivalUnderTheNameGoesByThePresentConfig() {
    arrive(SPREAD, 7, 100, List.of());

    assertThat(arrive(WITH_EVENTS, 8, 100, List.of()).events()).isNotNull();
    assertThat(arrive(WITH_EVENTS, 7, 101, List.of()).events()).isNotNull();
  }

  @Test
  void theCatalogForgetsAnArrivalWithItsTable() {
    Capture table = arrive(SPREAD, 7, 100, List.of());
    assertThat(catalog.tables().get(NAME).births()).hasSize(1);

    catalog.bury(List.of(Tombstone.of(table.placement(), List.of(7L))));

    assertThat(catalog.tables().get(NAME).births()).isEmpty();
  }

  @Test
  void aTableThatIsAttachedGetsItsParentsEventsTopicBeforeItMoves() {
    Capture table = arrive(IN_PARENT, 7, 100, List.of());
    Shape attached = table.shape().withAttachment(new Attachment(5, "s", false, true, PARENT));

    List<Redirect> redirects = placer(IN_PARENT).redirects(List.of(attached)).apply(attached);

    assertThat(redirects).map(one -> one.events().topic()).containsExactly("p.parent.events");
    assertThat(catalog.eventsTopics())
        .containsExactly(new Placement(NAME, "p.parent.events", true, table.placement().shards()));
  }

  @Test
  void aPartitionThatTakesAPlainTablesNameHasItsParentsEventsTopicFromItsBirth() {
    arrive(IN_PARENT, 7, 100, List.of());

    assertThat(arrive(IN_PARENT, 8, 101, PARENT).events().topic()).isEqualTo("p.parent.events");
  }

  private Capture arrive(String settings, long relation, long pos, List<TableName> parents) {
    Shape shape =
        new Shape(NAME, relation, 1, List.of(Samples.column("x", "int")), List.of(), List.of());
    Arrival table = new Arrival(shape, parents, Arrival.Past.NONE, null);
    return ((Mark.Created) placer(settings).admit(List.of(table), pos, () -> {}).get(table))
        .capture();
  }

  private NewTablePlacer placer(String settings) {
    String common = "name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\nshards = 2\n";
    return new NewTablePlacer(Config.parse(common + settings), catalog, 2);
  }
}
