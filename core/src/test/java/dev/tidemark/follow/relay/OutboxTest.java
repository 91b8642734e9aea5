package dev.tidemark.follow.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutboxTest {
  private static final int HUGE = 100;

  private final Journal journal = new Journal();

  @TempDir Path spills;

  /** Each batch is one byte: its number among its shard's. */
  private static final class Journal implements JournalWriter {
    final List<List<Integer>> shards = List.of(new ArrayList<>(), new ArrayList<>());
    long durable;

    @Override
    public int shards() {
      return shards.size();
    }

    @Override
    public Stream<Slice> newestFirst(int shard) {
      return Stream.empty();
    }

    @Override
    public void append(int shard, byte[] batch) {
      shards.get(shard).add(batch[0] & 0xFF);
    }

    @Override
    public boolean hasBacklog() {
      return shards.stream().mapToInt(List::size).sum() - durable >= 16;
    }

    @Override
    public void awaitDurable() {
      assertThat(shards).as("what it waits for").allMatch(List::isEmpty);
    }

    @Override
    public long durable() {
      return durable;
    }

    @Override
    public void close() {}
  }

  @Test
  void otherShardsPassAHugeTransactionAndNothingBehindItCountsAsDurable() {
    try (Outbox outbox = new Outbox(journal, spills)) {
      appendHuge(outbox, 10, 0);
      outbox.append(0, new byte[] {(byte) HUGE}, Cursor.after(11));
      outbox.append(1, new byte[] {0}, Cursor.after(11));
      int direct = journal.shards.get(0).size();

      assertThat(direct).isLessThan(HUGE / 2);
      assertThat(journal.shards.get(1)).containsExactly(0);
      while (journal.durable < outbox.appends()) {
        assertThat(outbox.durable()).isLessThanOrEqualTo(direct);
        journal.durable++;
        outbox.pump();
      }
      assertThat(outbox.durable()).isEqualTo(HUGE + 2);
      assertThat(journal.shards.get(0)).hasSize(HUGE + 1).isSorted();
    }
  }

  @Test
  void theJournalIsFedWhileTheHugeTransactionIsStillComing() {
    try (Outbox outbox = new Outbox(journal, spills)) {
      for (int part = 1; part < HUGE; part++) {
        journal.durable = part / 2;
        outbox.append(0, new byte[] {(byte) part}, new Cursor(10, part));
      }
      assertThat(outbox.isHolding()).isTrue();
      assertThat(journal.shards.get(0)).hasSizeGreaterThan(HUGE / 2).isSorted();
    }
  }

  @Test
  void aShardThatKeepsTheJournalBusyDoesNotStarveIt() {
    try (Outbox outbox = new Outbox(journal, spills)) {
      appendHuge(outbox, 10, 0);
      for (int pos = 11; pos < 11 + 2 * HUGE; pos++) {
        outbox.append(1, new byte[256 << 10], Cursor.after(pos));
        outbox.pump();
      }

      assertThat(journal.shards.get(0)).hasSize(HUGE).isSorted();
    }
  }

  @Test
  void theDiskHoldsOneHugeTransactionAtATime() {
    try (Outbox outbox = new Outbox(journal, spills)) {
      appendHuge(outbox, 10, 0);
      appendHuge(outbox, 11, HUGE);

      assertThat(journal.shards.get(0)).isSorted().contains(HUGE - 1);
    }
  }

  @Test
  void aTablesStartEndsItsBatchSoThatItsMergerCanSaveIt() {
    Capture capture = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
    Batch.Lineage lineage = Fixtures.lineage(1, 2, 3, 4, 5);
    try (Outbox outbox = new Outbox(journal, spills)) {
      Router router =
          new Router(
              new Batcher(outbox, List.of(lineage, lineage), 0, 1 << 20, _ -> List.of(), () -> {}),
              _ -> true,
              2,
              List.of(),
              new Deals(
                  new LatestProgress(),
                  _ -> true,
                  new JournaledStarts(_ -> Stream.empty(), 1, 0),
                  1,
                  0));
      List<Mark> marks =
          List.of(new Mark.PauseAll(false), Fixtures.start(capture, 1, 0, false, 0, 0));
      List<Integer> batches = new ArrayList<>();
      for (Mark mark : marks) {
        router.begin(10 + batches.size(), 5, 0);
        router.mark(Slice.of(mark.encode()));
        router.commit();
        batches.add(journal.shards.get(0).size());
      }
      assertThat(batches).containsExactly(0, 1);
    }
  }

  private static void appendHuge(Outbox outbox, long pos, int first) {
    for (int part = 1; part <= HUGE; part++) {
      Cursor to = part < HUGE ? new Cursor(pos, part) : Cursor.after(pos);
      outbox.append(0, new byte[] {(byte) (first + part - 1)}, to);
    }
  }
}
