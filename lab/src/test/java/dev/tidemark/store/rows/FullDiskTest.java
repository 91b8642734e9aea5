package dev.tidemark.store.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class FullDiskTest {
  private static final byte[] ROW = {1, 2, 3, 4, 5, 6, 7, 8, 9};

  @TempDir Path directory;

  @Test
  void aFlushThatFailsEndsTheStoreThoughNothingElseIsWritten() throws Exception {
    Path folder = directory.resolve("rows");
    try (RowStore rows = RowStore.open(folder, true)) {
      rows.write(batch -> batch.put(ROW, ROW));
      fillDiskForOneFile(folder);
      rows.startFlush(Checkpoint.empty(1));

      assertThatThrownBy(
              () -> {
                while (rows.isFlushing()) {
                  Thread.sleep(10);
                }
              })
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("could not be written");
      // RocksDB's own recovery would have flushed by then.
      Thread.sleep(2000);
    }

    try (RowStore rows = RowStore.open(folder, true)) {
      assertThat(rows.checkpoint()).isEmpty();
      assertThat(rows.database().get(ROW)).isNull();
    }
  }

  /** RocksDB numbers all its files in one sequence. */
  private static void fillDiskForOneFile(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      int last =
          files
              .map(file -> "0" + file.getFileName().toString().replaceAll("\\D", ""))
              .mapToInt(Integer::parseInt)
              .max()
              .orElseThrow();
      Files.createSymbolicLink(
          folder.resolve("%06d.sst".formatted(last + 1)), Path.of("/dev/full"));
    }
  }
}
