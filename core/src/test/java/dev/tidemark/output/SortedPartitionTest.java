package dev.tidemark.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.output.TopicReader.Stored;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortedPartitionTest {
  @Test
  void givesEachTableItsRecordsInOrderAndLeavesAGiantOut(@TempDir Path directory) {
    List<Stored> records =
        IntStream.range(0, 60_000).mapToObj(SortedPartitionTest::record).toList();
    try (SortedPartition sorted = new SortedPartition(directory, 16 << 20)) {
      records.forEach(sorted::add);

      assertThat(sorted.nextOffset()).isEqualTo(60_000);
      assertThat(sorted.holds(Slice.utf8("giant"))).isFalse();
      for (String name : List.of("t1", "t99", "none")) {
        Slice table = Slice.utf8(name);
        List<Stored> read = new ArrayList<>();
        sorted.read(table, 1_000, read::add);
        assertThat(sorted.holds(table)).isTrue();
        assertThat(read)
            .isEqualTo(
                records.stream().skip(1_000).filter(one -> table.equals(one.table())).toList());
      }
    }
  }

  private static Stored record(int offset) {
    Slice table = Slice.utf8(offset % 2 == 0 ? "giant" : "t" + offset % 100);
    Slice value = offset % 7 == 0 ? null : Slice.utf8("x".repeat(100) + offset);
    return new Stored(offset, table, offset - 1, -1, value);
  }
}
