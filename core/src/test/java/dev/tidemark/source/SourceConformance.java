package dev.tidemark.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.ValueAxis;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.LogRecorder.Commit;
import dev.tidemark.source.LogRecorder.Marked;
import dev.tidemark.source.LogRecorder.Truncated;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The promises of {@link Source}. Each kind of source runs them all through a subclass. */
@Timeout(180)
public abstract class SourceConformance {
  private static final List<Integer> BY_ID = List.of(0);

  private SourceFixture database;
  private Source source;
  private Session session;
  private LogRecorder log;
  private TableName table;
  private Shape shape;

  /** Called for each test. */
  protected abstract SourceFixture newFixture();

  @BeforeEach
  void captureOneTable() {
    database = newFixture();
    source = database.source();
    table = database.createTable("scans");
    session = source.connect("first");
    session.setUp();
    log = new LogRecorder(source.tail("relay"));
    shape = ((Description.Usable) session.capture(List.of(table)).getFirst()).shape();
    log.drain(session);
  }

  @AfterEach
  void closeAll() {
    log.close();
    session.close();
    database.close();
  }

  @Test
  void listsAndDescribesTables() {
    TableName earlier = database.createTable("audit");
    assertThat(session.list()).extracting(Session.Listing::name).containsExactly(earlier, table);
    assertThat(session.list().getLast().relation()).isEqualTo(shape.relation()).isNotZero();
    assertThat(shape.columns()).extracting(Column::name).containsExactly("id", "note");
    assertThat(shape.columns().getFirst().kind()).isEqualTo(Column.Kind.INTEGER);
    assertThat(shape.columns().getFirst().order()).isEqualTo(Column.Order.NUMBER);
    assertThat(shape.key()).isEmpty();
    assertThat(shape.indexes()).containsExactly(BY_ID);
    assertThat(session.capture(List.of(new TableName(table.schema(), "absent")))).isEmpty();
    assertThat(log.tail().identity()).isEqualTo(session.identity());
    assertThat(source.admin().check()).isEmpty();
  }

  @Test
  void deliversWholeImagesInOrder() {
    long first = database.begin().insert(table, 1L, "a", 2).insert(table, null, null, 1).commit();
    long second = database.begin().deleteOne(table, 1).update(table, 1, "é\t\\N\n").commit();
    database.begin().truncate(table).commit();

    List<Commit> commits = log.drain(session);

    assertThat(commits).hasSize(3);
    assertThat(commits).extracting(Commit::txid).startsWith(first, second);
    assertThat(commits.getFirst().commitMicros() / 1000)
        .isBetween(System.currentTimeMillis() - 180_000, System.currentTimeMillis());
    Slice row = image(1L, "a");
    assertThat(commits.get(0).events())
        .containsExactly(change(null, row), change(null, row), change(null, image(null, null)));
    assertThat(commits.get(1).events())
        .containsExactly(change(row, null), change(row, image(1L, "é\t\\N\n")));
    assertThat(commits.get(2).events()).containsExactly(new Truncated(shape.relation()));
  }

  @Test
  void readsWholeTablesInTurnAndStopsAtOneThatHasChanged() {
    List<Shape> shapes = new ArrayList<>(List.of(shape));
    for (String name : List.of("empty", "changed", "later")) {
      TableName more = database.createTable(name);
      shapes.add(((Description.Usable) session.capture(List.of(more)).getFirst()).shape());
    }
    long txid = database.begin().insert(table, 1L, "é\t", 2).commit();
    database.addColumn(shapes.get(2).name(), "extra");
    List<Object> seen = new ArrayList<>();

    session.readWhole(
        shapes, row -> seen.add(Slice.of(row.toArray())), token -> seen.add(token.sees(txid)));

    assertThat(seen).containsExactly(image(1L, "é\t"), image(1L, "é\t"), true, true);
    assertThat(session.mark(List.of(new byte[] {1}))).isPositive();
  }

  @Test
  void deliversNothingOfARollback() {
    SourceFixture.Transaction doomed = database.begin().insert(table, 1L, "a", 1);
    doomed.open();
    doomed.rollBack();
    assertThat(log.events(session)).isEmpty();
  }

  @Test
  void putsMarksInOneTransactionAboveEarlierCommits() {
    long earlier = database.begin().insert(table, 1L, "a", 1).commit();
    Token before = session.token();
    byte[] first = {0, -1, 10};
    byte[] large = new byte[1 << 20];
    long pos = session.mark(List.of(first, large));

    List<Commit> commits = log.through(first);

    assertThat(commits).hasSize(2);
    assertThat(commits.getLast().events())
        .containsExactly(new Marked(Slice.of(first)), new Marked(Slice.of(large)));
    assertThat(pos).isGreaterThan(commits.getFirst().pos());
    assertThat(pos).isLessThanOrEqualTo(commits.getLast().pos());
    assertThat(commits.getLast().txid()).isGreaterThan(earlier);
    assertThat(before.sees(earlier)).isTrue();
    assertThat(before.sees(commits.getLast().txid())).isFalse();
    assertThat(session.token().sees(commits.getLast().txid())).isTrue();
  }

