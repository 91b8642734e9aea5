package dev.tidemark.merge.shard;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.merge.merger.MemoryWindowStore;
import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Lane;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.Output;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Shard 0 with a journal that a test writes, and owners that it starts. Ids equal positions. */
final class ScriptedShard extends MutedOutput implements ShardLog {
  /** {@code what} is the value of the row, or "truncate". */
  record Sent(long seq, long pos, String what, RecordFlags ending) {}

  final List<Sent> sent = new ArrayList<>();
  final List<Sent> committed = new ArrayList<>();
  final List<LaneProgress.Gap> gaps = new ArrayList<>();
  final MemoryWindowStore windowStore = new MemoryWindowStore();
  final List<Lane> described = new ArrayList<>();
  long polledBytes;
  long trimmedOffset;
  Batch.Lineage lineage = Fixtures.lineage(1, 1, 0, 0, 0);
  Cursor cursor = Cursor.after(100);
  int patienceMillis = Integer.MAX_VALUE;

  /** Null if a takeover is to find no hole. */
  Findings findings;

  int gapMillis;
  long commitMicros = 1;

  int earlyChanges;
  final List<EventsGap> gapRecords = new ArrayList<>();

  /** The most events that have awaited their commit at once. */
  int mostOpenEvents;

  private int openEvents;
  long plannedBytes;
  boolean trimsStaging;
  long pollsUpTo = Long.MAX_VALUE;

  private final Path spills;
  private final List<byte[]> journal = new ArrayList<>();
  private final Map<Staged, List<Segment>> chunks = new HashMap<>();
  private final List<Sent> open = new ArrayList<>();
  private final List<Runnable> afterCommit = new ArrayList<>();
  private LatestProgress progress = new LatestProgress();
  private long nowMillis = 1_800_000_000_000L;
  private boolean hasRun;
  private long start;
  private long offset;
  private byte[] place;
  private byte[] state;
  private ShardRunner owner;

  ScriptedShard(Path spills) {
    this.spills = spills;
  }

  /** Returns its position. */
  long mark(Mark mark) {
    return append(nextTransaction(), batch -> batch.mark(1, Slice.of(mark.encode())));
  }

  void insert(String value) {
    append(nextTransaction(), row(1, value));
  }

  void insert(Slice image) {
    append(nextTransaction(), batch -> batch.row(1, 1, 1, null, image));
  }

  void delete(String value) {
    append(nextTransaction(), batch -> batch.row(1, 1, 1, Image.of(List.of(value)), null));
  }

  void truncate() {
    append(nextTransaction(), batch -> batch.truncate(1, 1));
  }

  /** As when only the definition changes. */
  void alter(Shape shape) {
    append(nextTransaction(), batch -> batch.altered(1, 1, new Description.Usable(shape), false));
  }

  /** As when a column's values are converted. */
  void rewrite(Shape shape) {
    append(nextTransaction(), batch -> batch.altered(1, 1, new Description.Usable(shape), true));
  }

  void drop() {
    alter(new Description.Dropped());
  }

  void alter(Description now) {
    append(nextTransaction(), batch -> batch.altered(1, 1, now, false));
  }

  /** Adds a row to the open transaction, or opens one. */
  void insertWithoutCommit(String value) {
    long number = cursor.betweenTransactions() ? 1 : cursor.entries() + 1;
    append(new Cursor(cursor.pos() + (number == 1 ? 1 : 0), number), row(number, value));
  }

  /** One batch with so many rows, which ends its transaction only if {@code commits}. */
  void insertMany(int rows, boolean commits) {
    long first = cursor.betweenTransactions() ? 1 : cursor.entries() + 1;
    long pos = cursor.pos() + (first == 1 ? 1 : 0);
    append(
        commits ? Cursor.after(pos) : new Cursor(pos, first + rows - 1),
        batch -> LongStream.range(first, first + rows).forEach(one -> row(one, "v").accept(batch)));
  }

  /** Opens a transaction with this mark. */
  void markWithoutCommit(Mark mark) {
    append(new Cursor(cursor.pos() + 1, 1), batch -> batch.mark(1, Slice.of(mark.encode())));
  }

