package dev.tidemark.follow.journal;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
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
public final class BatchParts {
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

  private record Open(Key awaited, Slice batch) {}

  private @Nullable Open open;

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
  public Optional<Journaled> join(long offset, @Nullable Slice key, Slice value) {
    Open before = open;
    open = null;
    Key part = Key.of(key).orElse(null);
    if (part == null) {
      return Optional.of(new Journaled(offset, value));
    }
    boolean continues = before != null && before.awaited().equals(part);
    if (!continues && part.index() > 0) {
      return Optional.empty();
    }
    LargeRowLock.acquireIfLarge(part.bytes());
    byte[] batch = before != null && continues ? before.batch().array() : new byte[part.bytes()];
    System.arraycopy(value.array(), value.offset(), batch, part.from(), value.length());
    if (part.next().length() > 0) {
      open = new Open(part.next(), Slice.of(batch));
      return Optional.empty();
    }
    return Optional.of(new Journaled(offset - part.index(), offset + 1, Slice.of(batch)));
  }
}
