package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.function.Consumer;

/** One format, for one shape of one table. It has no state, so any thread may use it. */
public interface Codec {
  /** Encodes changes that share a position. {@code ending} is the last one's. */
  void changes(List<Change> run, RecordFlags ending, RecordSink sink);

  /** As {@link Output#rows}. */
  void rows(CopiedRows copied, RecordFlags ending, RecordSink sink);

  /**
   * Returns what takes records' values in order and hands on their rows. It also reads records that
   * were written before columns were added, and throws {@link DamagedDataException} on any other.
   */
  Consumer<Slice> decoder(Consumer<OutputRow> sink);
}
