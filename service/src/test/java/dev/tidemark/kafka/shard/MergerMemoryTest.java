package dev.tidemark.kafka.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.PendingBatches;
import dev.tidemark.merge.merger.MemoryWindowStore;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares what a merger and its output keep alive in the heap with the merger's budget. */
class MergerMemoryTest {
  private static final long BUDGET_BYTES = 1 << 20;

  /** Besides the budget, there are a batch of output and the noise of the measurement. */
  private static final long MOST_BYTES = 12 << 20;

  private static final long UNFOLLOWED_RELATION = 1_000_000;

  @TempDir private Path spills;

  /** So it is when a table's other lanes have most of its rows. */
  @ParameterizedTest
  @CsvSource({"JSON, true", "JSON, false", "DEBEZIUM, true", "ARROW, true"})
  void aFewRowsOfEachBatchDoNotKeepThoseBatchesAlive(Format format, boolean isLive) {
    Slice other = Samples.image("0", "x".repeat(500_000));
    try (Shard shard = new Shard(BUDGET_BYTES, 1, format, isLive)) {
      long idleBytes = heapBytes();
      shard.begin();
      for (int round = 0; round < 200; round++) {
        shard.merge(batch -> {
          batch.row(++shard.number, 1, 1, null, Samples.image("1", "a"));
          batch.row(++shard.number, 1, 1, null, Samples.image("2", "b"));
          batch.row(++shard.number, UNFOLLOWED_RELATION, 1, null, other);
        });
      }

      assertThat(heapBytes() - idleBytes).isLessThan(MOST_BYTES);
      shard.commit();
      assertThat(shard.merger.emitted()).isEqualTo(400);
    }
  }

  @ParameterizedTest
  @CsvSource({"ARROW, 300, 200, 1000", "JSON, 4000, 2, 8000"})
  void changesThatWaitInManyLanesKeepToTheBudgetAndGiveTheSameRecords(
      Format format, int tables, int rounds, int rowBytes) {
    long[] checksums = new long[2];
    for (int run = 0; run < 2; run++) {
      try (Shard shard = new Shard(run == 0 ? BUDGET_BYTES : 1L << 40, tables, format, true)) {
        shard.begin();
        shard.updateEach(0, 1);
        long idleBytes = heapBytes();
        for (int round = 1; round <= rounds; round++) {
          shard.updateEach(round, rowBytes);
        }
        assertThat(heapBytes() - idleBytes < MOST_BYTES).isEqualTo(run == 0);
        shard.commit();
        checksums[run] = shard.checksum.getValue();
      }
    }
    assertThat(checksums[0]).isNotZero().isEqualTo(checksums[1]);
  }

  /** Log that was written while no node ran has no heartbeats, so the windows keep all of it. */
  @Test
  void anOutageInTheCopyOfManyTablesKeepsToTheBudget() {
    try (Shard shard = new Shard(BUDGET_BYTES, 500, Format.JSON, false)) {
      long idleBytes = heapBytes();
      for (int round = 0; round < 1000; round++) {
        shard.begin();
        shard.updateEach(round, 40);
        shard.commit();
      }

      assertThat(shard.merger.spilledBytes()).isGreaterThan(40 << 20);
      assertThat(heapBytes() - idleBytes).isLessThan(MOST_BYTES);
    }
  }

  /** A commit to a table with many lanes reaches all of its shards, if only with no row. */
  @Test
  void theCommitsOfAnOutageTakeLittleRoomInEachOfManyShards() {
    List<Shard> shards =
        Stream.generate(() -> new Shard(BUDGET_BYTES, 1, Format.JSON, true)).limit(48).toList();
    long idleBytes = heapBytes();
    for (Shard shard : shards) {
      for (int round = 0; round < 30_000; round++) {
        shard.begin();
        shard.commit();
      }
    }

    assertThat(heapBytes() - idleBytes).isLessThan(MOST_BYTES);
    shards.forEach(Shard::close);
  }