  /** One batch has a whole transaction with these entries, and opens another with this row. */
  void commitAndOpenAnother(Consumer<BatchBuilder> entries, String value) {
    BatchBuilder batch = new BatchBuilder();
    long pos = cursor.pos();
    batch.begin(pos + 1, pos + 1, 1);
    entries.accept(batch);
    batch.commit();
    batch.begin(pos + 2, pos + 2, 1);
    row(1, value).accept(batch);
    Cursor to = new Cursor(pos + 2, 1);
    journal.add(batch.finish(lineage, pos, cursor, to, 0));
    cursor = to;
  }

  void commitTransaction() {
    append(Cursor.after(cursor.pos()), _ -> {});
  }

  private Cursor nextTransaction() {
    return Cursor.after(cursor.pos() + 1);
  }

  private static Consumer<BatchBuilder> row(long number, String value) {
    return batch -> batch.row(number, 1, 1, null, Image.of(List.of(value)));
  }

  private long append(Cursor to, Consumer<BatchBuilder> entries) {
    BatchBuilder batch = new BatchBuilder();
    batch.begin(to.pos(), to.pos(), commitMicros);
    entries.accept(batch);
    if (to.betweenTransactions()) {
      batch.commit();
    }
    journal.add(batch.finish(lineage, cursor.pos(), cursor, to, 0));
    cursor = to;
    return to.pos();
  }

  /** Stages each row with its count. A row is its key, and perhaps a comma and a value. */
  Staged stage(String key, Map<String, Long> rows) {
    long hash = new RowHasher(List.of(0)).hash(Image.of(List.of(key)));
    List<Segment> segments = new ArrayList<>();
    Segment.Builder builder = new Segment.Builder(segments::add);
    new TreeMap<>(rows)
        .forEach((row, count) -> builder.add(hash, Image.of(List.of(row.split(","))), count));
    builder.flush();
    return stage(segments);
  }

  Staged stage(Slice image) {
    long hash = new RowHasher(List.of(0)).hash(image);
    List<Segment> segments = new ArrayList<>();
    Segment.Builder builder = new Segment.Builder(segments::add);
    builder.add(hash, image, 1);
    builder.flush();
    return stage(segments);
  }

  private Staged stage(List<Segment> segments) {
    Staged staged =
        new Staged(chunks.size(), StagingCodec.hash(Slice.of(StagingCodec.encode(segments, 7))));
    chunks.put(staged, segments);
    return staged;
  }

  /** Its owner dies before the last record that it has made is stored. */
  void dropLastUncommitted() {
    open.removeLast();
  }

  void loseOldestChunk() {
    chunks.keySet().removeIf(staged -> staged.offset() == 0);
  }

  void loseStaging() {
    chunks.clear();
  }

  /** Returns what puts Kafka back to now. The next batch tells how far the journal had come. */
  Runnable backUp() {
    int batches = journal.size();
    int records = committed.size();
    Map<Staged, List<Segment>> staged = Map.copyOf(chunks);
    byte[] savedPlace = place;
    byte[] savedState = state;
    return () -> {
      journal.subList(batches, journal.size()).clear();
      committed.subList(records, committed.size()).clear();
      chunks.clear();
      chunks.putAll(staged);
      place = savedPlace;
      state = savedState;
      lineage = lineage.journaled(cursor.pos());
    };
  }

  /** Returns what puts the commits back to now, and leaves the journal whole. */
  Runnable flushCommits() {
    int records = committed.size();
    byte[] savedPlace = place;
    byte[] savedState = state;
    return () -> {
      committed.subList(records, committed.size()).clear();
      place = savedPlace;
      state = savedState;
    };
  }

  long journalEnd() {
    return journal.size();
  }

  void loseJournal() {
    start = journal.size();
  }

  /** The shard's other topics still show that it has run. */
  void loseReports() {
    hasRun = true;
    progress = new LatestProgress();
  }

  void loseCheckpoints() {
    state = null;
  }

  /** As a successor sees it if a chunk that it should replay is gone. */
  void miscountTheLastCommit() {
    Checkpoint.Place last = Checkpoint.Place.decode(Slice.of(place));
    place = new Checkpoint.Place(last.at(), last.emitted() + 1).encode();
  }

  void takeOver() {
    open.clear();
    nowMillis += 1000;
    owner =
        new ShardRunner(
            0,
            this,
            (copies, _, _, _) ->
                plannedBytes = copies.stream().mapToLong(CopyView::estimatedBytes).sum(),
            1 << 20,
            spills);
  }

  void finish() {
    owner.finish(() -> ++nowMillis);
  }

