package dev.tidemark.follow.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.follow.journal.OtherRuns;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.merge.merger.MemoryWindowStore;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay feeds real mergers. Each change must be one event, however often it is journaled. */
class DealsTest implements JournalWriter {
  private static final int ROWS = 60;
  private static final int TINY_BATCH_BYTES = 32;
  private static final long BOOT = 2;
  private static final Placement TABLE = Samples.placement("p", "t", 0, 1, 2, 0, 1);
  private static final Capture BY_ID = Samples.capture(TABLE, Format.JSON);
  private static final Capture BY_NOTE =
      Samples.capture(TABLE, BY_ID.settings(), BY_ID.shape().columns(), List.of(1));
  private static final long RELATION = BY_ID.shape().relation();

  private final List<Merger> mergers = new ArrayList<>();
  private final LatestProgress progress = new LatestProgress();
  private final long[] lastTransactions = new long[shards()];
  private final Map<Integer, List<Slice>> journal = new HashMap<>();
  private Router router;
  private Batcher batcher;
  private Outbox outbox;
  private Batch latest;
  private long pos = 10;
  private long appends;
  private int journaled;
  private int splitBytes = 1 << 20;
  private boolean isIncluded = true;

  @TempDir Path spills;
  private int batchesRead;

  @BeforeEach
  void startTheTable() {
    for (int shard = 0; shard < shards(); shard++) {
      mergers.add(
          new Merger(
              shard,
              MergerState.EMPTY,
              _ -> Optional.empty(),
              new MemoryWindowStore(),
              new MutedOutput(),
              1 << 20,
              spills));
    }
    beginRelay(BOOT);
    start(BY_ID, 0);
  }

  @Test
  void aShardGetsEveryChangeUntilItHasReportedTheStart() {
    assertThat(insert()).isEqualTo(3 * ROWS);
    report(0, 1);
    assertThat(insert()).isStrictlyBetween(ROWS, 2 * ROWS);
    report(2);
    assertThat(insert()).isEqualTo(ROWS);
  }

  @Test
  void noShardGetsTheRowsOfATableThatIsLeftOutUntilItStartsAgain() {
    leaveOut();
    assertThat(journalsARow()).isFalse();

    beginRelay(BOOT);
    report(0, 1, 2);
    assertThat(journalsARow()).isFalse();

    start(BY_ID, pos);
    report();
    assertThat(journalsARow()).isTrue();
  }

  @Test
  void noShardGetsALeftOutTablesRowsJustAfterTheRelaysStart() {
    leaveOut();
    beginRelay(BOOT);

    assertThat(journalsARow()).isFalse();
  }

  @Test
  void noShardGetsALeftOutTablesRowsWhileItIsBehindOrTheTableIsAltered() {
    leaveOut();
    commit(() -> {});
    beginRelay(BOOT);
    assertThat(journalsARow()).isFalse();

    report(0, 1, 2);
    commit(() -> router.altered(RELATION, new Description.Usable(BY_ID.shape()), false));
    assertThat(journalsARow()).isFalse();
    report(0, 1, 2);
    assertThat(progress.lanes(TABLE)).allMatch(lane -> lane.state() == TableState.RETIRED);
  }

  @Test
  void aStartThatNoReportShowsYetLosesNoChange() {
    leaveOut();
    isIncluded = true;
    start(BY_ID, pos);
    beginRelay(BOOT);

    assertThat(insert()).isEqualTo(3 * ROWS);
  }

  @Test
  void aRelayWhoseConfigStillLeavesATableOutFindsItsUnreportedStartInTheJournal() {
    leaveOut();
    start(BY_ID, pos);
    commit(() -> {});
    beginRelay(BOOT);

    assertThat(insert()).isEqualTo(3 * ROWS);
  }

  @Test
  void anUnreportedStartIsFoundUnderALateBatch() {
    leaveOut();
    start(BY_ID, pos);
    commit(() -> {});
    journal.values().forEach(batches -> batches.add(batches.getFirst()));
    beginRelay(BOOT);

    assertThat(insert()).isEqualTo(3 * ROWS);
  }

  @Test
  void aLaneThatMeetsAChangeWithoutItsValuesAnnouncesAGap() {
    leaveOut();
    start(BY_ID, pos);
    journal.clear();
    beginRelay(BOOT);

    assertThat(journalsARow()).isFalse();
    long withheld = pos;
    report(0, 1, 2);
    assertThat(progress.lanes(TABLE))
        .hasSize(5)
        .allMatch(lane -> lane.state() == TableState.PENDING && lane.eventsTo() < withheld);
  }

  @Test
  void aStartThatTheLanesIgnoreDoesNotMisleadIt() {
    start(BY_NOTE, 0);
    report(0, 1, 2);

    assertThat(insert()).isEqualTo(ROWS);
  }

