package dev.tidemark.kafka.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Outlet.Item;
import dev.tidemark.merge.delivery.Track;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ParkedRecordsTest {
  private static final Track TRACK = new Track(new Destination("t", 3), "a");

  @Test
  void savedBytesKeepTheirMeaning() {
    byte[] saved =
        Envelope.seal(1, Slice.of(HexFormat.of().parseHex("027403026b00067461626c650261")));
    Item<LooseRecord> tombstone = item(null);

    assertThat(ParkedRecords.cut(tombstone))
        .map(LooseRecord::value)
        .containsExactly(Slice.of(saved));
    assertThat(read(ParkedRecords.cut(tombstone)))
        .containsExactly(new Item<>(TRACK, tombstone.record(), tombstone.bytes(), 10, 11));
  }

  @Test
  void aLargeRecordComesBackOnlyFromAllOfItsPieces() {
    Item<LooseRecord> large = item(Slice.of(new byte[1_200_000]));
    List<LooseRecord> pieces = ParkedRecords.cut(large);

    assertThat(read(pieces))
        .containsExactly(new Item<>(TRACK, large.record(), large.bytes(), 10, 13));
    assertThatThrownBy(() -> read(List.of(pieces.getFirst(), pieces.getLast())))
        .isInstanceOf(DamagedDataException.class);
  }

  private static Item<LooseRecord> item(Slice value) {
    var record =
        new LooseRecord(Slice.utf8("k"), value, List.of(Map.entry(Headers.TABLE, Slice.utf8("a"))));
    return new Item<>(TRACK, record, record.bytes());
  }

  private static List<Item<LooseRecord>> read(List<LooseRecord> pieces) {
    ParkedRecords read = new ParkedRecords(4 << 20);
    long offset = 10;
    for (LooseRecord piece : pieces) {
      read.add(
          offset++, piece.key() == null ? null : piece.key().toArray(), piece.value().toArray());
    }
    return read.items();
  }
}
