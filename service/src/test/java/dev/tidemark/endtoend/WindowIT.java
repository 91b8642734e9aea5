package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.load.Client;
import dev.tidemark.load.Database;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.load.Write;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Image;
import dev.tidemark.testing.MarkTrap;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes that are placed at exact points of a window, by holding the reader's connection. */
class WindowIT {
  private static final int COPIES = 200_000;
  private static final Table PILE = new Table("pile", RowShape.SCAN, Layout.DISTINCT, 0, 0);
  private static final long ID = 7;

  @ParameterizedTest
  @EnumSource
  void countsIdenticalRowsWithDeletesAroundTheRead(TestSource.Kind kind) {
    try (Rig rig = Rig.on(kind).tables(Tidewater.tables(10, 20_000)).tables(PILE).build()) {
      fillPile(rig, COPIES);
      TwoDeletes deletes = new TwoDeletes(rig);
      deletes.setIn(rig);
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();

      Token token = deletes.token.get();
      assertThat(deletes.txids).hasSize(2);
      assertThat(token.sees(deletes.txids.get(0))).as("the read saw the first delete").isTrue();
      assertThat(token.sees(deletes.txids.get(1))).as("the read saw the second").isFalse();
      assertThat(recordsOfPile(rig)).containsExactly("read " + (COPIES - 2));
    }
  }

  @ParameterizedTest
  @EnumSource
  void countsACommitThatIsLoggedButInvisible(TestSource.Kind kind) {
    try (Rig rig =
        Rig.on(kind)
            .tables(PILE)
            .nodes(1)
            .postgresSettings("synchronous_standby_names = 'absent'", "synchronous_commit = local")
            .build()) {
      fillPile(rig, 1_000);
      InvisibleDelete invisible = new InvisibleDelete(rig);
      invisible.setIn(rig);
      rig.startNodes();
      rig.assertExact();

      assertThat(invisible.token.get().sees(invisible.hidden.get().txid())).isFalse();
      assertThat(recordsOfPile(rig)).containsExactly("read 999");
      invisible.hidden.get().reveal().run();
      rig.assertExact();
    }
  }

  @ParameterizedTest
  @EnumSource
  void survivesAWindowOfTenTimesTheMergersBudget(TestSource.Kind kind) {
    // A quarter of the heap is shared among the shards' mergers.
    int heapMegabytes = 256;
    int shards = 8;
    long budgetBytes = ((long) heapMegabytes << 20) / 4 / shards;
    long writes = 10 * budgetBytes / 1_900;
    Table hot = new Table("hot", RowShape.WIDE, Layout.DISTINCT, 500, 1);
    try (Rig rig =
        Rig.on(kind).tables(hot).heapMegabytes(heapMegabytes).set("shards", shards).build()) {
      List<Mark.High> highs = new CopyOnWriteArrayList<>();
      new MarkTrap() {
        // A reader that is sent to race the held one must not take the rows from it.
        @Override
        public void beforeLow(Mark.Low low) {
          if (!highs.isEmpty()) {
            Programs.await("the table is live", () -> rig.watch().isIn(hot, TableState.LIVE));
          }
        }

        @Override
        public void beforeHigh(Mark.High high) {
          highs.add(high);
          if (highs.size() == 1) {
            rig.startLoad(15_000);
            rig.awaitWrites(writes);
            rig.startLoad(1_000);
          }
        }
      }.setIn(rig);
      rig.startNodes();
      rig.assertExact();

      Set<Long> readPositions = new HashSet<>();
      new TopicAccess(rig)
          .forEach(
              TopicAccess.of(hot),
              record -> {
                if (record.get("op").asString().equals("read")) {
                  readPositions.add(record.get("pos").asLong());
                }
              });
      assertThat(readPositions).as("one window took it all").hasSize(1);
      assertThat(highs.getFirst().chunk().range()).isEqualTo(Range.ALL);
      long[] early = {0};
      new TopicAccess(rig).forEach(Rig.NAME + ".early", _ -> early[0]++);
      assertThat(early[0]).isGreaterThanOrEqualTo(writes);
    }
  }

  private static void fillPile(Rig rig, int copies) {
    Slice row = Image.of(List.of(Long.toString(ID), "1", "X"));
    try (Client client = Database.at(rig.source().url()).connect()) {
      client.fill(PILE, 0, copies, _ -> row);
    }
  }

  private static List<String> recordsOfPile(Rig rig) {
    return new TopicAccess(rig)
        .read(TopicAccess.of(PILE)).stream()
            .map(record -> record.get("op").asString() + " " + record.get("count"))
            .toList();
  }

  private static boolean holdsPile(Mark.ForTable mark, Range range) {
    return mark.placement().table().equals(PILE.tableName())
        && (range.from().isEmpty() || Long.parseLong(range.from().getFirst()) <= ID)
        && (range.to().isEmpty() || ID < Long.parseLong(range.to().getFirst()));
  }

  /** Deletes one copy between the low mark and the read, and one between the read and the high. */
  private static final class TwoDeletes implements MarkTrap {
    private final Rig rig;
    private final List<Long> txids = new CopyOnWriteArrayList<>();
    private final AtomicReference<Token> token = new AtomicReference<>();

    TwoDeletes(Rig rig) {
      this.rig = rig;
    }

    @Override
    public void afterLow(Mark.Low low) {
      if (holdsPile(low, low.range())) {
        delete();
      }
    }

    @Override
    public void beforeHigh(Mark.High high) {
      if (holdsPile(high, high.chunk().range()) && token.compareAndSet(null, high.token())) {
        delete();
      }
    }

    private void delete() {
      txids.add(rig.commit(new Write.Delete(PILE, RowShape.ID, ID)).txid());
    }
  }

  /** Logs a delete before the low mark that stays invisible until the table is live. */
  private static final class InvisibleDelete implements MarkTrap {
    private final Rig rig;
    private final AtomicReference<TestSource.Hidden> hidden = new AtomicReference<>();
    private final AtomicReference<Token> token = new AtomicReference<>();

    InvisibleDelete(Rig rig) {
      this.rig = rig;
    }

    @Override
    public void beforeLow(Mark.Low low) {
      if (holdsPile(low, low.range()) && hidden.get() == null) {
        hidden.set(rig.source().deleteInvisibly(PILE, ID));
        // Heartbeats in between must not make the merger forget the commit.
        rig.watch().awaitCaughtUp();
      }
    }

    @Override
    public void beforeHigh(Mark.High high) {
      if (holdsPile(high, high.chunk().range())) {
        token.set(high.token());
      }
    }
  }
}
