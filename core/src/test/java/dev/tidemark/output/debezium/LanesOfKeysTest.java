package dev.tidemark.output.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Kafka keeps order within a partition, so a sink that goes by key needs each key in just one. */
class LanesOfKeysTest {
  private static final Settings FORMER = new Settings(Format.DEBEZIUM, false, false, false, false);

  @Test
  void aKafkaKeyHasOneLane() {
    assertOneHashForEachKey(FORMER.withPipeline("p"));
  }

  @Test
  @KnownIssue("a table that an earlier release began hashes a number's trailing zeros")
  void soItHasInATableThatAnEarlierReleaseBegan() {
    assertOneHashForEachKey(FORMER);
  }

  @Test
  void aDecimalStringKeepsItsLaneWhenItsColumnLosesItsScale() {
    assertThat(hashAsString("numeric")).isEqualTo(hashAsString("numeric(10,2)"));
  }

  @Test
  @KnownIssue("decimal_strings changes the hash of a number with trailing zeros")
  void aNumberKeepsItsLaneWhenItBecomesAString() {
    assertThat(hashAsString("numeric")).isEqualTo(hash("numeric", false));
  }

  private static long hashAsString(String type) {
    return hash(type, true);
  }

  private static long hash(String type, boolean decimalStrings) {
    return Samples.capture(
            Samples.placement("p", "t", 0),
            new Settings(Format.DEBEZIUM, false, false, false, decimalStrings).withPipeline("p"),
            List.of(Samples.column("k", type)),
            List.of(0))
        .hasher()
        .hash(Samples.image("1.50"));
  }

  private static void assertOneHashForEachKey(Settings settings) {
    Capture capture =
        Samples.capture(
            Samples.placement("p", "t", 0),
            settings,
            List.of(Samples.column("k", "numeric")),
            List.of(0));
    Map<String, Long> hashes = new HashMap<>();

    for (String value :
        List.of("1", "1.0", "1.00", "10", "10.0", "0", "0.00", "-1.5", "-1.50", "1.05", "NaN")) {
      Slice row = Samples.image(value);
      long hash = capture.hasher().hash(row);
      String key = new DebeziumCodec(capture).keys().apply(row).text();

      assertThat(hashes.computeIfAbsent(key, _ -> hash)).as(value).isEqualTo(hash);
    }
    assertThat(hashes.values()).doesNotHaveDuplicates();
  }
}
