package dev.tidemark.row;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counted rows in memory, packed into pages with no object per row.
 *
 * <pre>
 * entry = hash: 8 bytes | count: 8 bytes | length: 4 bytes | image
 * key   = the hash's leading bits | page number | offset in the page
 * </pre>
 *
 * Sorting the keys as plain numbers orders all but the few entries whose hashes begin alike.
 */
final class Arena {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private static final int COUNT_AT = 8;
  private static final int LENGTH_AT = 16;
  private static final int IMAGE_AT = 20;
  private static final int OFFSET_BITS = 16;
  private static final int PAGE_BYTES = 1 << OFFSET_BITS;
  private static final int FIRST_PAGE_BYTES = 512;

  /** An entry's key, and the room to sort it in. */
  private static final int KEY_BYTES = 12;

  private byte[][] pages = new byte[2][];
  private int[] filled = new int[2];
  private int pageCount;
  private int entries;
  private int lastOffset;
  private long bytes;

  /** The entries with non-zero counts, in order; null if rows were added since the last sort. */
  private long @Nullable [] keys;

  private int keyCount;
  private long placeMask;
  private long liveBytes;

  long bytes() {
    return bytes;
  }

  void add(long hash, Slice image, long count) {
    keys = null;
    if (entries > 0) {
      byte[] page = pages[pageCount - 1];
      if ((long) LONG.get(page, lastOffset) == hash && image(page, lastOffset).equals(image)) {
        LONG.set(page, lastOffset + COUNT_AT, count(page, lastOffset) + count);
        return;
      }
    }
    int size = IMAGE_AT + image.length();
    if (pageCount == 0 || size > pages[pageCount - 1].length - filled[pageCount - 1]) {
      addPage(size);
    }
    byte[] page = pages[pageCount - 1];
    lastOffset = filled[pageCount - 1];
    LONG.set(page, lastOffset, hash);
    LONG.set(page, lastOffset + COUNT_AT, count);
    INT.set(page, lastOffset + LENGTH_AT, image.length());
    System.arraycopy(image.array(), image.offset(), page, lastOffset + IMAGE_AT, image.length());
    filled[pageCount - 1] += size;
    entries++;
    bytes += KEY_BYTES;
  }

  /** Orders the entries and sums equal ones. Returns the bytes that the remaining ones need. */
  long sort() {
    if (keys == null) {
      long[] all = unsortedKeys();
      Arrays.sort(all);
      keyCount = 0;
      liveBytes = 0;
      for (int from = 0, to; from < all.length; from = to) {
        to = from + 1;
        while (to < all.length && ((all[to] ^ all[from]) & ~placeMask) == 0) {
          to++;
        }
        if (to - from == 1) {
          all[keyCount++] = all[from];
        } else {
          sortTie(all, from, to, new long[(to - from) / 2]);
          sumTie(all, from, to);
        }
      }
      keys = all;
      forEachEntry(
          (page, offset) -> liveBytes += KEY_BYTES + IMAGE_AT + length(pages[page], offset));
    }
    return liveBytes;
  }

  RowCursor sorted() {
    sort();
    return new Sorted(requireNonNull(keys));
  }

  /** Moves the entries that still count to a new arena, freeing this one's pages on the way. */
  Arena compacted() {
    Arena target = new Arena();
    keys = null;
    forEachEntry((number, offset) -> {
      byte[] page = pages[number];
      target.add((long) LONG.get(page, offset), image(page, offset), count(page, offset));
      for (int done = number - 1; done >= 0 && pages[done].length > 0; done--) {
        pages[done] = new byte[0];
      }
    });
    return target;
  }

  private void addPage(int entryBytes) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, pageCount * 2);
      filled = Arrays.copyOf(filled, pageCount * 2);
    }
    int size = Math.max(entryBytes, Math.clamp(bytes, FIRST_PAGE_BYTES, PAGE_BYTES));
    pages[pageCount++] = new byte[size];
    bytes += size;
  }

  private long[] unsortedKeys() {
    placeMask = (1L << (OFFSET_BITS + Integer.SIZE - Integer.numberOfLeadingZeros(pageCount))) - 1;
    long[] all = new long[entries];
    keyCount = 0;
    forEachEntry((page, offset) -> {
      long hash = (long) LONG.get(pages[page], offset);
      all[keyCount++] = (hash & ~placeMask) | ((long) page << OFFSET_BITS) | offset;
    });
    return keyCount == all.length ? all : Arrays.copyOf(all, keyCount);
  }

  /** Visits the entries with non-zero counts, in the order of adding. */
  private void forEachEntry(Visitor visitor) {
    for (int number = 0; number < pageCount; number++) {
      byte[] page = pages[number];
      for (int offset = 0; offset < filled[number]; offset += IMAGE_AT + length(page, offset)) {
        if (count(page, offset) != 0) {
          visitor.visit(number, offset);
        }
      }
    }
  }

  /** A merge sort, because the JDK sorts no primitives by comparator. Linear on equal rows. */
  private void sortTie(long[] all, int from, int to, long[] scratch) {
    if (to - from < 2) {
      return;
    }
    int half = (to - from) / 2;
    int right = from + half;
    sortTie(all, from, right, scratch);
    sortTie(all, right, to, scratch);
    if (compare(all[right - 1], all[right]) > 0) {
      System.arraycopy(all, from, scratch, 0, half);
      for (int left = 0, out = from; left < half; out++) {
        boolean fromLeft = right == to || compare(scratch[left], all[right]) <= 0;
        all[out] = fromLeft ? scratch[left++] : all[right++];
      }
    }
  }

  private void sumTie(long[] all, int from, int to) {
    for (int index = from; index < to; ) {
      long first = all[index++];
      long sum = count(page(first), offset(first));
      for (; index < to && compare(first, all[index]) == 0; index++) {
        sum += count(page(all[index]), offset(all[index]));
        LONG.set(page(all[index]), offset(all[index]) + COUNT_AT, 0L);
      }
      LONG.set(page(first), offset(first) + COUNT_AT, sum);
      if (sum != 0) {
        all[keyCount++] = first;
      }
    }
  }

  private int compare(long left, long right) {
    int order =
        Long.compare(
            (long) LONG.get(page(left), offset(left)), (long) LONG.get(page(right), offset(right)));
    return order != 0
        ? order
        : image(page(left), offset(left)).compareTo(image(page(right), offset(right)));
  }

  private byte[] page(long key) {
    return pages[(int) ((key & placeMask) >>> OFFSET_BITS)];
  }

  private static int offset(long key) {
    return (int) key & (PAGE_BYTES - 1);
  }

  private static long count(byte[] page, int offset) {
    return (long) LONG.get(page, offset + COUNT_AT);
  }

  private static int length(byte[] page, int offset) {
    return (int) INT.get(page, offset + LENGTH_AT);
  }

  private static Slice image(byte[] page, int offset) {
    return new Slice(page, offset + IMAGE_AT, length(page, offset));
  }

  private interface Visitor {
    void visit(int page, int offset);
  }

  private final class Sorted implements RowCursor {
    private final long[] order;
    private int next;
    private byte[] page = new byte[0];
    private int offset;

    Sorted(long[] order) {
      this.order = order;
    }

    @Override
    public boolean next() {
      if (next == keyCount) {
        return false;
      }
      page = page(order[next]);
      offset = offset(order[next++]);
      return true;
    }

    @Override
    public long hash() {
      return (long) LONG.get(page, offset);
    }

    @Override
    public Slice image() {
      return Arena.image(page, offset);
    }

    @Override
    public long count() {
      return Arena.count(page, offset);
    }
  }
}
