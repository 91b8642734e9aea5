package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldUpRequestTest {
  /** The simulator spares a partition while a plain batch is on its way there. Here it does not. */
  @Test
  @KnownIssue("with transactions = \"auto\", a replaced merger's late request can repeat records")
  void aPartitionThatHasForgottenTheTakeoverGetsNoRecordTwice(@TempDir Path folder)
      throws Exception {
    String faults = "../../../../test/java/dev/tidemark/simulator/Faults";
    assertThat(
            new Planted(folder).breaksAPromise(List.of(faults, "partition.underWay == 0", "true")))
        .isFalse();
  }
}
