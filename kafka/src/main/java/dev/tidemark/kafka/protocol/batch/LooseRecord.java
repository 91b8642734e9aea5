package dev.tidemark.kafka.protocol.batch;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.PackedBytes;
import dev.tidemark.bytes.PackedReader;
import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A record of output that has been taken out of its batch.
 *
 * <pre>
 * record = sized key | sized value | (sized name | sized value)*
 * </pre>
 */
public record LooseRecord(
    @Nullable Slice key, List<Map.Entry<Slice, Slice>> headers, @Nullable PackedBytes packedValue) {
  /** About what it takes in memory besides its key and value. */
  private static final int OVERHEAD_BYTES = 256;

  /** A value that packs into a few bytes must not pass for one that is too short to compress. */
  private static final int MOST_SHRINKING = 32;

  public LooseRecord(
      @Nullable Slice key, @Nullable Slice value, List<Map.Entry<Slice, Slice>> headers) {
    this(key, headers, value == null ? null : PackedBytes.of(value));
  }

  /** Opens one record at a time. */
  public static void forEach(MemoryRecords sealed, Consumer<LooseRecord> visitor) {
    for (RecordBatch batch : sealed.batches()) {
      StoredRecords.visit(
          batch,
          record -> {
            visitor.accept(of(record));
            return true;
          });
    }
  }

  public static LooseRecord of(StoredRecords.Stored record) {
    return new LooseRecord(record.key(), headers(record.headers()), record.value());
  }

  public static LooseRecord of(ConsumerRecord<byte[], byte[]> record) {
    return new LooseRecord(
        slice(record.key()), slice(record.value()), headers(record.headers().toArray()));
  }

  private static List<Map.Entry<Slice, Slice>> headers(Header[] stored) {
    List<Map.Entry<Slice, Slice>> headers = new ArrayList<>();
    for (Header header : stored) {
      headers.add(Map.entry(Slice.utf8(header.key()), Slice.of(header.value())));
    }
    return headers;
  }

  /** Takes all that is left. */
  public static LooseRecord read(PackedReader in) {
    LooseRecord record = new LooseRecord(whole(in.readSized()), new ArrayList<>(), in.readSized());
    for (ByteReader rest = new ByteReader(in.rest().whole()); rest.hasMore(); ) {
      record.headers.add(
          Map.entry(requireNonNull(rest.readSized()), requireNonNull(rest.readSized())));
    }
    return record;
  }

  /** Opens it whole, which a record of output may be too large for. */
  public @Nullable Slice value() {
    return whole(packedValue);
  }

  /** What the writer has, and then this record. */
  public PackedBytes after(ByteWriter head) {
    head.writeSized(key);
    head.writeVarLong(packedValue == null ? 0 : packedValue.length() + 1L);
    PackedBytes all = PackedBytes.of(head.slice());
    if (packedValue != null) {
      all.append(packedValue);
    }
    ByteWriter tail = new ByteWriter(OVERHEAD_BYTES);
    for (Map.Entry<Slice, Slice> header : headers) {
      tail.writeSized(header.getKey());
      tail.writeSized(header.getValue());
    }
    all.append(PackedBytes.of(tail.slice()));
    return all;
  }

  public void addTo(BatchBuilder batch) {
    headers.forEach(header -> batch.header(header.getKey(), header.getValue()));
    batch.addPacked(key, packedValue);
  }

  /** Zero if it has no such header. */
  public long number(Slice name) {
    return headers.stream()
        .filter(header -> header.getKey().equals(name))
        .mapToLong(header -> Long.parseLong(header.getValue().text()))
        .findFirst()
        .orElse(0);
  }

  public String table() {
    return headers.stream()
        .filter(header -> header.getKey().equals(Headers.TABLE))
        .findFirst()
        .orElseThrow()
        .getValue()
        .text();
  }

  /** About what it would take in memory if it were plain. */
  public long bytes() {
    return bytesBesidesValue() + (packedValue == null ? 0 : packedValue.length());
  }

  /** About what it takes in memory, and so in a compressed batch. */
  public long heldBytes() {
    return bytesBesidesValue()
        + (packedValue == null
            ? 0
            : Math.max(packedValue.heldBytes(), packedValue.length() / MOST_SHRINKING));
  }

  private long bytesBesidesValue() {
    return (long) OVERHEAD_BYTES + (key == null ? 0 : key.length());
  }

  private static @Nullable Slice whole(@Nullable PackedBytes bytes) {
    return bytes == null ? null : bytes.whole();
  }

  private static @Nullable Slice slice(byte @Nullable [] bytes) {
    return bytes == null ? null : Slice.of(bytes);
  }
}
