package dev.tidemark.model.row;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Counted rows in memory, packed into pages with no object per row.
 *
 * <pre>
 * entry = hash: 8 bytes | count: 8 bytes | length: 4 bytes | image
 * key   = the hash's leading 32 bits | page number: 16 bits | offset in the page: 16 bits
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
  private static final long PLACE_MASK = (1L << Integer.SIZE) - 1;
  private static final int NONE = -1;
  private static final int TOUCH_ENTRIES = 32;
  private static final int TOUCH_BYTES = 256;
  private static final int CACHE_LINE_BYTES = 64;

  /** An entry's key, and the room for the keys to grow. */
  private static final int KEY_BYTES = 12;

  private byte[][] pages = new byte[2][];
  private int[] filled = new int[2];
  private int pageCount;

  /** Of the entries with non-zero counts. */
  private long[] keys = new long[8];

  private int keyCount;
  private boolean sorted = true;

  /** Where the last key's entry is in the last page, if no sort has moved that key. */
  private int lastOffset = NONE;

  private long bytes;
  private long liveBytes;

  /** Must stay below 2 GiB, for every page to have a number. */
  long bytes() {
    return bytes;
  }

  void add(long hash, Slice image, long count) {
    if (count == 0 || (lastOffset != NONE && addToLast(hash, image, count))) {
      return;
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
    if (keyCount == keys.length) {
      keys = Arrays.copyOf(keys, keyCount + keyCount / 2);
    }
    keys[keyCount++] = (hash & ~PLACE_MASK) | ((pageCount - 1L) << OFFSET_BITS) | lastOffset;
    sorted = false;
    bytes += KEY_BYTES;
    liveBytes += KEY_BYTES + size;
  }

  /** Orders the entries and sums equal ones. Returns the bytes that the remaining ones need. */
  long sort() {
    if (!sorted) {
      int all = keyCount;
      Arrays.sort(keys, 0, all);
      keyCount = 0;
      for (int from = 0, to; from < all; from = to) {
        to = from + 1;
        while (to < all && ((keys[to] ^ keys[from]) & ~PLACE_MASK) == 0) {
          to++;
        }
        if (to - from == 1) {
          keys[keyCount++] = keys[from];
        } else {
          sortTie(from, to, new long[(to - from) / 2]);
          sumTie(from, to);
        }
      }
      sorted = true;
      lastOffset = NONE;
    }
    return liveBytes;
  }

  RowCursor sorted() {
    sort();
    return unsorted();
  }

  RowCursor unsorted() {
    return new Entries();
  }

  /** Moves the entries that still count to a new arena, freeing this one's pages on the way. */
  Arena compacted() {
    Arena target = new Arena();
    keys = new long[0];
    for (int number = 0; number < pageCount; number++) {
      byte[] page = pages[number];
      pages[number] = new byte[0];
      for (int offset = 0; offset < filled[number]; offset += IMAGE_AT + length(page, offset)) {
        target.add((long) LONG.get(page, offset), image(page, offset), count(page, offset));
      }
    }
    return target;
  }

  /** Copies of a row often come one after another, and then need no entry of their own. */
  private boolean addToLast(long hash, Slice image, long count) {
    byte[] page = pages[pageCount - 1];
    if ((long) LONG.get(page, lastOffset) != hash || !image(page, lastOffset).equals(image)) {
      return false;
    }
    long sum = count(page, lastOffset) + count;
    LONG.set(page, lastOffset + COUNT_AT, sum);
    if (sum == 0) {
      forget(keys[--keyCount]);
      lastOffset = NONE;
    }
    return true;
  }

  private void forget(long key) {
    LONG.set(page(key), offset(key) + COUNT_AT, 0L);
    liveBytes -= KEY_BYTES + IMAGE_AT + length(page(key), offset(key));
  }

  private void addPage(int entryBytes) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, pageCount * 2);
      filled = Arrays.copyOf(filled, pageCount * 2);
    }
    int size = Math.max(entryBytes, Math.clamp(bytes, FIRST_PAGE_BYTES, PAGE_BYTES));
    LargeRowLock.acquireIfLarge(size);
    pages[pageCount++] = new byte[size];
    bytes += size;
  }

  /** A merge sort, because the JDK sorts no primitives by comparator. Linear on equal rows. */
  private void sortTie(int from, int to, long[] scratch) {
    if (to - from < 2) {
      return;
    }
    int half = (to - from) / 2;
    int right = from + half;
    sortTie(from, right, scratch);
    sortTie(right, to, scratch);
    if (compare(keys[right - 1], keys[right]) > 0) {
      System.arraycopy(keys, from, scratch, 0, half);
      for (int left = 0, out = from; left < half; out++) {
        boolean fromLeft = right == to || compare(scratch[left], keys[right]) <= 0;
        keys[out] = fromLeft ? scratch[left++] : keys[right++];
      }
    }
  }

  private void sumTie(int from, int to) {
    for (int index = from; index < to; ) {
      long first = keys[index++];
      long sum = count(page(first), offset(first));
      for (; index < to && compare(first, keys[index]) == 0; index++) {
        sum += count(page(keys[index]), offset(keys[index]));
        forget(keys[index]);
      }
      if (sum == 0) {
        forget(first);
      } else {
        LONG.set(page(first), offset(first) + COUNT_AT, sum);
        keys[keyCount++] = first;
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
    return pages[(int) ((key & PLACE_MASK) >>> OFFSET_BITS)];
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

  private final class Entries implements RowCursor {
    private int next;
    private byte[] page = new byte[0];
    private int offset;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private int touched;

    @Override
    public boolean next() {
      if (next == keyCount) {
        return false;
      }
      if (next % TOUCH_ENTRIES == 0) {
        touchAhead();
      }
      page = page(keys[next]);
      offset = offset(keys[next++]);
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

    /** Entries lie all over the pages. Reading many at once lets their cache misses overlap. */
    private void touchAhead() {
      int sum = 0;
      for (int index = next; index < Math.min(keyCount, next + TOUCH_ENTRIES); index++) {
        byte[] ahead = page(keys[index]);
        int start = offset(keys[index]);
        for (int at = start;
            at < Math.min(ahead.length, start + TOUCH_BYTES);
            at += CACHE_LINE_BYTES) {
          sum += ahead[at];
        }
      }
      touched = sum;
    }
  }
}
