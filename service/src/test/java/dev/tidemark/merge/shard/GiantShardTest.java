package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.load.OrderRows;
import dev.tidemark.merge.merger.MemoryWindowStore;
import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.Output;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One shard copies 250 tables side by side, each cut into 256 regions, from chunks that are empty
 * and arrive out of order. The journal is made up as it is read, so it takes no memory.
 */
class GiantShardTest implements ShardLog {
  private static final int TABLES = 250;
  private static final int REGIONS = 256;
  private static final int OUT_OF_ORDER = 8;
  private static final long FIRST_ID = 1_000_000_000;

  /** Starts, one heartbeat, and regions. Each later offset holds one chunk's two marks. */
  private static final int PREAMBLE = 2 * TABLES + 1;

  private final List<Capture> tables =
      IntStream.range(0, TABLES).mapToObj(GiantShardTest::capture).toList();
  private final WindowStore windowStore = new MemoryWindowStore();
  private long offset;
  private long endOffset;
  private long mergedPos;
  private long nowMillis;
  private byte[] place;
  private byte[] state;
  private int largestStateBytes;
  private int uncovered;

  @TempDir Path spills;

  @Test
  void theCheckpointFollowsTheTablesAndNotTheChunks() {
    copy(20_000);
  }

  @Test
  @Tag("long")
  void theCheckpointFollowsTheTablesAtAMillionChunks() {
    copy(1_000_000);
  }

  private void copy(int chunks) {
    long idleBytes = heapBytes();
    long heldBytes;
    int uncoveredBefore;
    try (ShardRunner first = takeOver()) {
      mergeTo(first, PREAMBLE + chunks - 100);
      nowMillis += 60_000;
      first.step(nowMillis);
      mergeTo(first, PREAMBLE + chunks);
      heldBytes = heapBytes() - idleBytes;
      uncoveredBefore = uncovered;
    }
    uncovered = 0;
    long startNanos = System.nanoTime();
    try (ShardRunner second = takeOver()) {
      mergeTo(second, endOffset);
      System.out.printf(
          "%,d chunks: checkpoint %,d bytes at most, heap %,d KB, takeover %d ms%n",
          chunks, largestStateBytes, heldBytes >> 10, (System.nanoTime() - startNanos) / 1_000_000);
    }
    assertThat(uncovered).isPositive().isEqualTo(uncoveredBefore);
    assertThat(Checkpoint.decode(Slice.of(state)).merger().lanes()).hasSize(TABLES);
    assertThat(largestStateBytes).isLessThan(TABLES * (8 << 10));
  }

  private ShardRunner takeOver() {
    mergedPos = 0;
    Planning planning =
        (copies, pos, _, _) -> {
          mergedPos = pos;
          if (pos == lastPos(endOffset - 1)) {
            uncovered = copies.stream().mapToInt(copy -> copy.uncovered().size()).sum();
          }
        };
    return new ShardRunner(0, this, planning, 4 << 20, spills);
  }

  private void mergeTo(ShardRunner runner, long end) {
    endOffset = end;
    while (mergedPos < lastPos(end - 1)) {
      runner.step(nowMillis += 20);
    }
  }

  private List<Mark> marksAt(long at) {
    if (at < TABLES) {
      return List.of(Fixtures.start(tables.get((int) at), 1, 0, false, 0, 0));
    }
    Token token = new Token(lastPos(at) + 1, List.of());
    if (at == TABLES) {
      return List.of(new Mark.Heartbeat(token, lastPos(at - 1)));
    }
    int table = (int) ((at - 1) % TABLES);
    Placement placement = tables.get(table).placement();
    long generation = lastPos(table);
    if (at < PREAMBLE) {
      List<List<String>> bounds =
          IntStream.rangeClosed(1, REGIONS).mapToObj(region -> bound(16L * region)).toList();
      return List.of(new Mark.Regions(placement, generation, bounds));
    }
    long chunk = ((at - PREAMBLE) / TABLES * 3) % OUT_OF_ORDER;
    chunk += (at - PREAMBLE) / TABLES / OUT_OF_ORDER * OUT_OF_ORDER;
    Range range = new Range(bound(chunk), bound(chunk + 1));
    List<Staged> staged = List.of(Staged.NOTHING);
    return List.of(
        new Mark.Low(placement, generation, at, range),
        new Mark.High(placement, generation, at, token, Chunk.of(range), staged, false, true));
  }

  private Journaled batchAt(long at) {
    BatchBuilder builder = new BatchBuilder();
    List<Mark> marks = marksAt(at);
    long pos = lastPos(at) - marks.size();
    for (Mark mark : marks) {
      pos++;
      builder.begin(pos, pos, 1);
      builder.mark(1, Slice.of(mark.encode()));
      builder.commit();
    }
    Batch.Lineage lineage = Fixtures.lineage(1, 0, 0, 0, 0);
    Cursor from = Cursor.after(lastPos(at - 1));
    return new Journaled(at, Slice.of(builder.finish(lineage, 0, from, Cursor.after(pos), 0)));
  }

  private static long lastPos(long at) {
    return 2 * at + 2;
  }

  private static List<String> bound(long chunk) {
    return List.of(Long.toString(FIRST_ID + 20_000 * chunk));
  }

  private static Capture capture(int index) {
    TableName name = new TableName("public", "orders_" + index);
    Placement placement = new Placement(name, "shared", true, List.of(0));
    Capture like = OrderRows.capture(placement, Format.JSON);
    List<Column> columns = new ArrayList<>(like.shape().columns());
    columns.set(
        0, new Column("id", "bigint", Column.Kind.INTEGER, Column.Order.NUMBER, false, List.of()));
    Shape shape = new Shape(name, index + 1, 1, columns, List.of(0), List.of());
    return new Capture(shape, placement, like.settings(), List.of(0));
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @Override
  public Optional<Saved> recover() {
    return Optional.ofNullable(state).map(saved -> new Saved(Slice.of(saved), Slice.of(place)));
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    return Optional.empty();
  }

  @Override
  public void commitPart(byte[] place) {
    throw new AssertionError("no transaction here takes that long");
  }

  @Override
  public int commitGapMillis() {
    return 0;
  }

  @Override
  public int patienceMillis() {
    return Integer.MAX_VALUE;
  }

  @Override
  public void seek(long target) {
    offset = Math.max(0, target);
  }

  @Override
  public List<Journaled> poll(int waitMillis) {
    List<Journaled> batches = new ArrayList<>();
    while (offset < endOffset && batches.size() < 1000) {
      batches.add(batchAt(offset++));
    }
    return batches;
  }

  @Override
  public void checkOwner() {}

  @Override
  public StagingReader staging() {
    return _ -> Optional.empty();
  }

  @Override
  public WindowStore windowStore() {
    return windowStore;
  }

  @Override
  public Output output() {
    return new MutedOutput();
  }

  @Override
  public void commit(byte[] newPlace, byte[] newState, ShardProgress progress) {
    place = newPlace;
    state = newState == null ? state : newState;
    largestStateBytes = Math.max(largestStateBytes, newState == null ? 0 : newState.length);
  }

  @Override
  public void trim(long journalOffset, Map<Integer, Long> stagingOffsets) {}

  @Override
  public void close() {}
}
