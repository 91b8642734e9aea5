package dev.tidemark.merge.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillManagerTest {
  @Test
  void aWindowKeepsToABudgetThatShrinks(@TempDir Path directory) {
    SpillManager spills = new SpillManager(4 << 20, directory);
    try (WindowBuffer window = new WindowBuffer(spills)) {
      for (int pos = 1; pos <= 1500; pos++) {
        window.add(pos, pos, pos, 1, Slice.of(new byte[1000]));
      }
      assertThat(spills.spilledBytes()).isZero();

      spills.setBudget(2 << 20);
      assertThat(window.heldBytes()).isLessThanOrEqualTo(1 << 20);
      assertThat(spills.spilledBytes()).isGreaterThan(1_500_000);
    }
  }
}
