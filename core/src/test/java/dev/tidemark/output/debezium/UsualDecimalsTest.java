package dev.tidemark.output.debezium;

import static dev.tidemark.output.debezium.UsualTimestampsTest.written;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UsualDecimalsTest {
  private static final String STRAY = "0-.x+";
  private static final List<String> ODD =
      List.of("", "-", ".", "NaN", "-0", "-0.00", "00.10", ".50", "1.", "-128", "128", "-1.28");

  @Test
  void writesWhatTheGeneralEncodingDoes() {
    Random random = new Random(1);
    int exact = 0;
    for (int scale : new int[] {-2, 0, 1, 2, 9, 17, 30}) {
      UsualDecimals usual = (UsualDecimals) Numbers.decimal(40, scale, true).value();
      for (int round = 0; round < 5_000; round++) {
        Slice text =
            Slice.utf8(round < ODD.size() ? ODD.get(round) : nearlyADecimal(random, scale));
        String written = written(usual, text);
        assertThat(written).as(text.text()).isEqualTo(written(usual.general(), text));
        exact += written.endsWith("true") ? 1 : 0;
      }
    }
    assertThat(exact).isBetween(20_000, 33_000);
  }

  private static String nearlyADecimal(Random random, int scale) {
    BigDecimal number = new BigDecimal(new BigInteger(random.nextInt(70), random), scale);
    StringBuilder text =
        new StringBuilder((random.nextBoolean() ? number : number.negate()).toPlainString());
    if (random.nextInt(4) == 0) {
      text.setCharAt(random.nextInt(text.length()), STRAY.charAt(random.nextInt(STRAY.length())));
    }
    return text.toString();
  }
}
