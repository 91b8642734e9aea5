package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.model.mark.RunAddress;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RunFormatTest {
  private static final String ROWS = "010cc080b518036f6e65010374776f68848a4f";
  private static final String INDEX = "0104010200000000000000030503ac02fffffffffffffff9bdf8c452";

  @Test
  void readsWhatAnEarlierReleaseWrote() {
    Map<String, Long> rows = new TreeMap<>();
    RunFormat.readRows(
        HexFormat.of().parseHex(ROWS), (image, count) -> rows.put(image.text(), count));
    assertThat(rows).isEqualTo(Map.of("one", 200_000L, "two", -1L));
    assertThat(RunFormat.blocksOf(HexFormat.of().parseHex(INDEX), 5))
        .containsExactly(new RunAddress(3, 300, -7));
  }

  @Test
  void stillWritesTheSameIndex() {
    ByteWriter index = new ByteWriter(0);
    RunFormat.writeEntry(index, 4, new RunAddress(1, 2, 3));
    RunFormat.writeEntry(index, 5, new RunAddress(3, 300, -7));
    assertThat(HexFormat.of().formatHex(RunFormat.sealIndex(index.slice()))).isEqualTo(INDEX);
  }

  @Test
  void refusesADamagedBlock() {
    byte[] block = HexFormat.of().parseHex(ROWS);
    block[5] ^= 1;
    assertThatThrownBy(() -> RunFormat.readRows(block, (_, _) -> {}))
        .isInstanceOf(DamagedDataException.class);
  }
}
