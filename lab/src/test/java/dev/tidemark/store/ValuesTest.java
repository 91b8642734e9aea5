package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.rows.Values;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ValuesTest {
  @Test
  void keysSortAsValuesDo() {
    assertRising(ColumnType.INTEGER, "-9223372036854775808,-10,-9,0,9,10,9223372036854775807");
    assertRising(
        ColumnType.DECIMAL, "-100,-1.51,-1.5,-0.001,0,0.001,0.01,1,1.05,1.5,9.99,10,100.1");
    assertRising(ColumnType.TEXT, ",A,a,a b,ab,é,\uFFFD,😀");
    assertRising(ColumnType.DATE, "0001-01-01,2024-02-29,2024-10-01");
    assertRising(
        ColumnType.TIMESTAMP,
        "2027-01-05 14:02:23+00,2027-01-05 14:02:23.000001+00,2027-01-05 14:02:23.2+00,"
            + "2027-01-05 14:02:23.25+00,2027-01-05 14:02:24+00");
    assertThat(key(ColumnType.DECIMAL, "1.0")).isEqualTo(key(ColumnType.DECIMAL, "1.00"));
  }

  @Test
  void aValueHasOneText() {
    assertInvalid(ColumnType.INTEGER, ",-,-0,+1,01,1.0,9223372036854775808,1 ");
    assertInvalid(ColumnType.DECIMAL, ",.5,5.,01.5,1e3,NaN,1.2.3");
    assertInvalid(ColumnType.BOOLEAN, ",true,T");
    assertInvalid(ColumnType.DATE, "2027-02-29,2027-13-01,2027-1-5,0000-01-01,2027-01-051");
    assertInvalid(
        ColumnType.TIMESTAMP,
        "2027-01-05 14:02:23,2027-01-05 24:00:00+00,2027-01-05 14:02:23.50+00,"
            + "2027-01-05 14:02:23.+00,2027-01-05 14:02:23.1234567+00,2027-01-05 14:02:23+01");
    assertThat(Values.isValid(ColumnType.TEXT, Slice.of(new byte[] {(byte) 0xC3}))).isFalse();
  }

  private static void assertRising(ColumnType type, String values) {
    assertThat(Arrays.stream(values.split(",", -1)).map(value -> key(type, value)).toList())
        .isSorted()
        .doesNotHaveDuplicates();
  }

  private static void assertInvalid(ColumnType type, String values) {
    assertThat(values.split(",", -1)).noneMatch(value -> Values.isValid(type, Slice.utf8(value)));
  }

  private static Slice key(ColumnType type, String value) {
    return Values.ordered(type, Values.checked(type, value));
  }
}
