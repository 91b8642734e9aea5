package dev.tidemark.copy.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedColumnTest {
  /** The alphabets have every size, and the least and the greatest number always occur. */
  @Test
  void cellsOfAnyLengthsAndAlphabetsComeBack() {
    int packedColumns = 0;
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      int[] sizes = random.ints(1 + random.nextInt(3), 0, 128).toArray();
      int[] alphabets = random.ints(126, 1, 2 + random.nextInt(256)).toArray();
      int lowest = random.nextInt(257 - Arrays.stream(alphabets).max().orElseThrow());
      ByteWriter lengths = new ByteWriter(0);
      ByteWriter text = new ByteWriter(0);
      for (int cell = random.nextInt(1200); cell >= 0; cell--) {
        int size = sizes[random.nextInt(sizes.length)];
        lengths.writeByte(size);
        for (int place = 0; place < size - 1; place++) {
          int edge = cell % 2 * (alphabets[place] - 1);
          text.writeByte(lowest + (cell < 20 ? edge : random.nextInt(alphabets[place])));
        }
      }

      ByteWriter packed = new ByteWriter(0);
      if (PackedColumn.pack(lengths.slice(), Slice.of(text.toArray()), packed)) {
        packedColumns++;
        Slice cells = new Slice(new byte[3 + text.length()], 3, text.length());
        PackedColumn.unpack(lengths.slice(), packed.slice(), cells);
        assertThat(cells).as("seed %d", seed).isEqualTo(text.slice());
        assertThat(packed.length()).isLessThan(text.length());
      } else {
        assertThat(packed.length()).isZero();
      }
    }
    assertThat(packedColumns).isBetween(750, 1499);
  }
}
