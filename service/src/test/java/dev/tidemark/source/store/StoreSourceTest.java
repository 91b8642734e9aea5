package dev.tidemark.source.store;

import static dev.tidemark.store.EmbeddedStore.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.store.EmbeddedStore;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.Transaction;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the conformance suite leaves out. */
@Timeout(60)
class StoreSourceTest {
  private static final TableName ORDERS = new TableName("public", "orders");

  @TempDir private Path directory;

  @Test
  void anExcludedColumnIsInNoShapeReadOrChange() {
    try (StoreFixture database = new StoreFixture(directory, 0)) {
      long table = database.store().create(EmbeddedStore.keyedSpec("orders"));
      Source source = database.source("orders", Set.of("id"));
      try (Session session = source.connect("node");
          LogRecorder log = new LogRecorder(source.tail("node"))) {
        session.editGates(List.of(Occasion.Edit.plain(table)));
        log.events(session);
        Shape shape = shape(session);
        assertThat(shape.columns()).extracting(Column::name).containsExactly("depot", "note");
        assertThat(shape.key()).isEmpty();
        assertThat(shape.indexes()).containsExactly(List.of(0));

        database.store().commit(new Transaction().insert(table, row(1)).insert(table, row(2, 7)));
        assertThat(log.events(session))
            .containsExactly(
                new LogRecorder.Changed(table, shape.layout(), null, row()),
                new LogRecorder.Changed(table, shape.layout(), null, row(7)));
        try (Snapshot snapshot = session.snapshot(shape)) {
          Range range = new Range(List.of("5"), List.of());
          assertThat(EmbeddedStore.count(images -> snapshot.read(List.of(0), range, images)))
              .containsOnlyKeys(row(7));
        }
      }
    }
  }

  @Test
  void theRowsOfAMigrationWaitOnDisk() {
    try (StoreFixture database = new StoreFixture(directory, 0)) {
      long table = database.store().create(EmbeddedStore.keyedSpec("orders"));
      Source source = database.source();
      try (Session session = source.connect("node");
          LogRecorder log = new LogRecorder(source.tail("node"))) {
        ColumnSpec column = new ColumnSpec("more", ColumnType.TEXT, true);
        Transaction migration =
            new Transaction().define(new Operation.AddColumn(table, column, null));
        List<Slice> rows =
            IntStream.range(0, 5000).mapToObj(id -> row(id, 7, "x".repeat(1000))).toList();
        rows.forEach(row -> migration.insert(table, row));
        database.store().commit(migration.truncate(table));

        List<LogRecorder.Event> events = log.events(session);
        assertThat(events.getFirst()).isInstanceOf(LogRecorder.Altered.class);
        assertThat(events.subList(1, events.size() - 1))
            .map(event -> ((LogRecorder.Changed) event).after())
            .isEqualTo(rows);
        assertThat(events.getLast()).isEqualTo(new LogRecorder.Truncated(table));
        assertThat(directory.resolve("spill")).exists();
      }
    }
  }

  @Test
  void aTableThatLacksAnExcludedColumnIsRefusedAndGivesNoRows() {
    try (StoreFixture database = new StoreFixture(directory, 0)) {
      long table = database.store().create(EmbeddedStore.keyedSpec("orders"));
      Source source = database.source("orders", Set.of("note"));
      try (Session session = source.connect("node");
          LogRecorder log = new LogRecorder(source.tail("node"))) {
        database.define(new Operation.DropColumn(table, 2));
        log.events(session);
        session.editGates(List.of(Occasion.Edit.plain(table)));
        database.store().commit(new Transaction().insert(table, row(1)));

        assertThat(log.events(session))
            .hasSize(2)
            .allMatch(event ->
                event instanceof LogRecorder.Altered(_, Description.Refused(_, String reason), _)
                    && reason.contains("has no column note"));
        assertThat(source.admin().check())
            .extracting(SourceAdmin.Problem::fatal)
            .containsExactly(false);
      }
    }
  }

  @Test
  void pipelinesHaveTheirOwnMarksAndCursors() {
    try (StoreFixture database = new StoreFixture(directory, 0)) {
      Source source = database.source();
      Source other = database.source("billing", Set.of());
      try (Session session = source.connect("node");
          Session stranger = other.connect("node");
          LogRecorder log = new LogRecorder(source.tail("node"))) {
        long headroom = session.protection().headroomBytes().orElseThrow();
        stranger.mark(List.of(new byte[100]));
        stranger.protection().disconnect("node");
        assertThat(log.drain(session)).isEmpty();
        assertThat(session.protection().headroomBytes().orElseThrow()).isLessThan(headroom - 100);
      }
      assertThat(other.admin().destroy(true)).isEmpty();
      assertThat(source.admin().destroy(false)).containsExactly("cursor orders");
      assertThat(source.admin().destroy(true)).containsExactly("cursor orders");
      assertThat(source.admin().destroy(false)).isEmpty();
    }
  }

