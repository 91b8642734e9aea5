package dev.tidemark.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class Utf8Test {
  /** The bytes on either side of each edge in the encoding. */
  private static final byte[] EDGES =
      HexFormat.of().parseHex("007f808f909fa0bfc0c1c2dfe0e1ecedeeeff0f1f3f4f5f7f8ff");

  @Test
  void validationAgreesWithTheJdkOnEveryRunOfUpToFourEdges() {
    compare(new byte[0]);
  }

  private static void compare(byte[] text) {
    assertThat(Utf8.isValid(Slice.of(text)))
        .as(() -> HexFormat.of().formatHex(text))
        .isEqualTo(Arrays.equals(new String(text, UTF_8).getBytes(UTF_8), text));
    for (int edge = 0; text.length < 4 && edge < EDGES.length; edge++) {
      byte[] longer = Arrays.copyOf(text, text.length + 1);
      longer[text.length] = EDGES[edge];
      compare(longer);
    }
  }
}
