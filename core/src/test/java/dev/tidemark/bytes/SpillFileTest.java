package dev.tidemark.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
  @TempDir Path directory;

  @Test
  void aCallIsListedForAsLongAsItLasts() throws IOException {
    Set<Object> during = DiskCalls.make(DiskCalls::underWay);

    assertThat(during).isNotEmpty();
    assertThat(DiskCalls.underWay().containsAll(during)).isFalse();
  }

  @Test
  void blocksComeBackWholeFromAnyOfTheirOffsets() {
    byte[] large = new byte[1 << 20];
    new Random(1).nextBytes(large);
    try (SpillFile file = new SpillFile(directory)) {
      file.append(Slice.utf8("two "), Slice.utf8("parts"));
      long second = file.size();
      file.append(Slice.of(large));
      file.append();

      SpillFile.Blocks blocks = file.blocksFrom(0);
      assertThat(blocks.next().text()).isEqualTo("two parts");
      assertThat(blocks.next()).isEqualTo(Slice.of(large));
      assertThat(blocks.next().length()).isZero();
      assertThat(blocks.hasNext()).isFalse();
      assertThat(file.blocksFrom(second).next()).isEqualTo(Slice.of(large));
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void bytesThatAreNoBlockAreNeverTakenForOne() {
    try (SpillFile file = new SpillFile(directory)) {
      file.append(Slice.of(new byte[] {0, 0, 0, 1, 0, 0, 0, 0, 7}));
      assertThatThrownBy(() -> file.blocksFrom(8).next())
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("checksum");
      assertThatThrownBy(() -> file.blocksFrom(1).next())
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("length");
    }
  }
}
