package dev.tidemark.merge.merger;

import dev.tidemark.merge.window.WindowStore;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

public final class MemoryWindowStore implements WindowStore {
  public final NavigableMap<Long, byte[]> blocks = new TreeMap<>();
  public long stepBytes = WindowStore.super.stepBytes();
  public boolean refusing;
  public long fetchedBytes;
  private long endOffset;

  @Override
  public long stepBytes() {
    return stepBytes;
  }

  @Override
  public OptionalLong append(byte[] block) {
    if (refusing) {
      return OptionalLong.empty();
    }
    blocks.put(endOffset, block);
    return OptionalLong.of(endOffset++);
  }

  @Override
  public Optional<byte[]> get(long offset) {
    Optional<byte[]> block = Optional.ofNullable(blocks.get(offset));
    block.ifPresent(bytes -> fetchedBytes += bytes.length);
    return block;
  }

  @Override
  public void trim(long offset) {
    blocks.headMap(offset).clear();
  }
}
