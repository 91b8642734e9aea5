package dev.tidemark.merge.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.row.Segment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnorderedReconcilerTest {
  private static final int ROWS = 20_000;
  private static final RowHasher HASHER = new RowHasher(List.of(0));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 30_000})
  void theOutputIsTheChangedTableInAnOrderThatNoBudgetAlters(int changes, @TempDir Path spills) {
    assertThat(reconcile(changes, 64 << 10, spills)).isEqualTo(reconcile(changes, 1 << 30, spills));
  }

  private static List<Segment> reconcile(int changes, long budgetBytes, Path spills) {
    Map<Integer, Slice> table = new HashMap<>();
    List<Segment> staged = new ArrayList<>();
    Segment.Builder builder = new Segment.Builder(staged::add);
    for (int key = 0; key < ROWS; key++) {
      table.put(key, row(key, -1));
      builder.add(Segment.UNORDERED, row(key, -1), 1);
    }
    builder.flush();

    List<Segment> output = new ArrayList<>();
    try (RowMultiset window = new RowMultiset(HASHER, budgetBytes, spills)) {
      Random random = new Random(changes);
      for (int change = 0; change < changes; change++) {
        int key = random.nextInt(ROWS * 5 / 4);
        Slice before = table.remove(key);
        if (before != null) {
          window.add(before, -1);
        }
        if (before == null || random.nextBoolean()) {
          table.put(key, row(key, change));
          window.add(row(key, change), 1);
        }
      }
      new UnorderedReconciler(HASHER, window, output::add).run(staged);
    }

    List<Slice> rows = new ArrayList<>();
    for (Segment segment : output) {
      assertThat(segment.digest().rows()).isEqualTo(segment.entries()).isEqualTo(segment.copies());
      segment.forEach((image, _) -> rows.add(image));
    }
    assertThat(rows).hasSize(table.size());
    assertThat(new HashSet<>(rows)).isEqualTo(new HashSet<>(table.values()));
    return output;
  }

  private static Slice row(int key, int version) {
    return Image.of(List.of(Integer.toString(key), version + "x".repeat(100)));
  }
}
