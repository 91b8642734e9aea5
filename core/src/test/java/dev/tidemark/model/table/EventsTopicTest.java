package dev.tidemark.model.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.output.Samples;
import dev.tidemark.output.debezium.DebeziumCodec;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventsTopicTest {
  private static final EventsTopic EVENTS =
      new EventsTopic("p.scans.events", true, Format.DEBEZIUM, false, false, false, "p", false);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoPartitionsShareAKeyInTheirEventsTopicOnlyIfTheirRootHasThatKey(boolean rootIsKeyed) {
    String first = keyOfAnEvent(leaf("scans_1", rootIsKeyed));
    String second = keyOfAnEvent(leaf("scans_2", rootIsKeyed));

    assertThat(first.equals(second)).as("%s and %s", first, second).isEqualTo(rootIsKeyed);
  }

  private static Capture leaf(String name, boolean rootIsKeyed) {
    List<TableName> root = List.of(new TableName("public", "scans"));
    Placement placement =
        new Placement(new TableName("public", name), "p.scans", true, List.of(0), root)
            .inFamily(List.of(0), null);
    Capture leaf = Samples.capture(placement, Format.DEBEZIUM);
    return leaf.with(
        leaf.shape().withAttachment(new Attachment(1, name, false, rootIsKeyed)), List.of());
  }

  private static String keyOfAnEvent(Capture leaf) {
    return new DebeziumCodec(EVENTS.capture(leaf)).keys().apply(Samples.image("1", "", "t")).text();
  }
}