  @Test
  void aNewKeyTakesEffectAtOnce() {
    report(0, 1, 2);
    start(BY_NOTE, pos);
    report();
    assertThat(insert()).isEqualTo(3 * ROWS);

    report(0, 1, 2);
    commit(() -> router.altered(RELATION, new Description.Usable(BY_ID.shape()), false));
    report();
    assertThat(insert()).isEqualTo(3 * ROWS);
    report(0, 1, 2);
    assertThat(insert()).isEqualTo(ROWS);
  }

  @Test
  void aNewRelayTrustsNoReportFromBeforeItsLog() {
    report(0, 1, 2);
    start(BY_NOTE, pos);
    beginRelay(BOOT);
    report();
    assertThat(insert()).isEqualTo(3 * ROWS);

    report(0, 1, 2);
    assertThat(insert()).isEqualTo(ROWS);
  }

  @Test
  void aLongTransactionJustAfterARelaysStartIsSoonDealtOut() {
    report(0, 1, 2);
    commit(() -> {});
    splitBytes = TINY_BATCH_BYTES;
    beginRelay(BOOT);

    assertThat(insert()).isLessThan(2 * ROWS);
  }

  @Test
  void aLongTransactionDoesNotHaveTheRelayReadTheWholeBacklogOfShardsThatAreBehind() {
    report(0, 1, 2);
    for (int behind = 0; behind < 2_000; behind++) {
      commit(() -> {});
    }
    splitBytes = TINY_BATCH_BYTES;
    beginRelay(BOOT);

    assertThat(insert()).isEqualTo(3 * ROWS);
    assertThat(batchesRead).isBetween(1, 1_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a start", "DDL", "a start that Kafka has lost"})
  void aLongTransactionGoesToEveryShardIfAnOldReportMayBeOutdatedBy(String what) {
    report(0, 1, 2);
    if (what.equals("DDL")) {
      commit(() -> router.altered(RELATION, new Description.Usable(BY_NOTE.shape()), false));
    } else {
      start(BY_NOTE, pos);
    }
    if (what.endsWith("lost")) {
      journal.clear();
    }
    commit(() -> {});
    splitBytes = TINY_BATCH_BYTES;
    beginRelay(BOOT);

    assertThat(insert()).isEqualTo(3 * ROWS);
  }

  /** A shape is given by its columns' ids, and a key by its column's id or by zero for none. */
  @ParameterizedTest
  @CsvSource({
    "2, 1 2 3, 2, true, 1",
    "2, 2 3, 2, true, 1",
    "0, 1 2 3, 0, true, 1",
    "2, 1 2, 1, true, 3",
    "0, 2 3, 0, true, 3",
    "2, 1 2 3, 2, false, 3"
  })
  void aBackfillInTheTransactionOfItsDdlIsDealtOutIfTheLanesKeepTheirColumns(
      int key, String nextIds, int nextKey, boolean evolves, int shardsOfAChange) {
    Shape shape = shape(1, "1 2", key);
    Settings settings = evolves ? evolving() : BY_ID.settings();
    RowHashes hashes = RowHashes.choose(shape, TABLE, List.of());
    start(new Capture(shape, TABLE, settings, List.of(), hashes), pos);
    report(0, 1, 2);
    Shape next = shape(2, nextIds, nextKey);
    long emitted = emitted();
    journaled = 0;

    commit(() -> {
      router.altered(RELATION, new Description.Usable(next), false);
      for (int row = 0; row < ROWS; row++) {
        router.change(RELATION, next.layout(), null, Samples.image("a" + row, "b" + row));
      }
    });

    assertThat(journaled).isEqualTo(shardsOfAChange * ROWS);
    assertThat(emitted() - emitted).isEqualTo(ROWS);
  }

  private static Shape shape(int layout, String ids, int keyId) {
    List<Integer> all = Stream.of(ids.split(" ")).map(Integer::valueOf).toList();
    List<Column> columns =
        all.stream()
            .map(id ->
                new Column(
                    id,
                    "c" + id,
                    "text",
                    Column.Kind.TEXT,
                    Column.Order.NONE,
                    true,
                    List.of(),
                    null))
            .toList();
    List<Integer> key = keyId == 0 ? List.of() : List.of(all.indexOf(keyId));
    return new Shape(TABLE.table(), RELATION, layout, columns, key, List.of());
  }

  private static Settings evolving() {
    return new Settings(
        Format.JSON, false, false, false, false, false, false, null, false, false, false, true);
  }

  @Test
  void aChangeInAnotherLayoutStopsEveryLane() {
    report(0, 1, 2);
    commit(() -> router.change(RELATION, 1, null, Samples.image("1")));
    report(0, 1, 2);

    assertThat(progress.lanes(TABLE)).hasSize(5).allMatch(lane -> lane.intake() == null);
  }

  @Test
  void everyShardEndsInTheSameTransactionAndOneCountsItsChange() {
    report(0, 1, 2);
    commit(() -> router.change(RELATION, BY_ID.shape().layout(), null, Samples.image("1")));

    assertThat(lastTransactions).containsOnly(pos);
    assertThat(mergers.stream().mapToLong(one -> one.report(pos, false).changes()).sum()).isOne();
  }

  @Test
  void aBatchThatLandsAfterARestartOfTheSourceIsNoGap() {
    report(0, 1, 2);
    long from = pos;
    List<Slice> rows = Samples.images(ROWS);
    Batch late = commitEach(rows);

    for (int read = 1; read < ROWS; read++) {
      pos = from;
      beginRelay(BOOT + 1);
      Sequencer sequencer = new Sequencer(0, BOOT, Cursor.after(from), null, OtherRuns.NONE);
      for (Batch batch : List.of(commitEach(rows.subList(0, read)), late)) {
        sequencer.accept(batch, new NoGaps());
      }
      assertThat(sequencer.cursor()).isEqualTo(late.to());
    }
  }

  private static final class NoGaps implements Sequencer.Listener {
    @Override
    public void accept(Entry entry) {}

    @Override
    public void gap(long from, long to) {
      throw new AssertionError("a gap from " + from + " to " + to);
    }
  }

  /** Returns the one batch that the last shard gets for a transaction of each row. */
  private Batch commitEach(List<Slice> rows) {
    for (Slice row : rows) {
      pos++;
      router.begin(pos, pos, 0);
      router.change(RELATION, BY_ID.shape().layout(), null, row);
      router.commit();
    }
    batcher.flush(true);
    return latest;
  }

  /** Returns how many entries the rows took in the journal. */
  private int insert() {
    long emitted = emitted();
    journaled = 0;
    commit(() ->
        Samples.images(ROWS)
            .forEach(row -> router.change(RELATION, BY_ID.shape().layout(), null, row)));
    assertThat(emitted() - emitted).isEqualTo(ROWS);
    return journaled;
  }

  private Slice counted(Slice batch) {
    batchesRead++;
    return batch;
  }

  private void leaveOut() {
    isIncluded = false;
    report(0, 1, 2);
    Slice retire = Slice.of(new Mark.Retire(TABLE, pos, true, Cause.EXCLUDED).encode());
    commit(() -> router.mark(retire));
    report(0, 1, 2);
  }

  private boolean journalsARow() {
    journaled = 0;
    commit(() -> router.change(RELATION, BY_ID.shape().layout(), null, Samples.image("1", "a")));
    return journaled > 0;
  }

  private long emitted() {
    return mergers.stream().mapToLong(Merger::emitted).sum();
  }

  private void beginRelay(long boot) {
    var lineages = Collections.nCopies(shards(), Fixtures.lineage(0, boot, pos, 4, 5));
    outbox = new Outbox(this, spills);
    batcher = new Batcher(outbox, lineages, pos, splitBytes, _ -> List.of(), () -> {});
    List<Route> routes = List.of(new Route(RELATION, TABLE));
    var starts = new JournaledStarts(this::newestFirst, 0, pos);
    router =
        new Router(
            batcher,
            _ -> true,
            shards(),
            routes,
            new Deals(progress, _ -> isIncluded, starts, 0, pos));
  }

  private void start(Capture capture, long basis) {
    commit(() -> router.mark(Slice.of(Fixtures.start(capture, 0, basis, false, 0, 0).encode())));
  }

  private void commit(Runnable entries) {
    pos++;
    router.begin(pos, pos, 0);
    entries.run();
    router.commit();
    batcher.flush(true);
    outbox.pump();
  }

  private void report(int... shards) {
    commit(() -> {});
    for (int shard : shards) {
      progress.add(ProgressJson.decode(ProgressJson.encode(mergers.get(shard).report(pos, true))));
    }
    router.review(1000 * pos);
  }

  @Override
  public void append(int shard, byte[] batch) {
    appends++;
    journal.computeIfAbsent(shard, _ -> new ArrayList<>()).add(Slice.of(batch));
    latest = BatchParser.parse(Slice.of(batch));
    for (Entry entry : latest.entries()) {
      mergers.get(shard).accept(entry);
      journaled += entry instanceof Entry.Row row && row.after().length() > 0 ? 1 : 0;
      if (entry instanceof Entry.Begin begin) {
        lastTransactions[shard] = begin.pos();
      }
    }
  }

  @Override
  public int shards() {
    return 3;
  }

  @Override
  public long durable() {
    return appends;
  }

  @Override
  public Stream<Slice> newestFirst(int shard) {
    return List.copyOf(journal.getOrDefault(shard, List.of())).reversed().stream()
        .map(this::counted);
  }

  @Override
  public boolean hasBacklog() {
    return false;
  }

  @Override
  public void awaitDurable() {}

  @Override
  public void close() {}
}
