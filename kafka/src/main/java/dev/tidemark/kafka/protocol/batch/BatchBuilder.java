package dev.tidemark.kafka.protocol.batch;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.HeapRoom;
import dev.tidemark.bytes.PackedBytes;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.RecordSink;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Lays records out as one Kafka batch, with no object per record. All varints are signed, and a
 * length of -1 stands for null.
 *
 * <pre>
 * record = varint length | attributes: 0 | time delta: 0 | varint index
 *          | varint length, key | varint length, value | varint headers | header*
 * header = varint length, name | varint length, value
 * </pre>
 */
public final class BatchBuilder implements RecordSink {
  private static final int FLUSH_BYTES = 32 << 10;

  private final Compression compression;
  private final int expectedBytes;
  private final ByteBufferOutputStream batch;
  private final OutputStream compressor;
  private final ByteWriter pending = new ByteWriter(256);
  private final ByteWriter key = new ByteWriter(32);

  /** A value can be many times the size of its row, so only its end is held plain. */
  private final PackedBytes valueHead = new PackedBytes();

  private final ByteWriter value = new ByteWriter(256, valueHead::pack);
  private final ByteWriter headers = new ByteWriter(96);

  /** The same for all of a chunk's records. */
  private final ByteWriter posHeader = new ByteWriter(32);

  private long lastPos;
  private final ByteWriter numberHeader = new ByteWriter(32);
  private int headerCount;
  private Headers.Fixed fixed = Headers.NONE;
  private int records;
  private int plainBytes;

  public BatchBuilder(Compression compression, int expectedBytes) {
    this.compression = compression;
    this.expectedBytes = expectedBytes + 2 * DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    // The rest is taken at the first write, when a codec has let go of its copies of a large row.
    batch = new ByteBufferOutputStream(Math.min(this.expectedBytes, FLUSH_BYTES));
    batch.position(
        DefaultRecordBatch.RECORD_BATCH_OVERHEAD
            + (isZstandard() ? ZstandardFrame.SPARE_BYTES : 0));
    compressor = compression.wrapForOutput(batch, RecordBatch.MAGIC_VALUE_V2);
  }

  /** Sets the headers that name the table, for the records that are finished from now on. */
  public BatchBuilder about(Headers.Fixed table) {
    fixed = table;
    number(0);
    return this;
  }

  @Override
  public void number(long number) {
    numberHeader.setLength(0);
    if (number != 0) {
      Headers.write(numberHeader, Headers.NUMBER, number);
    }
  }

  @Override
  public ByteWriter key() {
    return key;
  }

  @Override
  public ByteWriter value() {
    return value;
  }

  @Override
  public void header(Slice name, long number) {
    Headers.write(headers, name, number);
    headerCount++;
  }

  @Override
  public void header(Slice name, Slice text) {
    Headers.writeSized(headers, name);
    Headers.writeSized(headers, text);
    headerCount++;
  }

  @Override
  public void finish(long seq, long pos) {
    headers.write(fixed.bytes());
    headerCount += fixed.count();
    header(Headers.SEQ, seq);
    if (posHeader.length() == 0 || pos != lastPos) {
      lastPos = pos;
      posHeader.setLength(0);
      Headers.write(posHeader, Headers.POS, pos);
    }
    headers.write(posHeader.slice());
    headerCount++;
    if (numberHeader.length() > 0) {
      headers.write(numberHeader.slice());
      headerCount++;
    }
    add(
        key.length() == 0 ? null : key.slice(),
        valueHead.length() + value.length() == 0 ? null : value.slice());
    key.setLength(0);
    value.setLength(0);
  }

  /** Adds a record that has only the headers given since the last one. */
  public void add(@Nullable Slice recordKey, @Nullable Slice recordValue) {
    int keyBytes = recordKey == null ? -1 : recordKey.length();
    int valueBytes = recordValue == null ? -1 : valueHead.length() + recordValue.length();
    pending.writeSignedVarLong(
        2L
            + ByteUtils.sizeOfVarint(records)
            + sizeOf(keyBytes)
            + sizeOf(valueBytes)
            + ByteUtils.sizeOfVarint(headerCount)
            + headers.length());
    pending.writeByte(0);
    pending.writeByte(0);
    pending.writeSignedVarLong(records++);
    pending.writeSignedVarLong(keyBytes);
    write(recordKey);
    pending.writeSignedVarLong(valueBytes);
    if (valueHead.length() > 0) {
      if (compression.equals(Compression.NONE)) {
        HeapRoom.requireForSending(valueBytes);
        batch.ensureRemaining(pending.length() + valueBytes + headers.length() + FLUSH_BYTES);
      }
      valueHead.drain(this::write);
    }
    write(recordValue);
    pending.writeSignedVarLong(headerCount);
    pending.write(headers.slice());
    headers.setLength(0);
    headerCount = 0;
    if (pending.length() >= FLUSH_BYTES) {
      flush();
    }
  }

  /** As {@link #add}, with one piece of the value open at a time. */
  void addPacked(@Nullable Slice recordKey, @Nullable PackedBytes recordValue) {
    if (recordValue == null || recordValue.isInOnePiece()) {
      add(recordKey, recordValue == null ? null : recordValue.whole());
    } else {
      valueHead.append(recordValue);
      add(recordKey, Slice.utf8(""));
    }
  }

  public EncodedBatch build() {
    flush();
    try {
      compressor.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isZstandard()) {
      ZstandardFrame.stateSize(
          batch.buffer(), DefaultRecordBatch.RECORD_BATCH_OVERHEAD, plainBytes);
    }
    return new EncodedBatch(batch.buffer().flip(), records, compression.type());
  }

  private boolean isZstandard() {
    return compression.type() == CompressionType.ZSTD;
  }

  private static int sizeOf(int length) {
    return ByteUtils.sizeOfVarint(length) + Math.max(0, length);
  }

  private void write(@Nullable Slice bytes) {
    if (bytes == null) {
      return;
    }
    if (bytes.length() < FLUSH_BYTES) {
      pending.write(bytes);
    } else {
      flush();
      compress(bytes);
    }
  }

  private void flush() {
    compress(pending.slice());
    pending.setLength(0);
  }

  private void compress(Slice bytes) {
    // Left to itself the stream grows by a tenth at a time, and copies everything each time.
    if (batch.remaining() < Math.min(bytes.length(), FLUSH_BYTES)) {
      // Rows usually shrink to a third. There is no room to guess wrong about a large one.
      boolean shrinks = !compression.equals(Compression.NONE) && bytes.length() < 2 * FLUSH_BYTES;
      int guess = shrinks ? expectedBytes / 3 + FLUSH_BYTES : expectedBytes;
      batch.ensureRemaining(Math.max(guess - batch.position(), batch.position() / 2));
    }
    plainBytes = Math.addExact(plainBytes, bytes.length());
    try {
      compressor.write(bytes.array(), bytes.offset(), bytes.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
