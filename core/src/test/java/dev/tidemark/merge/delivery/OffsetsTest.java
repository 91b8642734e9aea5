package dev.tidemark.merge.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OffsetsTest {
  @Test
  void savedBytesKeepTheirMeaning() {
    byte[] saved =
        Envelope.seal(
            2,
            Slice.of(
                HexFormat.of().parseHex("01027403ffffffff8001020104" + "0274030261050709026e")));
    Destination to = new Destination("t", 3);
    Offsets offsets =
        new Offsets(
            new TreeMap<>(Map.of(to, new Offsets.Next(-1, 128, 130, true, false, false, 4))),
            new TreeMap<>(Map.of(new Track(to, "a"), new Backlog(5, 7, 9, "n"))));

    assertThat(Offsets.decode(Slice.of(saved))).isEqualTo(offsets);
    assertThat(offsets.encode()).isEqualTo(saved);
  }

  @Test
  void savedBytesOfAnExpiredPartitionKeepTheirMeaning() {
    byte[] saved =
        Envelope.seal(2, Slice.of(HexFormat.of().parseHex("0102740300000001" + "05000204")));
    var expired = new Offsets.Next(1, 5, 5, false, true, false, 4);
    Offsets offsets =
        new Offsets(new TreeMap<>(Map.of(new Destination("t", 3), expired)), new TreeMap<>());

    assertThat(Offsets.decode(Slice.of(saved))).isEqualTo(offsets);
    assertThat(offsets.encode()).isEqualTo(saved);
  }

  @Test
  void savedBytesOfStraysKeepTheirMeaning() {
    byte[] saved = Envelope.seal(2, Slice.of(HexFormat.of().parseHex("00" + "01000509")));
    Offsets offsets = new Offsets(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(Map.of(5L, 9L)));

    assertThat(Offsets.decode(Slice.of(saved))).isEqualTo(offsets);
    assertThat(offsets.encode()).isEqualTo(saved);
  }
}
