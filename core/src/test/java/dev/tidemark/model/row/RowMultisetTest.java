package dev.tidemark.model.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowMultisetTest {
  private static final RowHasher KEYLESS = new RowHasher(List.of());

  @TempDir Path directory;

  @Test
  void equalsASortedMapWhateverTheBudget() {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      RowHasher hasher = seed % 2 == 0 ? KEYLESS : new RowHasher(List.of(0));
      Map<Slice, Long> expected =
          new TreeMap<>(Comparator.comparingLong(hasher::hash).thenComparing(image -> image));
      int values = 1 + random.nextInt(60);
      try (RowMultiset multiset =
          new RowMultiset(hasher, 1L << (11 + random.nextInt(10)), directory)) {
        for (int round = 0; round < 3; round++) {
          for (int added = random.nextInt(1500); added > 0; added--) {
            String payload = "x".repeat(random.nextInt(300) == 0 ? 70_000 : random.nextInt(values));
            Slice image = Image.of(List.of("" + random.nextInt(values), payload));
            long count = random.nextInt(5) - 2L;
            multiset.add(image, count);
            expected.merge(image, count, Long::sum);
          }
          expected.values().removeIf(count -> count == 0);
          assertThat(rows(multiset))
              .as("seed %d", seed)
              .containsExactlyElementsOf(expected.entrySet());
        }
      }
    }
  }

  @Test
  void copiesAndPairsThatCancelNeverSpill() {
    Slice row = Image.of(List.of("7", "X"));
    try (RowMultiset multiset = new RowMultiset(KEYLESS, 64 << 10, directory)) {
      for (int index = 0; index < 200_000; index++) {
        Slice passing = Image.of(List.of("" + index));
        multiset.add(passing, 1);
        multiset.add(row, 1);
        multiset.add(passing, -1);
        assertThat(multiset.memoryBytes()).isLessThanOrEqualTo(64 << 10);
      }
      assertThat(multiset.spilled()).isFalse();
      assertThat(rows(multiset)).containsExactly(Map.entry(row, 200_000L));
    }
  }

  @Test
  void rowsOfTheLargestSizePassThroughFilesThatHaveNoName() throws IOException {
    byte[] image = new byte[Image.MAX_BYTES];
    try (RowMultiset multiset = new RowMultiset(KEYLESS, 1 << 20, directory)) {
      for (int value : new int[] {1, 2, 1}) {
        image[image.length - 1] = (byte) value;
        multiset.add(Slice.of(image), 1);
      }
      try (Stream<Path> files = Files.list(directory)) {
        assertThat(files).isEmpty();
      }
      Map<Integer, Long> counts = new HashMap<>();
      rows(multiset)
          .forEach(row -> counts.put((int) row.getKey().array()[image.length - 1], row.getValue()));
      assertThat(counts).isEqualTo(Map.of(1, 2L, 2, 1L));
    }
  }

  @Test
  void aDiskThatTakesNothingIsAPassingFailure() throws IOException {
    try (RowMultiset multiset =
        new RowMultiset(KEYLESS, 16, Files.createFile(directory.resolve("file")))) {
      assertThatThrownBy(() -> multiset.add(Slice.utf8("row"), 1))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("cannot spill to");
    }
  }

  private static List<Map.Entry<Slice, Long>> rows(RowMultiset multiset) {
    List<Map.Entry<Slice, Long>> rows = new ArrayList<>();
    for (RowCursor cursor = multiset.sorted(); cursor.next(); ) {
      rows.add(Map.entry(Slice.of(cursor.image().toArray()), cursor.count()));
    }
    return rows;
  }
}