  @Test
  void aTokenSaysExactlyWhatItsReadSaw() {
    SourceFixture.Transaction slow = database.begin().insert(table, 1L, "slow", 1);
    long slowId = slow.open();
    long quickId = database.begin().insert(table, 2L, "quick", 1).commit();
    try (Snapshot snapshot = session.snapshot(shape)) {
      slow.commit();
      long lateId = database.begin().deleteOne(table, 2).commit();
      assertThat(readAll(snapshot)).containsOnlyKeys(image(2L, "quick"));
      assertThat(List.of(slowId, quickId, lateId))
          .filteredOn(snapshot.token()::sees)
          .containsExactly(quickId);
      assertThat(snapshot.token().seesAllBelow(quickId)).isFalse();
    }
  }

  @Test
  void aLoggedCommitCanStillBeUnseen() {
    SourceFixture.Transaction waiting = database.begin().insert(table, 1L, "a", 1);
    long txid = waiting.open();
    Runnable reveal = waiting.commitUnseen();

    assertThat(log.drain(session)).extracting(Commit::txid).containsExactly(txid);
    try (Snapshot snapshot = session.snapshot(shape)) {
      assertThat(snapshot.token().sees(txid)).isFalse();
      assertThat(readAll(snapshot)).isEmpty();
    }
    reveal.run();
    assertThat(session.token().sees(txid)).isTrue();
  }

