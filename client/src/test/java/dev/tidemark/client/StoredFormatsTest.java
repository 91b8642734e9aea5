package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Saved bytes of what the client reads, whole and damaged. */
class StoredFormatsTest {
  private static final Schema SCHEMA = new Schema("s.t", "s", "t", 0, List.of(), List.of());
  private static final LaneId LANE = new LaneId("s.t", 0);
  private static final String JSON =
      """
      {"seq":4,"pos":9,"op":"update","count":1,"before":{"id":1,"note":"a","paid":true},\
      "after":{"id":1,"note":null,"paid":false},"txid":7,"ts":8,"last":false,"exact":false}\
      """;
  private static final Change UPDATE =
      new Change(
          SCHEMA,
          0,
          4,
          9,
          Change.Op.UPDATE,
          1,
          Map.of("id", 1L, "note", "a", "paid", true),
          Map.of("id", 1L, "paid", false),
          7,
          8,
          Change.Origin.SOURCE);
  private static final String BOOKMARK =
      "010002696400000000010003732e740000000100000000000000020000000100017000000003000000000000"
          + "0004000000010003732e74000000000000000000000005000000000000000600000000000000070100000000"
          + "000000081f629fb1";

  @Test
  void bothFormatsGiveTheSameChanges() throws IOException {
    assertThat(open(JSON.getBytes(UTF_8), 4, 4)).containsExactly(UPDATE);
    assertThat(open(saved("changes.arrow"), 4, 6))
        .containsExactly(
            UPDATE,
            new Change(
                SCHEMA, 0, 5, 9, Change.Op.TRUNCATE, 1, null, null, 0, 0, Change.Origin.REPAIR),
            new Change(
                SCHEMA,
                0,
                6,
                9,
                Change.Op.INSERT,
                1,
                null,
                Map.of("id", -2L, "note", "é"),
                7,
                8,
                Change.Origin.SOURCE));
  }

  /** As 0.4.0 wrote two truncates at one position. */
  @Test
  void seqMayJumpAtATruncateWithinAnArrowRecord() throws IOException {
    String seqs = "040000000000000005000000000000000600000000000000";
    String record = HexFormat.of().formatHex(saved("changes.arrow"));

    assertThat(open(HexFormat.of().parseHex(record.replace(seqs, "01" + seqs.substring(2))), 1, 6))
        .extracting(Change::seq)
        .containsExactly(1L, 5L, 6L);
  }

  @Test
  void readsCompressedBatches() throws IOException {
    assertThat(open(saved("compressed.arrow"), 1, 300))
        .allMatch(change -> change.count() == 3)
        .extracting(change -> change.after().get("note"))
        .isEqualTo(
            IntStream.range(0, 300)
                .mapToObj(id -> "note \"" + id + "\" " + "x".repeat(id % 200))
                .toList());
  }

  /** Kafka's checksum guards the values. Damage to the structure must not quote them. */
  @Test
  void damagedRecordsGiveOneKindOfError() throws IOException {
    assertDamageIsReported(JSON.getBytes(UTF_8), 4, 4);
    assertDamageIsReported(saved("changes.arrow"), 4, 6);
    assertDamageIsReported(saved("compressed.arrow"), 1, 300);
  }

  @Test
  void aBookmarkKeepsItsBytesAndAnyDamageIsRefused() {
    byte[] bytes = HexFormat.of().parseHex(BOOKMARK);
    Bookmark bookmark = Bookmark.fromBytes(bytes);
    assertThat(bookmark.place).isEqualTo(new SourcePosition(1, 2));
    assertThat(bookmark.offsets).isEqualTo(Map.of(new TopicPartition("p", 3), 4L));
    assertThat(bookmark.lanes)
        .isEqualTo(Map.of(LANE, new Cursor.Saved(5, 6, 7, true, 8, Cursor.Rows.OWED)));
    assertThat(bookmark.toBytes()).isEqualTo(bytes);
    for (int index = 0; index < bytes.length; index++) {
      byte[] flipped = bytes.clone();
      flipped[index] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, index))) {
        assertThatThrownBy(() -> Bookmark.fromBytes(damaged))
            .isInstanceOf(SubscriptionException.class);
      }
    }
  }

  private static void assertDamageIsReported(byte[] whole, long seq, long lastSeq) {
    Random random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < 4_000; trial++) {
      byte[] damaged =
          Arrays.copyOf(whole, trial % 8 == 0 ? 1 + random.nextInt(whole.length) : whole.length);
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        assertThat(open(damaged, seq, lastSeq)).hasSize((int) (lastSeq - seq + 1));
      } catch (SubscriptionException e) {
        assertThat(e).hasNoCause().hasMessageStartingWith("record " + seq + " of s.t is damaged");
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(800);
  }

  private static List<Change> open(byte[] value, long seq, long lastSeq) {
    return new LaneRecord(
            LANE,
            0,
            seq,
            lastSeq,
            new SourcePosition(0, 9),
            LaneRecord.UNORDERED,
            LaneRecord.UNNUMBERED,
            value)
        .open(SCHEMA).stream().map(LaneRecord.Row::change).toList();
  }

  static byte[] saved(String name) throws IOException {
    try (InputStream in = StoredFormatsTest.class.getResourceAsStream(name)) {
      return in.readAllBytes();
    }
  }
}
