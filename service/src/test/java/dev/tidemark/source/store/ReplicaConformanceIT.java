package dev.tidemark.source.store;

import dev.tidemark.source.SourceConformance;
import dev.tidemark.source.SourceFixture;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class ReplicaConformanceIT extends SourceConformance {
  @TempDir private Path directory;

  @Override
  protected SourceFixture newFixture() {
    return new StoreFixture(directory, 2);
  }
}
