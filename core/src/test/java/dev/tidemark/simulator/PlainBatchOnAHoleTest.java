package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlainBatchOnAHoleTest {
  /**
   * The simulator puts partitions back only under transactions. Here it does so under any owner.
   */
  @Test
  @KnownIssue(
      "with transactions = \"auto\", a batch can land on top of records that Kafka has lost")
  void aPartitionThatHasGoneBackGetsATruncateFirst(@TempDir Path folder) throws Exception {
    String faults = "../../../../test/java/dev/tidemark/simulator/Faults";
    assertThat(new Planted(folder).breaksAPromise(List.of(faults, "!broker.plain", "true")))
        .isFalse();
  }
}
