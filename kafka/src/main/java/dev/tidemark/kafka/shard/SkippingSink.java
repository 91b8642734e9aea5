package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.RecordSink;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out the first records of a piece. Only encoding it shows which records it has, and a batch
 * that a topic found too large may have been stored in part, so a tail can end within one.
 */
final class SkippingSink implements RecordSink {
  private final ByteWriter key = new ByteWriter(32);
  private final ByteWriter value = new ByteWriter(256);
  private final BiPredicate<Long, Long> admits;
  private final @Nullable RecordSink rest;
  private int records;
  private int left;

  private SkippingSink(BiPredicate<Long, Long> admits, @Nullable RecordSink rest, int left) {
    this.admits = admits;
    this.rest = rest;
    this.left = left;
  }

  /** The piece from its first record that is admitted, by seq and pos. Null if there is none. */
  static @Nullable Consumer<RecordSink> trim(
      Consumer<RecordSink> piece, BiPredicate<Long, Long> admits) {
    SkippingSink counter = new SkippingSink(admits, null, 0);
    piece.accept(counter);
    int skipped = counter.left;
    return skipped == counter.records
        ? null
        : sink -> piece.accept(new SkippingSink(admits, sink, skipped));
  }

  @Override
  public ByteWriter key() {
    return rest != null && left == 0 ? rest.key() : key;
  }

  @Override
  public ByteWriter value() {
    return rest != null && left == 0 ? rest.value() : value;
  }

  @Override
  public void header(Slice name, long number) {
    if (rest != null && left == 0) {
      rest.header(name, number);
    }
  }

  @Override
  public void header(Slice name, Slice text) {
    if (rest != null && left == 0) {
      rest.header(name, text);
    }
  }

  @Override
  public void finish(long seq, long pos) {
    key.setLength(0);
    value.setLength(0);
    if (rest == null) {
      records++;
      left += admits.test(seq, pos) ? 0 : 1;
    } else if (left > 0) {
      left--;
    } else {
      rest.finish(seq, pos);
    }
  }
}
