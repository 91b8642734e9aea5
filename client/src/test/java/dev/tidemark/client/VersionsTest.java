package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import java.util.Locale;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One topic can hold the records of several releases. */
class VersionsTest {
  private final Script script = new Script();
  private final Table table = script.table("s.t");

  @ParameterizedTest
  @ValueSource(strings = {"repair", "dropped", "incomplete", "recopy"})
  void aTruncateKeepsItsOrigin(String origin) {
    script.open(wanted());
    table.insert(1);
    script.report();
    script.drain();
    table.truncate(0, origin);
    script.report();
    script.drain();

    assertThat(script.changes.getLast().origin().name()).isEqualTo(origin.toUpperCase(Locale.ROOT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"repair", "dropped", "incomplete", "recopy"})
  void eventsGoOnAcrossTheSeqsThatAFreshCopyLeavesOut(String origin) {
    table.insert(1);
    table.truncate(400_000, origin);
    table.insert(2);
    script.report();
    script.open(wanted().events());
    script.drain();

    assertThat(script.values()).containsExactly(1L, 2L);
    assertThat(script.position("s.t").gapPos()).isEmpty();
  }

  @Test
  void aReportOfALaterVersionStopsTheClient() {
    script.topics.append(new TopicPartition("p.progress", 0), "{\"version\":3}", FakeTopics.OWN);
    script.open(wanted());

    assertThatThrownBy(script::drain).hasMessageContaining("version 3; upgrade the client");
  }
}
