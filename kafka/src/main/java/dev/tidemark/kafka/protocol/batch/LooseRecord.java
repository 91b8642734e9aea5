package dev.tidemark.kafka.protocol.batch;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A record of output that has been taken out of its batch.
 *
 * <pre>
 * record = sized key | sized value | (sized name | sized value)*
 * </pre>
 */
public record LooseRecord(
    @Nullable Slice key, @Nullable Slice value, List<Map.Entry<Slice, Slice>> headers) {
  /** About what it takes in memory besides its key and value. */
  private static final int OVERHEAD_BYTES = 256;

  public static List<LooseRecord> allOf(MemoryRecords batch) {
    List<LooseRecord> records = new ArrayList<>();
    batch.records().forEach(record -> records.add(of(record)));
    return records;
  }

  public static LooseRecord of(Record record) {
    return of(record.key(), record.value(), record.headers());
  }

  public static LooseRecord of(ConsumerRecord<byte[], byte[]> record) {
    return of(
        Utils.wrapNullable(record.key()),
        Utils.wrapNullable(record.value()),
        record.headers().toArray());
  }

  private static LooseRecord of(
      @Nullable ByteBuffer key, @Nullable ByteBuffer value, Header[] stored) {
    List<Map.Entry<Slice, Slice>> headers = new ArrayList<>();
    for (Header header : stored) {
      headers.add(Map.entry(Slice.utf8(header.key()), Slice.of(header.value())));
    }
    return new LooseRecord(slice(key), slice(value), headers);
  }

  /** Takes all that is left. */
  public static LooseRecord read(ByteReader in) {
    LooseRecord record = new LooseRecord(in.readSized(), in.readSized(), new ArrayList<>());
    while (in.hasMore()) {
      record.headers.add(Map.entry(requireNonNull(in.readSized()), requireNonNull(in.readSized())));
    }
    return record;
  }

  /** What the writer has and then this record, in parts, so that a large value is not copied. */
  public Slice[] partsAfter(ByteWriter head) {
    head.writeSized(key);
    head.writeVarLong(value == null ? 0 : value.length() + 1L);
    ByteWriter tail = new ByteWriter(OVERHEAD_BYTES);
    for (Map.Entry<Slice, Slice> header : headers) {
      tail.writeSized(header.getKey());
      tail.writeSized(header.getValue());
    }
    return Stream.of(head.slice(), value, tail.slice())
        .filter(Objects::nonNull)
        .toArray(Slice[]::new);
  }

  public void addTo(BatchBuilder batch) {
    headers.forEach(header -> batch.header(header.getKey(), header.getValue()));
    batch.add(key, value);
  }

  public String table() {
    return headers.stream()
        .filter(header -> header.getKey().equals(Headers.TABLE))
        .findFirst()
        .orElseThrow()
        .getValue()
        .text();
  }

  public long bytes() {
    return (long) OVERHEAD_BYTES
        + (key == null ? 0 : key.length())
        + (value == null ? 0 : value.length());
  }

  private static @Nullable Slice slice(@Nullable ByteBuffer bytes) {
    return bytes == null
        ? null
        : new Slice(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
  }
}
