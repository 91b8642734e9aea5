package dev.tidemark.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DecimalTest {
  @Test
  void agreesWithTheJdkAroundEveryPowerOfTen() {
    List<Long> values = new ArrayList<>(List.of(Long.MIN_VALUE, Long.MAX_VALUE));
    for (long power = 1; power > 0 && power <= 1_000_000_000_000_000_000L; power *= 10) {
      values.addAll(List.of(power - 1, power, 1 - power, -power));
    }
    for (long value : values) {
      ByteWriter out = new ByteWriter(0);
      Decimal.write(out, value);
      assertThat(out.slice().text()).isEqualTo(Long.toString(value));
      assertThat(Decimal.parse(out.slice())).isEqualTo(value);
    }
  }

  @Test
  void refusesWhatIsNo64BitNumber() {
    for (String text :
        List.of(
            "",
            "-",
            "1.0",
            "+1",
            "9223372036854775808",
            "-9223372036854775809",
            "18446744073709551617")) {
      assertThatThrownBy(() -> Decimal.parse(Slice.utf8(text)))
          .isInstanceOf(DamagedDataException.class);
    }
  }
}
