package dev.tidemark.copy.staging;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.UUID;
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
  private static final String SAVED_4 =
      "04000000000000000750500000000000000050c0763e67807f5e76a177823fe07ae5ce00000000000000"
          + "00000000c9a01503a00150be0128b52ffd60ae00bd0500a40a0220590061002d006c006f006e0067002d"
          + "0061006e0064002d0063006f006e007300740061006e0074002d007000720065006600690078002d0031"
          + "0930313233343536373839d933f9744efe202e9b97d2b39b63763d1d24a33a501a44652f783165d318a2"
          + "feae5226b5b9d48cd5201bb0d6eeb1d2bc84d09f51da5db8dd41c90ddef495455c53a4de806156669583"
          + "1fdd585e62deaa5692cfb8806143b835b367eaa0e015c06c1b40c70300848b120dd0b089725814c584d4";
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
    assertThat(StagingCodec.encode(MANY, 7)).isEqualTo(Envelope.seal(4, salt, segments));
    assertThat(StagingCodec.decode(Slice.of(Envelope.seal(3, salt, segments)))).isEqualTo(MANY);
    assertThat(HexFormat.of().formatHex(StagingCodec.encode(codes(), 7))).isEqualTo(SAVED_4);
  }

  /** Such a UUID has 122 bits that vary. Zstandard alone leaves over 19 bytes of it. */
  @Test
  void aRandomUuidTakesUnderSixteenBytes() {
    assertThat(stagedBytesPerRow(20_000, Integer.MAX_VALUE)).isLessThan(16);
  }

  @Test
  void uuidsThatRepeatAreLeftToZstandard() {
    assertThat(stagedBytesPerRow(20_000, 200)).isLessThan(6);
  }

  private static double stagedBytesPerRow(int count, int distinct) {
    Random random = new Random(1);
    List<Slice> images = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      byte[] name = Integer.toString(random.nextInt(distinct)).getBytes(UTF_8);
      images.add(Samples.image(UUID.nameUUIDFromBytes(name).toString()));
    }
    List<Segment> rows = Samples.segments(1, images);
    byte[] staged = StagingCodec.encode(rows, 7);
    assertThat(StagingCodec.decode(Slice.of(staged))).isEqualTo(rows);
    return (double) staged.length / count;
  }

  private static List<Segment> codes() {
    return Samples.segments(
        1,
        new Random(1)
            .ints(80, 1000, 2000)
            .mapToObj(number -> Samples.image("a-long-and-constant-prefix-" + number))
            .toList());
  }

  @Test
  void readsSavedBytes() {
    assertThat(StagingCodec.decode(Slice.of(HexFormat.of().parseHex(SAVED_4)))).isEqualTo(codes());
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
