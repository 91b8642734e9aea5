package dev.tidemark.output.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonValue;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UsualTimestampsTest {
  private static final long YEAR_ZERO_SECONDS = -62_167_219_200L;
  private static final long YEAR_TEN_THOUSAND_SECONDS = 253_402_300_800L;
  private static final String STRAY = "0123456789-:. +T";

  @Test
  void writesWhatTheGeneralEncodingDoes() {
    Random random = new Random(1);
    int exact = 0;
    for (int digits = 0; digits <= 6; digits++) {
      for (Encoding encoding : List.of(Times.timestamp(digits), Times.zonedTimestamp(digits))) {
        UsualTimestamps usual = (UsualTimestamps) encoding.value();
        for (int round = 0; round < 5_000; round++) {
          Slice text = Slice.utf8(nearlyATimestamp(random));
          String written = written(usual, text);
          assertThat(written).as(text.text()).isEqualTo(written(usual.general(), text));
          exact += written.endsWith("true") ? 1 : 0;
        }
      }
    }
    assertThat(exact).isBetween(10_000, 40_000);
  }

  private static String nearlyATimestamp(Random random) {
    long seconds = random.nextLong(YEAR_ZERO_SECONDS, YEAR_TEN_THOUSAND_SECONDS);
    StringBuilder text =
        new StringBuilder(
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss")
                .format(LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC)));
    if (random.nextBoolean()) {
      text.append('.');
      random.ints(random.nextInt(8), 0, 10).forEach(text::append);
    }
    text.append(random.nextBoolean() ? "+00" : "").append(random.nextInt(20) == 0 ? " BC" : "");
    if (random.nextInt(3) == 0) {
      text.setCharAt(random.nextInt(text.length()), STRAY.charAt(random.nextInt(STRAY.length())));
    }
    return random.nextInt(20) == 0
        ? text.substring(0, random.nextInt(text.length()))
        : text.toString();
  }

  static String written(JsonValue value, Slice text) {
    ByteWriter out = new ByteWriter(0);
    boolean exact = value.write(out, text.array(), text.offset(), text.end());
    return out.slice().text() + " " + exact;
  }
}
