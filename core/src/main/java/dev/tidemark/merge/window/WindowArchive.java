package dev.tidemark.merge.window;

import dev.tidemark.merge.window.ArchiveFormat.Address;
import dev.tidemark.model.chunk.Chunk;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A durable copy of the older changes in one lane's windows.
 *
 * <p>A successor refills windows from the journal before it emits anything, and a scan's window is
 * open for hours. So its changes are stored now and then, sorted by hash, and the journal is needed
 * only from there on. A successor fetches of each part just what its next chunk needs. When parts
 * are cut cannot change the output, as a chunk is given the same halves in the same order.
 */
public final class WindowArchive implements AutoCloseable {
  /** The changes above the part before, up to {@code lastPos}. Its blocks begin at {@code from}. */
  public record Part(long lastPos, long from, Address index) {}

  /** The parts hold all that the windows need up to {@code throughPos}. */
  public record Saved(long throughPos, List<Part> parts) {}

  private final WindowStore store;
  private final Deque<Part> parts = new ArrayDeque<>();

  /** The oldest parts. This owner has the others in its {@link WindowBuffer} still. */
  private final Deque<InheritedPart> inherited = new ArrayDeque<>();

  private long throughPos;

  WindowArchive(SpillManager spills, WindowStore store, @Nullable Saved saved) {
    this.store = store;
    if (saved != null) {
      throughPos = saved.throughPos();
      parts.addAll(saved.parts());
      SharedSpill file = spills.newFile();
      parts.forEach(part -> inherited.add(new InheritedPart(part, store, file)));
      file.release();
    }
  }

  @Nullable Saved save() {
    return throughPos == 0 ? null : new Saved(throughPos, List.copyOf(parts));
  }

  long throughPos() {
    return throughPos;
  }

  boolean hasParts() {
    return !parts.isEmpty();
  }

  /** The first and the last offset that each part has in the store. */
  LongStream offsets() {
    return parts.stream().flatMapToLong(part -> LongStream.of(part.from(), part.index().offset()));
  }

  /** Adds what is new in the buffer, between transactions. If that fails, the journal has it. */
  void extend(WindowBuffer buffer, long pos) {
    ArchiveWriter writer = new ArchiveWriter(store);
    if (buffer.scanUnarchived(writer)) {
      Optional<Part> part = writer.finish(pos);
      if (part.isEmpty()) {
        return;
      }
      parts.add(part.get());
      buffer.markArchived();
    }
    throughPos = pos;
  }

  /** False if the store has lost something that this chunk needs. */
  boolean fetch(long fromPos, Chunk chunk) {
    return needed(fromPos).stream().allMatch(each -> each.fetch(chunk));
  }

  /** As {@link WindowBuffer#scan}, for the older halves that the buffer lacks. */
  void scan(long fromPos, Chunk chunk, WindowBuffer.Visitor visitor) {
    needed(fromPos).forEach(each -> each.scan(chunk, visitor));
  }

  void trim(long pos) {
    while (!parts.isEmpty() && parts.getFirst().lastPos() < pos) {
      parts.removeFirst();
    }
    while (!inherited.isEmpty() && inherited.getFirst().part.lastPos() < pos) {
      inherited.removeFirst().release();
    }
  }

  @Override
  public void close() {
    trim(Long.MAX_VALUE);
  }

  private List<InheritedPart> needed(long fromPos) {
    return inherited.stream().filter(each -> each.part.lastPos() >= fromPos).toList();
  }
}
