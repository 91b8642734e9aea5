package dev.tidemark.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.Samples;
import dev.tidemark.row.Segment;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagingCodecTest {
  private static final String SAVED =
      "010204fffffffffffffffc18999d198752499238be507e6d293f70000000"
          + "00000000002f000000106f032b023129610100115061616103001220815d";
  private static final List<Segment> ROWS =
      Samples.segments(-2, List.of(Samples.image("1", "a".repeat(40)), Samples.image()));

  @Test
  void readsSavedBytes() {
    assertThat(HexFormat.of().formatHex(StagingCodec.encode(ROWS))).isEqualTo(SAVED);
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