  /** Every shard may be in the middle of one, waiting for Kafka. */
  @Test
  void aParsedBatchOfShortRowsTakesLittleMoreThanItsBytes() {
    BatchBuilder batch = new BatchBuilder();
    for (int number = 1; number <= 1_000_000; number++) {
      batch.row(number, 1, 1, null, Samples.image("" + number));
    }
    byte[] stored =
        batch.finish(Fixtures.lineage(0, 0, 0, 0, 0), 0, Cursor.after(1), Cursor.after(2), 0);
    long idleBytes = heapBytes();

    List<Entry> entries = BatchParser.parse(Slice.of(stored)).entries();

    assertThat(heapBytes() - idleBytes).isLessThan(stored.length);
    assertThat(entries).hasSize(1_000_000);
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** Its tables have the relations from one up, and are live or wait for their copy. */
  private final class Shard implements PendingBatches.Outlet, AutoCloseable {
    final Merger merger;
    final CRC32C checksum = new CRC32C();
    long number;
    private final PendingBatches pending =
        new PendingBatches(this, Compression.NONE, Runnable::run, () -> 1 << 20);
    private final int tables;
    private long pos = 100;

    Shard(long budgetBytes, int tables, Format format, boolean areLive) {
      this.tables = tables;
      var output =
          new KafkaOutput(
              pending, new TopicPartition("early", 0), new TopicPartition("schemas", 0), _ -> {});
      merger =
          new Merger(
              0,
              MergerState.EMPTY,
              _ -> Optional.empty(),
              new MemoryWindowStore(),
              output,
              budgetBytes,
              spills);
      List<Capture> captures =
          IntStream.rangeClosed(1, tables).mapToObj(table -> capture(table, format)).toList();
      long generation = pos + 1;
      mark(captures.stream().map(table -> Fixtures.start(table, 0, 0, false, 0, 0)));
      Token token = new Token(pos + 2, List.of());
      mark(Stream.of(new Mark.Heartbeat(token, generation)));
      if (areLive) {
        List<Placement> all = captures.stream().map(Capture::placement).toList();
        List<Staged> none = List.of(Staged.NOTHING);
        mark(all.stream().map(table -> new Mark.Low(table, generation, 1, Range.ALL)));
        mark(
            all.stream()
                .map(table ->
                    new Mark.High(
                        table, generation, 1, token, Chunk.of(Range.ALL), none, false, true)));
      }
      assertThat(merger.report(pos, true).lanes())
          .hasSize(tables)
          .allMatch(lane -> lane.state() == (areLive ? TableState.LIVE : TableState.COPYING));
      checksum.reset();
    }

    private static Capture capture(int relation, Format format) {
      Capture like = Samples.capture(Samples.placement("p", "t" + relation, 0), format);
      Shape shape = like.shape();
      return like.with(
          new Shape(shape.name(), relation, 1, shape.columns(), shape.key(), List.of()), List.of());
    }

    private void mark(Stream<? extends Mark> marks) {
      begin();
      marks.forEach(mark -> merger.accept(new Entry.Marked(++number, mark)));
      commit();
    }

    void begin() {
      pos++;
      number = 0;
      merger.accept(new Entry.Begin(pos, pos, pos * 10_000));
    }

    void updateEach(int round, int rowBytes) {
      Slice before = Samples.image("" + round, "a".repeat(rowBytes / 2));
      Slice after = Samples.image("" + round, "b".repeat(rowBytes / 2));
      merge(batch ->
          IntStream.rangeClosed(1, tables)
              .forEach(relation -> batch.row(++number, relation, 1, before, after)));
    }

    /** Merges a batch of the open transaction. */
    void merge(Consumer<BatchBuilder> rows) {
      BatchBuilder batch = new BatchBuilder();
      Cursor from = new Cursor(pos, number);
      rows.accept(batch);
      byte[] stored =
          batch.finish(Fixtures.lineage(0, 0, 0, 0, 0), 0, from, new Cursor(pos, number), 0);
      BatchParser.parse(Slice.of(stored)).entries().forEach(merger::accept);
      merger.parkHeldChanges();
    }

    void commit() {
      merger.accept(new Entry.Commit());
      pending.flush();
    }

    @Override
    public void write(Collection<PendingBatch> batches) {
      for (PendingBatch batch : batches) {
        batch.forEachRecord(record ->
            record
                .after(new ByteWriter(64))
                .forEach(part -> checksum.update(part.array(), part.offset(), part.length())));
      }
    }

    @Override
    public void commit(Collection<PendingBatch> batches, Runnable then) {
      write(batches);
    }

    @Override
    public void close() {
      merger.close();
    }
  }
}