  @Test
  void aReadPlusTheCommitsItDidNotSeeIsTheTable() {
    database.begin().insert(table, 0L, "same", 500).commit();
    AtomicBoolean stop = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          for (long step = 0; !stop.get(); step++) {
            database.begin().insert(table, step % 3, "same", 2).deleteOne(table, 0).commit();
          }
        });
    Map<Token, List<Map<Slice, Long>>> reads = new HashMap<>();
    while (reads.size() < 20 && !writer.isDone()) {
      try (Snapshot snapshot = session.snapshot(shape)) {
        reads.putIfAbsent(snapshot.token(), List.of(readAll(snapshot)));
      }
    }
    stop.set(true);
    writer.join();
    List<Commit> commits = log.drain(session);

    try (Snapshot last = session.snapshot(shape)) {
      Map<Slice, Long> expected = readAll(last);
      reads.forEach((token, rows) -> {
        commits.stream()
            .filter(commit -> !token.sees(commit.txid()))
            .forEach(c -> LogRecorder.apply(rows.getFirst(), shape.relation(), c.events()));
        assertThat(rows.getFirst()).isEqualTo(expected);
      });
    }
  }

  @Test
  void aSuccessorEndsTheOldTailAndRepeatsWhatWasNotConfirmed() {
    database.begin().insert(table, 1L, "confirmed", 1).commit();
    long confirmed = log.drain(session).getLast().pos();
    log.tail().confirm(confirmed);
    database.begin().insert(table, 2L, "repeated", 3).commit();
    byte[] mark = {1};
    session.mark(List.of(mark));
    List<Commit> delivered = log.through(mark);

    try (LogRecorder successor = new LogRecorder(source.tail("successor"))) {
      assertThat(successor.tail().start()).isLessThanOrEqualTo(confirmed);
      assertThat(successor.tail().end()).isGreaterThanOrEqualTo(delivered.getLast().pos());
      assertThat(successor.through(mark)).endsWith(delivered.toArray(Commit[]::new));
      assertThatThrownBy(() -> log.drain(session)).isInstanceOf(SourceException.class);
    }
  }

  @Test
  void aConfirmedPositionIsWhereTheNextTailStarts() {
    database.begin().insert(table, 1L, "a", 1).commit();
    long pos = log.drain(session).getLast().pos();
    // Confirmations are not acknowledged, so one may be lost with its connection.
    while (log.tail().start() != pos) {
      log.tail().confirm(pos);
      log.drain(session);
      log.close();
      log = new LogRecorder(source.tail("relay"));
    }
    assertThat(log.events(session)).noneMatch(event -> event instanceof Changed);
  }

  @Test
  void startsPastAnExpiredLog() {
    database.begin().insert(table, 1L, "lost", 1).commit();
    long lost = log.drain(session).getLast().pos();
    log.close();
    database.expireLog();

    log = new LogRecorder(source.tail("relay"));
    database.begin().insert(table, 2L, "kept", 1).commit();

    assertThat(log.tail().start()).isGreaterThanOrEqualTo(lost);
    assertThat(log.events(session)).contains(change(null, image(2L, "kept")));
  }

  @Test
  void boundsCutATableIntoRangesThatHoldEachRowOnce() {
    SourceFixture.Transaction fill = database.begin().insert(table, null, "null", 30);
    for (long id = -100; id < 400; id++) {
      fill.insert(table, id, "row", id == 7 ? 300 : 1);
    }
    fill.insert(table, Long.MAX_VALUE, "outlier", 1).commit();
    ValueAxis axis = new ValueAxis(shape, BY_ID);

    try (Snapshot snapshot = session.snapshot(shape)) {
      Map<Slice, Long> seen = new HashMap<>();
      int ranges = 0;
      for (List<String> from = List.of(), to = null; to == null || !to.isEmpty(); from = to) {
        to = snapshot.boundAfter(BY_ID, new Range(from, List.of()), 50).orElse(List.of());
        Range range = new Range(from, to);
        Map<Slice, Long> rows = LogRecorder.count(images -> snapshot.read(BY_ID, range, images));
        assertThat(rows).isNotEmpty().hasSizeLessThanOrEqualTo(75);
        assertThat(rows.keySet()).allMatch(axis.within(range)).noneMatch(seen::containsKey);
        seen.putAll(rows);
        ranges++;
      }
      assertThat(seen).isEqualTo(readAll(snapshot)).containsEntry(image(7L, "row"), 300L);
      assertThat(ranges).isBetween(8, 16);
      assertThat(snapshot.boundAfter(BY_ID, range("7", "100"), 50)).contains(List.of("8"));
      assertThat(snapshot.boundAfter(BY_ID, range("7", "8"), 50)).isEmpty();
      assertThat(snapshot.boundAfter(BY_ID, range("10", "20"), 50)).isEmpty();

      List<List<String>> sample = snapshot.sample(BY_ID, 8);
      assertThat(sample).hasSizeBetween(1, 8).endsWith(List.of(Long.toString(Long.MAX_VALUE)));
      assertThat(sample.stream().map(axis::at).toList()).isSorted();
      assertThat(sample).doesNotHaveDuplicates();
    }
  }

  @Test
  void aTableWithoutValuesHasNoBounds() {
    database.begin().insert(table, null, "null", 100).commit();
    try (Snapshot snapshot = session.snapshot(shape)) {
      assertThat(snapshot.sample(BY_ID, 4)).isEmpty();
      assertThat(snapshot.boundAfter(BY_ID, Range.ALL, 10)).isEmpty();
    }
  }

  @Test
  void piecesOfASharedSnapshotHoldEachRowOnce() {
    database.begin().insert(table, 1L, "a", 3000).insert(table, 2L, "b", 3000).commit();
    try (Session other = source.connect("second")) {
      String shared;
      try (Snapshot first = session.snapshot(shape)) {
        shared = first.share();
        long extent = first.extent();
        database.begin().update(table, 1, "later").commit();
        try (Snapshot second = other.join(shape, shared).orElseThrow()) {
          assertThat(second.token()).isEqualTo(first.token());
          Map<Slice, Long> rows =
              LogRecorder.count(images -> {
                for (int piece = 0; piece < 5; piece++) {
                  (piece % 2 == 0 ? first : second).readPiece(extent, piece, 5, images);
                }
              });
          assertThat(rows).isEqualTo(Map.of(image(1L, "a"), 3000L, image(2L, "b"), 3000L));
        }
      }
      assertThat(other.join(shape, shared)).isEmpty();
      assertThat(other.token().end()).isPositive();
    }
  }

  @Test
  void announcesANewColumnAndADrop() {
    database.addColumn(table, "extra");
    Altered added = (Altered) log.events(session).getLast();
    Shape wider = ((Description.Usable) added.now()).shape();
    assertThat(added.imagesChanged()).isFalse();
    assertThat(wider.continues(shape)).isTrue();
    assertThat(wider.layout()).isNotEqualTo(shape.layout());
    assertThat(wider.wasWiderThan(shape)).isFalse();
    assertThat(session.capture(List.of(table)))
        .containsExactly(new Description.Usable(wider.bare()));
    assertThatThrownBy(() -> session.snapshot(shape)).isInstanceOf(ShapeChangedException.class);

    database.begin().insert(table, 1L, "a", 1).commit();
    assertThat(log.events(session))
        .containsExactly(new Changed(shape.relation(), wider.layout(), null, image(1L, "a")));

    database.dropTable(table);
    assertThat(((Altered) log.events(session).getLast()).now())
        .isEqualTo(new Description.Dropped());
    assertThatThrownBy(() -> session.snapshot(wider)).isInstanceOf(ShapeChangedException.class);
  }

  @Test
  void disconnectsOneOwnerOnly() {
    try (Session dead = source.connect("dead");
        Session alive = source.connect("dead-or-not")) {
      session.protection().disconnect("dead");
      assertThatThrownBy(
              () -> {
                while (!Thread.currentThread().isInterrupted()) {
                  dead.token();
                }
              })
          .isInstanceOf(SourceException.class);
      assertThat(alive.token().end()).isPositive();
    }
  }

  private Changed change(Slice before, Slice after) {
    return new Changed(shape.relation(), shape.layout(), before, after);
  }

  private static Map<Slice, Long> readAll(Snapshot snapshot) {
    return LogRecorder.count(images -> snapshot.read(List.of(), Range.ALL, images));
  }

  private static Slice image(Long id, String note) {
    return Image.of(Arrays.asList(id == null ? null : id.toString(), note));
  }

  private static Range range(String from, String to) {
    return new Range(List.of(from), List.of(to));
  }
}
