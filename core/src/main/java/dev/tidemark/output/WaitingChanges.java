package dev.tidemark.output;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane's changes that wait for more of their transaction. Thousands of lanes can have some at
 * once, so they can be moved to disk. Each block there names the one before, so no memory is needed
 * to find them.
 *
 * <pre>
 * block  = signed varint offset of the block before | change*
 * change = its numbers, as signed varints | sized before | sized after | sized other half
 * </pre>
 */
public final class WaitingChanges {
  /** About what a change and its slices take in memory besides the images' bytes. */
  private static final int OBJECT_BYTES = 176;

  /** A shorter image is copied into the block, which saves a write of its own. */
  private static final int COPIED_BYTES = 32 << 10;

  private static final long NONE = -1;
  private static final List<Change.Origin> ORIGINS = List.of(Change.Origin.values());

  private final ArrayList<Change> held = new ArrayList<>();
  private long heldBytes;
  private @Nullable SpillFile file;
  private long lastBlock = NONE;

  public void add(Change change) {
    held.add(change);
    heldBytes += OBJECT_BYTES + change.imageBytes();
  }

  public boolean isEmpty() {
    return held.isEmpty() && file == null;
  }

  /** About how much memory it holds. */
  public long heldBytes() {
    return heldBytes;
  }

  /** The file must stay the same, and open, until {@link #take}. */
  public void spill(SpillFile to) {
    if (held.isEmpty()) {
      return;
    }
    ByteWriter out = new ByteWriter(256);
    out.writeSignedVarLong(lastBlock);
    List<Slice> parts = new ArrayList<>();
    for (Change change : held) {
      writeNumbers(change, out);
      for (Slice image : Arrays.asList(change.before(), change.after(), change.otherHalf())) {
        if (image == null || image.length() < COPIED_BYTES) {
          out.writeSized(image);
        } else {
          out.writeVarLong(image.length() + 1L);
          parts.add(out.slice());
          parts.add(image);
          out = new ByteWriter(256);
        }
      }
    }
    parts.add(out.slice());
    file = to;
    lastBlock = to.size();
    to.append(parts.toArray(Slice[]::new));
    forgetHeld();
  }

  /** Empties it, and returns the changes in order. */
  public List<Change> take() {
    List<Change> taken = file == null ? List.copyOf(held) : readBack(file);
    file = null;
    forgetHeld();
    return taken;
  }

  private List<Change> readBack(SpillFile from) {
    List<Change> newestFirst = new ArrayList<>(held.reversed());
    while (lastBlock != NONE) {
      ByteReader in = new ByteReader(from.blocksFrom(lastBlock).next());
      lastBlock = in.readSignedVarLong();
      List<Change> block = new ArrayList<>();
      while (in.hasMore()) {
        block.add(read(in));
      }
      newestFirst.addAll(block.reversed());
    }
    return List.copyOf(newestFirst.reversed());
  }

  private void forgetHeld() {
    boolean hasGrown = held.size() > 1;
    held.clear();
    heldBytes = 0;
    if (hasGrown) {
      held.trimToSize();
    }
  }

  private static void writeNumbers(Change change, ByteWriter out) {
    if (change.alteration() != null || change.afterSeq() != null) {
      throw new IllegalArgumentException("neither an alteration nor an early change is spilled");
    }
    out.writeSignedVarLong(change.seq());
    out.writeSignedVarLong(change.pos());
    out.writeSignedVarLong(change.txid());
    out.writeSignedVarLong(change.commitMicros());
    out.writeSignedVarLong(change.number());
    out.writeSignedVarLong(change.origin() == null ? NONE : ORIGINS.indexOf(change.origin()));
  }

  private static Change read(ByteReader in) {
    long seq = in.readSignedVarLong();
    long pos = in.readSignedVarLong();
    long txid = in.readSignedVarLong();
    long micros = in.readSignedVarLong();
    long number = in.readSignedVarLong();
    long index = in.readSignedVarLong();
    Change.Origin origin = index == NONE ? null : ORIGINS.get((int) index);
    return new Change(seq, pos, in.readSized(), in.readSized(), txid, micros, origin)
        .withOtherHalf(in.readSized())
        .numbered(number);
  }
}
