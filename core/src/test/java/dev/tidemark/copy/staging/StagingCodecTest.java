package dev.tidemark.copy.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Segment;
import dev.tidemark.output.Samples;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StagingCodecTest {
  private static final String SAVED =
      "010204fffffffffffffffc18999d198752499238be507e6d293f70000000"
          + "00000000002f000000106f032b023129610100115061616103001220815d";
  private static final List<Segment> ROWS =
      Samples.segments(-2, List.of(Samples.image("1", "a".repeat(40)), Samples.image()));

  private static final String SAVED_2 =
      "0214f02e00000000000017701f9557f90506b7009bc3a32db9fcd4c0000000000000000000000032d420"
          + "07501414140028a01f28b52ffd60540fed000058d804cd01023100c901616106009b073e9e7b10240c"
          + "24824b6e8e3a22e23d8045";
  private static final List<Segment> MANY =
      Samples.segments(300, Collections.nCopies(20, Samples.image("1", null, "a".repeat(200))));

  @Test
  void rowsOfAnyShapeAndCountComeBack() {
    Random random = new Random(1);
    for (int columns : new int[] {0, 1, 7, 1600}) {
      List<Slice> images = new ArrayList<>();
      for (int row = 0; row < 2000 / (1 + columns / 50); row++) {
        String[] cells = new String[random.nextInt(columns + 1)];
        Arrays.setAll(
            cells,
            _ ->
                random.nextInt(4) == 0
                    ? null
                    : "é".repeat(random.nextInt(100) * random.nextInt(3)));
        images.add(Samples.image(cells));
      }
      images.add(Samples.image("x".repeat(70_000)));
      for (long count : new long[] {1, -1, 1L << 40}) {
        List<Segment> rows = Samples.segments(count, images);
        assertThat(StagingCodec.decode(Slice.of(StagingCodec.encode(rows, 7)))).isEqualTo(rows);
      }
    }
  }

  @Test
  void writesSavedBytes() {
    Slice salt = Slice.of(HexFormat.of().parseHex("0000000000000007"));
    Slice segments = Envelope.open("a chunk", 2, Slice.of(HexFormat.of().parseHex(SAVED_2)));
    assertThat(StagingCodec.encode(MANY, 7)).isEqualTo(Envelope.seal(3, salt, segments));
  }

  @Test
  void readsSavedBytes() {
    assertThat(StagingCodec.decode(Slice.of(HexFormat.of().parseHex(SAVED_2)))).isEqualTo(MANY);
    assertThat(StagingCodec.decode(Slice.of(HexFormat.of().parseHex(SAVED)))).isEqualTo(ROWS);
  }

  @Test
  void everyFlippedBitAndEveryCutIsDamage() {
    byte[] saved = HexFormat.of().parseHex(SAVED);
    for (int bit = 0; bit < 8 * saved.length; bit++) {
      byte[] flipped = saved.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      Slice cut = new Slice(saved, 0, bit / 8);
      assertThatThrownBy(() -> StagingCodec.decode(Slice.of(flipped)))
          .isInstanceOf(DamagedDataException.class);
      assertThatThrownBy(() -> StagingCodec.decode(cut)).isInstanceOf(DamagedDataException.class);
    }
  }
}
