package dev.tidemark.merge.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.merger.MemoryWindowStore;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.row.RowHasher;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DividedBucketsTest {
  private final Random random = new Random(1);
  private final MemoryWindowStore store = new MemoryWindowStore();

  /** By hash, the transactions that have changed it, in order. */
  private final NavigableMap<Long, List<Long>> changes = new TreeMap<>();

  private long txid;
  private SpillManager spills;
  private WindowArchive archive;
  private WindowBuffer backlog;
  private DividedBuckets buckets;

  @BeforeEach
  void open(@TempDir Path directory) {
    spills = new SpillManager(128 << 10, directory);
    takeOver(null);
  }

  @AfterEach
  void close() {
    buckets.close();
    backlog.close();
    archive.close();
  }

  /** With whole buckets, each of these chunks would read sixteen times its share. */
  @Test
  void manyNarrowChunksReadEachChangeOnce() {
    change(30_000, LongStream.generate(() -> random.nextLong(RowHasher.LIMIT)));
    spills.spill(backlog);

    long visits = 0;
    for (int stretch = 0; stretch < 4096; stretch++) {
      visits += assertFound(ScanLayout.stretch(stretch, 4096));
    }
    assertThat(visits).isEqualTo(30_000);
  }

  @Test
  void aRowsChangesKeepTheirOrderThroughATakeoverAndSpillsBetweenChunks() {
    long width = RowHasher.LIMIT / 100;
    long[] hashes = random.longs(500, 0, width).toArray();
    for (int round = 1; round <= 200; round++) {
      change(300, LongStream.generate(() -> hashes[random.nextInt(hashes.length)]));
      if (round == 50) {
        archive.extend(backlog, txid);
        WindowArchive.Saved saved = archive.save();
        close();
        takeOver(saved);
      }
      long from = random.nextLong(width);
      assertFound(new Chunk(Range.ALL, from, from + 1 + random.nextLong(width / 8)));
    }
  }

  private void takeOver(WindowArchive.Saved saved) {
    archive = new WindowArchive(spills, store, saved);
    backlog = new WindowBuffer(spills);
    buckets = new DividedBuckets(spills, archive, backlog);
  }

  private void change(int count, LongStream hashes) {
    hashes
        .limit(count)
        .forEach(hash -> {
          txid++;
          backlog.add(txid, hash, txid, 1, Slice.utf8("row " + txid));
          changes.computeIfAbsent(hash, _ -> new ArrayList<>()).add(txid);
        });
  }

  /** Returns how many changes were visited, the chunk's or not. */
  private long assertFound(Chunk chunk) {
    NavigableMap<Long, List<Long>> found = new TreeMap<>();
    assertThat(archive.fetch(1, chunk)).isTrue();
    buckets.scan(
        1,
        chunk,
        (hash, changedBy, _, image) -> {
          assertThat(image.text()).isEqualTo("row " + changedBy);
          found.computeIfAbsent(hash, _ -> new ArrayList<>()).add(changedBy);
        });
    assertThat(found.subMap(chunk.fromHash(), chunk.toHash()))
        .isEqualTo(changes.subMap(chunk.fromHash(), chunk.toHash()));
    return found.values().stream().mapToLong(List::size).sum();
  }
}
