package dev.tidemark.output;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import dev.tidemark.output.TopicReader.Stored;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A shared partition's records on disk, sorted by table, so that many tables can be read back for
 * the price of one pass. A table that takes too much of the room is left out. For one thread.
 *
 * <pre>
 * block = (varint offset | signed varint last seq | signed varint pos | sized value)*
 * </pre>
 */
public final class SortedPartition implements AutoCloseable {
  private static final int PENDING_BYTES = 1 << 20;

  /** At most this many tables can exceed their share of a partition that would fit. */
  private static final int SHARES = 16;

  private static final class Table {
    final ByteWriter blockOffsets = new ByteWriter(8);
    ByteWriter pending = new ByteWriter(0);
    long bytes;
    boolean leftOut;
  }

  private final SpillFile file;
  private final long roomBytes;
  private final Map<Slice, Table> tables = new HashMap<>();
  private long pendingBytes;
  private long nextOffset;

  public SortedPartition(Path directory, long roomBytes) {
    file = new SpillFile(directory);
    this.roomBytes = roomBytes;
  }

  /** The offset from which records are yet to be added. */
  public long nextOffset() {
    return nextOffset;
  }

  /** In the partition's order. */
  public void add(Stored record) {
    nextOffset = record.offset() + 1;
    Slice name = record.table();
    if (name == null) {
      return;
    }
    Table table = tables.computeIfAbsent(name, _ -> new Table());
    int valueBytes = record.value() == null ? 0 : record.value().length();
    table.bytes += valueBytes;
    table.leftOut |=
        table.bytes > roomBytes / SHARES || file.size() > roomBytes || valueBytes > PENDING_BYTES;
    if (table.leftOut) {
      return;
    }
    pendingBytes -= table.pending.length();
    table.pending.writeVarLong(record.offset());
    table.pending.writeSignedVarLong(record.lastSeq());
    table.pending.writeSignedVarLong(record.pos());
    table.pending.writeSized(record.value());
    pendingBytes += table.pending.length();
    if (pendingBytes > PENDING_BYTES) {
      tables.values().forEach(this::flush);
      pendingBytes = 0;
    }
  }

  /** Whether it has all of the table's records that were added. */
  public boolean holds(Slice name) {
    Table table = tables.get(name);
    return table == null || !table.leftOut;
  }

  /** Visits the table's records from this offset, until the visitor returns false. */
  public void read(Slice name, long fromOffset, Predicate<Stored> visitor) {
    Table table = tables.getOrDefault(name, new Table());
    Predicate<Stored> wanted = record -> record.offset() < fromOffset || visitor.test(record);
    for (ByteReader offsets = new ByteReader(table.blockOffsets.slice()); offsets.hasMore(); ) {
      if (!visit(name, file.blocksFrom(offsets.readVarLong()).next(), wanted)) {
        return;
      }
    }
    visit(name, table.pending.slice(), wanted);
  }

  @Override
  public void close() {
    file.close();
  }

  private void flush(Table table) {
    if (table.pending.length() > 0) {
      table.blockOffsets.writeVarLong(file.size());
      file.append(table.pending.slice());
      table.pending = new ByteWriter(0);
    }
  }

  private static boolean visit(Slice name, Slice block, Predicate<Stored> visitor) {
    for (ByteReader in = new ByteReader(block); in.hasMore(); ) {
      if (!visitor.test(
          new Stored(
              in.readVarLong(),
              name,
              in.readSignedVarLong(),
              in.readSignedVarLong(),
              in.readSized()))) {
        return false;
      }
    }
    return true;
  }
}
