package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedCommitsTest {
  @Test
  void packedCommitsComeBackAsFromAPlainQueue() {
    Random random = new Random(1);
    PackedCommits packed = new PackedCommits();
    Deque<Entry.Begin> plain = new ArrayDeque<>();
    for (int round = 0; round < 200; round++) {
      for (int left = random.nextInt(1000); left > 0; left--) {
        plain.add(new Entry.Begin(random.nextLong(), random.nextLong(), random.nextLong()));
        packed.add(plain.getLast());
      }
      for (int left = random.nextInt(1200); left > 0 && !plain.isEmpty(); left--) {
        assertThat(packed.getFirst()).isEqualTo(plain.getFirst());
        assertThat(packed.removeFirst()).isEqualTo(plain.removeFirst());
      }
      if (round % 20 == 0) {
        packed.clear();
        plain.clear();
      }
      assertThat(packed.size()).isEqualTo(plain.size());
    }
  }
}