  /** Merges what waits. The commit comes with the next step. */
  void step() {
    owner.step(nowMillis += 3000);
  }

  /** Merges and commits what waits, too soon after the last report for another. */
  void hurry() {
    owner.step(nowMillis += 50);
    owner.step(nowMillis += 50);
  }

  void settle() {
    for (int step = 0; step < 10; step++) {
      step();
    }
  }

  LaneProgress lane() {
    return lanes().getFirst();
  }

  List<LaneProgress> lanes() {
    return progress.shard(0).orElseThrow().lanes();
  }

  @Override
  public Optional<Saved> recover() {
    return Optional.ofNullable(state).map(saved -> new Saved(Slice.of(saved), Slice.of(place)));
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    return progress.shard(0).or(() -> Optional.of(ShardProgress.none(0)).filter(_ -> hasRun));
  }

  @Override
  public List<Lane> forgotten() {
    return described.reversed().stream()
        .filter(lane -> lane.lastReport() != null)
        .limit(1)
        .toList();
  }

  @Override
  public Findings takeOver(List<Placement> started) {
    return findings != null ? findings : found(Holes.NONE);
  }

  Findings found(Holes holes) {
    return new Findings(holes, Set.of(), journalEnd());
  }

  @Override
  public void seek(long target) {
    offset = target;
  }

  @Override
  public List<Journaled> poll(int waitMillis) {
    offset = offset < 0 ? start : offset;
    if (offset < start) {
      throw new JournalLostException("it is gone");
    }
    List<Journaled> batches = new ArrayList<>();
    for (; offset < Math.min(journal.size(), pollsUpTo); offset++) {
      batches.add(new Journaled(offset, Slice.of(journal.get((int) offset))));
      polledBytes += batches.getLast().batch().length();
    }
    return batches;
  }

  @Override
  public void checkOwner() {}

  @Override
  public StagingReader staging() {
    return staged -> Optional.ofNullable(chunks.get(staged));
  }

  @Override
  public WindowStore windowStore() {
    return windowStore;
  }

  @Override
  public Output output() {
    return this;
  }

  @Override
  public void commit(byte[] newPlace, byte[] newState, ShardProgress report) {
    state = newState == null ? state : newState;
    commitPart(newPlace);
    if (report != null) {
      progress.add(report);
      Optional.ofNullable(report.gap()).ifPresent(gaps::add);
      report.lanes().stream().map(LaneProgress::gap).filter(Objects::nonNull).forEach(gaps::add);
    }
  }

  @Override
  public void afterNextCommit(Runnable action) {
    afterCommit.add(action);
  }

  @Override
  public void commitPart(byte[] newPlace) {
    place = newPlace;
    openEvents = 0;
    afterCommit.forEach(Runnable::run);
    afterCommit.clear();
    committed.addAll(open);
    open.clear();
  }

  @Override
  public int commitGapMillis() {
    return gapMillis;
  }

  @Override
  public int patienceMillis() {
    return patienceMillis;
  }

  @Override
  public void trim(long journalOffset, Map<Integer, Long> stagingOffsets) {
    trimmedOffset = journalOffset;
    long floor = trimsStaging ? stagingOffsets.getOrDefault(Staged.OWN_PARTITION, 0L) : 0;
    chunks.keySet().removeIf(staged -> staged.offset() < floor);
  }

  @Override
  public void close() {}

  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {
    String what = change.after() == null ? "truncate" : value(change.after());
    send(new Sent(change.seq(), change.pos(), what, ending));
  }

  @Override
  public void rows(Lane lane, CopiedRows copied, RecordFlags end) {
    long[] seq = {copied.firstSeq()};
    copied.rows().forEach((image, _) -> send(new Sent(seq[0]++, copied.pos(), value(image), end)));
  }

  @Override
  public void early(Lane lane, Change change) {
    earlyChanges++;
  }

  @Override
  public void event(Lane lane, Change change, RecordFlags ending) {
    mostOpenEvents = Math.max(mostOpenEvents, ++openEvents);
  }

  @Override
  public void gap(Lane lane, EventsGap gap, RecordFlags ending) {
    gapRecords.add(gap);
  }

  @Override
  public void schema(Lane lane, long seq, long pos) {
    described.add(lane);
  }

  private void send(Sent record) {
    sent.add(record);
    open.add(record);
  }

  private static String value(Slice image) {
    return Image.values(image, 1).getFirst();
  }
}
