package dev.tidemark.source;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a tail keeps of a transaction until its commit: in memory up to a limit, and then in a file,
 * which exists only while it holds something. The source says what the fields mean.
 *
 * <pre>
 * event = kind: 1 byte | varint relation | number: 4 | sized first | sized second
 * </pre>
 */
public final class HeldEvents implements AutoCloseable {
  private static final int MEMORY_BYTES = 2 << 20;

  /** Slices are valid only during the call. */
  public interface Visitor {
    void visit(int kind, long relation, int number, @Nullable Slice first, @Nullable Slice second);
  }

  private final Path directory;

  /** Volatile because another thread may close the tail. */
  private volatile @Nullable SpillFile file;

  private ByteWriter events = new ByteWriter(0);

  public HeldEvents(Path directory) {
    this.directory = directory;
  }

  public void add(
      int kind, long relation, int number, @Nullable Slice first, @Nullable Slice second) {
    events.reserve(
        40 + (first == null ? 0 : first.length()) + (second == null ? 0 : second.length()));
    events.writeByte(kind);
    events.writeVarLong(relation);
    events.writeInt(number);
    events.writeSized(first);
    events.writeSized(second);
    if (events.length() > 2 * MEMORY_BYTES) {
      spill();
      events = new ByteWriter(0);
    } else if (events.length() > MEMORY_BYTES) {
      spill();
      events.setLength(0);
    }
  }

  /** Gives the events in order, and forgets them. */
  public void drain(Visitor visitor) {
    SpillFile source = file;
    if (source != null) {
      try (source) {
        for (SpillFile.Blocks blocks = source.blocksFrom(0); blocks.hasNext(); ) {
          read(blocks.next(), visitor);
        }
        file = null;
      } catch (UncheckedIOException e) {
        throw failure(e);
      }
    }
    read(events.slice(), visitor);
    events.setLength(0);
  }

  /** Later calls fail, so that a transaction is never delivered without its spilled part. */
  @Override
  public void close() {
    SpillFile open = file;
    if (open != null) {
      open.close();
    }
  }

  private void spill() {
    try {
      SpillFile target = file;
      if (target == null) {
        target = new SpillFile(directory);
        file = target;
      }
      target.append(events.slice());
    } catch (UncheckedIOException e) {
      throw failure(e);
    }
  }

  private static void read(Slice block, Visitor visitor) {
    for (ByteReader in = new ByteReader(block); in.hasMore(); ) {
      visitor.visit(in.readByte(), in.readVarLong(), in.readInt(), in.readSized(), in.readSized());
    }
  }

  private static SourceException failure(UncheckedIOException cause) {
    return new SourceException("cannot keep a large transaction: " + cause.getMessage(), cause);
  }
}
