package dev.tidemark.follow.journal;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.HeapRoom;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a large batch into records that every journal takes, and joins them again. Only a part has a
 * key, which is an {@link Envelope} of varints.
 *
 * <pre>
 * key = id of the batch | bytes of the batch | index of the part
 * </pre>
 *
 * <p>Parts count only if they directly follow each other. So no checkpoint lies among them, and
 * what a dead relay has left of a batch is as if it had never been sent.
 */
public final class BatchParts implements AutoCloseable {
  /** Part of the format. */
  public static final int PART_BYTES = 640 << 10;

  private static final int VERSION = 1;

  private record Key(long id, int bytes, int index) {
    static Optional<Key> of(@Nullable Slice key) {
      if (key == null || !Envelope.isIntact(key)) {
        return Optional.empty();
      }
      ByteReader in = new ByteReader(Envelope.open("a part of a journal batch", VERSION, key));
      return Optional.of(new Key(in.readVarLong(), (int) in.readVarLong(), (int) in.readVarLong()));
    }

    Key next() {
      return new Key(id, bytes, index + 1);
    }

    int from() {
      return index * PART_BYTES;
    }

    int length() {
      return Math.min(PART_BYTES, bytes - from());
    }

    Slice encode() {
      ByteWriter out = new ByteWriter(32);
      LongStream.of(id, bytes, index).forEach(out::writeVarLong);
      return Slice.of(Envelope.seal(VERSION, out.slice()));
    }
  }

  private final @Nullable Path spillDirectory;
  private final List<Slice> held = new ArrayList<>();
  private @Nullable SpillFile file;
  private @Nullable Key awaited;

  /** For a reader that has all parts at hand, and so keeps none beyond its step. */
  public BatchParts() {
    spillDirectory = null;
  }

  /** The parts of a large batch wait on disk, as the last may be long in coming, or never come. */
  public BatchParts(Path spillDirectory) {
    this.spillDirectory = spillDirectory;
  }

  /** Gives each part's key and value. No other batch that is on its way may have this id. */
  public static void cut(long id, byte[] batch, BiConsumer<Slice, Slice> parts) {
    for (Key key = new Key(id, batch.length, 0); key.length() > 0; key = key.next()) {
      // A view would keep the whole batch in memory.
      parts.accept(key.encode(), Slice.of(new Slice(batch, key.from(), key.length()).toArray()));
    }
  }

  /** Of how many records the batch is that ends with this key. Zero if none does. */
  public static int endingWith(Slice key) {
    return Key.of(key).map(part -> part.next().length() > 0 ? 0 : part.index() + 1).orElse(1);
  }

  /** Takes a partition's next record, and returns the batch that it completes. */
  public Optional<Journaled> join(Journaled record) {
    Key part = Key.of(record.key()).orElse(null);
    if (part == null) {
      close();
      return Optional.of(record);
    }
    if (!part.equals(awaited)) {
      close();
      if (part.index() > 0) {
        return Optional.empty();
      }
    }
    hold(record.batch(), part.bytes());
    awaited = part.next();
    return awaited.length() > 0
        ? Optional.empty()
        : Optional.of(
            new Journaled(
                record.offset() - part.index(), record.nextOffset(), null, take(part.bytes())));
  }

  /** Forgets the batch that has begun, if any. */
  @Override
  public void close() {
    Optional.ofNullable(file).ifPresent(SpillFile::close);
    file = null;
    awaited = null;
    held.clear();
  }

  private void hold(Slice part, int batchBytes) {
    if (spillDirectory != null && LargeRowLock.isLarge(batchBytes)) {
      file = file == null ? new SpillFile(spillDirectory) : file;
      file.append(part);
    } else {
      LargeRowLock.acquireIfLarge(batchBytes);
      held.add(part);
    }
  }

  private Slice take(int batchBytes) {
    if (file != null) {
      HeapRoom.requireForMerging(batchBytes);
    }
    ByteWriter batch = new ByteWriter(batchBytes);
    held.forEach(batch::write);
    if (file != null) {
      for (SpillFile.Blocks blocks = file.blocksFrom(0); blocks.hasNext(); ) {
        batch.write(blocks.next());
      }
    }
    close();
    return batch.slice();
  }
}
