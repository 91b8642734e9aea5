package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongBoundsTest {
  @Test
  void aTableWhoseBoundsWouldNotFitInAMarkIsScanned(@TempDir Path spills) {
    Crew crew = new Crew(List.of(0), spills);
    crew.copy.estimatedBytes = 300_000;
    crew.table.samplePadding = "0".repeat(1_100_000);
    for (long id = 0; id < 6_000; id++) {
      crew.table.add(id, "%040d".formatted(id));
    }
    crew.runUntil(() -> crew.copy.regions().isPresent());
    assertThat(crew.copy.regions().orElseThrow().size()).isZero();

    crew.runUntil(crew.copy::complete);
    assertThat(crew.copy.output.equals(crew.table.counts())).isTrue();
  }
}