  @Test
  void readsGoToAReplicaThatIsUpOrElseToThePrimary() {
    try (StoreFixture database = new StoreFixture(directory, 2)) {
      database.store().create(EmbeddedStore.keyedSpec("orders"));
      Source source = database.source();
      try (Session session = source.connect("node")) {
        database.replicas().getFirst().close();
        try (Snapshot snapshot = session.snapshot(shape(session))) {
          assertThat(snapshot.share()).startsWith(database.replicas().getLast().url().address());
        }
        database.replicas().getLast().close();
        try (Snapshot snapshot = session.snapshot(shape(session))) {
          assertThat(snapshot.share()).startsWith("/");
        }
      }
      assertThat(source.admin().check())
          .extracting(SourceAdmin.Problem::fatal)
          .containsExactly(false, false);
    }
  }

  /** A read is held to the cap of the server that its session names. */
  @Test
  void onlyReadsOnThePrimaryComeUnderItsBrake() {
    try (StoreFixture database = new StoreFixture(directory, 1)) {
      database.store().create(EmbeddedStore.keyedSpec("orders"));
      EmbeddedStore replica = database.replicas().getFirst();
      try (Session session = database.source().connect("node");
          Session helper = database.source().connect("other")) {
        Shape shape = shape(session);
        try (Snapshot snapshot = session.snapshot(shape);
            var _ = helper.join(shape, snapshot.share()).orElseThrow()) {
          assertThat(List.of(session.readsFrom(), helper.readsFrom()))
              .containsOnly(replica.url().address());
        }
        replica.close();
        session.snapshot(shape).close();
        assertThat(session.readsFrom()).isEqualTo(Source.PRIMARY);
      }
    }
  }

  @Test
  void anotherStoreAtAReplicasAddressIsNotBelieved() {
    try (StoreFixture database = new StoreFixture(directory, 0);
        EmbeddedStore stranger = new EmbeddedStore(directory.resolve("stranger"))) {
      database.store().create(EmbeddedStore.keyedSpec("orders"));
      String url = database.store().url() + "?replicas=" + stranger.url().address();
      Source source =
          new StoreSource(
              Fixtures.sourceOptions(
                  url, "orders", _ -> true, ColumnLists.NONE, Set.of(), directory, 16));
      try (Session session = source.connect("node");
          Snapshot snapshot = session.snapshot(shape(session))) {
        assertThat(snapshot.share()).startsWith("/");
      }
    }
  }

  @Test
  void aTailTellsOneRunOfTheStoreFromTheNext() {
    try (StoreFixture database = new StoreFixture(directory, 0);
        LogTail first = database.source().tail("node");
        LogTail second = database.source().tail("node")) {
      assertThat(second.boot()).isEqualTo(first.boot());
      database.store().restart();
      try (LogTail third = database.source().tail("node")) {
        assertThat(third.boot()).isNotEqualTo(first.boot());
        assertThat(third.identity()).isEqualTo(first.identity());
      }
    }
  }

  @Test
  void aTailKnowsWhatWasLastConfirmedThoughTheLogHasExpiredAndTheStoreRestarted() {
    try (StoreFixture database = new StoreFixture(directory, 0)) {
      long table = database.store().create(EmbeddedStore.keyedSpec("orders"));
      long confirmed;
      try (LogTail first = database.source().tail("node")) {
        assertThat(first.confirmedBefore()).isZero();
        confirmed = database.store().commit(new Transaction().insert(table, row(1))).pos();
        first.confirm(confirmed);
      }
      long lost = database.store().commit(new Transaction().insert(table, row(2))).pos();
      database.expireLog();
      for (int restarts = 0; restarts < 2; restarts++) {
        database.store().restart();
        try (LogTail tail = database.source().tail("node")) {
          assertThat(tail.start()).isEqualTo(lost);
          assertThat(tail.confirmedBefore()).isEqualTo(confirmed);
        }
      }
      database.source().admin().destroy(true);
      try (LogTail anew = database.source().tail("node")) {
        assertThat(anew.confirmedBefore()).isZero();
      }
    }
  }

  private static Shape shape(Session session) {
    return ((Description.Usable) session.capture(List.of(ORDERS)).getFirst()).shape();
  }
}
