package dev.tidemark.merge.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OffsetsTest {
  @Test
  void savedBytesKeepTheirMeaning() {
    byte[] saved =
        Envelope.seal(1, Slice.of(HexFormat.of().parseHex("0207ac02027403ffffffff8001")));
    Offsets offsets =
        new Offsets(
            List.of(7L, 300L),
            new TreeMap<>(Map.of(new Destination("t", 3), new Offsets.Next(-1, 128))));

    assertThat(Offsets.decode(Slice.of(saved))).isEqualTo(offsets);
    assertThat(offsets.encode()).isEqualTo(saved);
  }
}
