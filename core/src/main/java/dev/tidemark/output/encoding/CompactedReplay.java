package dev.tidemark.output.encoding;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.TopicReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** As {@link LaneReplay} for a compacted topic, in which a hole is no flaw. */
public final class CompactedReplay {
  /**
   * Takes each record with its Kafka key. {@code row} is null for a tombstone, and for a record
   * that cannot be decoded, as that too ends its key's earlier row.
   */
  public interface Sink {
    void accept(TopicReader.Stored record, Slice key, @Nullable OutputRow row);
  }

  private final Slice table;
  private final long firstSeq;
  private final Sink sink;
  private final FormerShapes.Decoder decoder;
  private final List<String> flaws = new ArrayList<>();
  private @Nullable OutputRow decoded;

  public CompactedReplay(FormerShapes shapes, long firstSeq, Sink sink) {
    this.firstSeq = firstSeq;
    this.sink = sink;
    table = Slice.utf8(shapes.present().name().toString());
    decoder = shapes.decoder(row -> decoded = row);
  }

  public void accept(TopicReader.Stored record) {
    Slice key = record.key();
    boolean foreign = record.lastSeq() < 0 || !table.equals(record.table());
    if (!foreign && record.lastSeq() < firstSeq) {
      // An earlier copy may have had another format, or no key.
      return;
    }
    if (foreign || key == null) {
      flaw(record, "lacks this table's headers");
    } else {
      try {
        decoded = null;
        if (record.value() != null) {
          decoder.accept(record.lastSeq(), record.value());
        }
        sink.accept(record, key, decoded);
      } catch (DamagedDataException e) {
        flaw(record, "cannot be decoded: " + e.getMessage());
        sink.accept(record, key, null);
      }
    }
  }

  /** The first few. */
  public List<String> flaws() {
    return flaws;
  }

  private void flaw(TopicReader.Stored record, String text) {
    if (flaws.size() < LaneReplay.MAX_FLAWS) {
      flaws.add("the record at offset " + record.offset() + " " + text);
    }
  }
}
