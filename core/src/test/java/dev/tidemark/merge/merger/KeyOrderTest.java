package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A debezium table's primary key goes from (depot, id) to (id, depot). */
class KeyOrderTest implements Output {
  private Placement table = Samples.placement("p", "t", 0, 1);
  private Merger merger;
  private long pos = 100;

  @BeforeEach
  void takeOver(@TempDir Path spills) {
    merger =
        new Merger(
            0,
            MergerState.EMPTY,
            _ -> Optional.empty(),
            new MemoryWindowStore(),
            this,
            1 << 20,
            spills,
            () -> 0);
  }

  @Test
  void theTableFailsUntilItsKeyIsPutBack() {
    goLive();
    rekey(1, 0);
    assertThat(lane().state()).isEqualTo(TableState.FAILED);
    assertThat(lane().error()).contains("(depot, id)");

    rekey(0, 1);
    assertThat(lane().state()).isEqualTo(TableState.REPAIRING);
    assertThat(lane().retracting()).isFalse();
  }

  @Test
  void withOneLaneItIsCopiedAgain() {
    table = Samples.placement("p", "t", 0);
    goLive();
    rekey(1, 0);

    assertThat(lane().retracting()).isTrue();
  }

  @Test
  void soItIsWithOtherColumnsInItsKey() {
    goLive();
    rekey(1);

    assertThat(lane().retracting()).isTrue();
  }

  @Test
  @KnownIssue("a lane that was emptied has forgotten its key's order")
  void itFailsTooIfItWasEmptiedBetweenTheTwoKeys() {
    goLive();
    for (int id = 0; id < 20; id++) {
      commit(new Entry.Row(1, 7, 9, Samples.image("1", String.valueOf(id)), null));
    }
    rekey(1, 0);

    assertThat(lane().state()).isEqualTo(TableState.FAILED);
  }

  /** A sibling that had rows has failed, and asks for the first order. */
  @Test
  @KnownIssue("an empty partition takes the new order, and refuses the old one once it has rows")
  void aPartitionThatWasEmptyCanGoBackWithItsSiblings() {
    mark(new Mark.Start(keyedBy(0, 1), 0, 0, false, 0, 0));
    readNothing(false);
    rekey(1, 0);
    readNothing(true);
    mark(new Mark.Start(keyedBy(1, 0), 0, pos, false, 0, 0));
    readNothing(false);
    fill();
    rekey(0, 1);

    assertThat(lane().error()).isNull();
  }

  private void goLive() {
    mark(new Mark.Start(keyedBy(0, 1), 0, 0, false, 0, 0));
    readNothing(false);
    fill();
  }

  private void readNothing(boolean repair) {
    long generation = pos;
    mark(new Mark.Heartbeat(new Token(pos + 2, List.of()), generation));
    mark(new Mark.Low(table, generation, 1, Range.ALL));
    Token token = new Token(pos + 1, List.of());
    List<Staged> rows = Collections.nCopies(table.lanes(), Staged.NOTHING);
    mark(new Mark.High(table, generation, 1, token, Chunk.of(Range.ALL), rows, repair, true));
  }

  private void fill() {
    for (int id = 0; id < 20; id++) {
      commit(new Entry.Row(1, 7, 9, null, Samples.image("1", String.valueOf(id))));
    }
  }

  private void rekey(Integer... key) {
    Capture next = keyedBy(key);
    commit(new Entry.Altered(1, 7, new Description.Usable(next.shape()), false));
    mark(new Mark.Start(next, 0, pos, true, 0, 0));
  }

  private Capture keyedBy(Integer... key) {
    return Samples.capture(
        table,
        new Settings(Format.DEBEZIUM, false, false, false, false).withPipeline("p"),
        List.of(Samples.column("depot", "bigint"), Samples.column("id", "bigint")),
        List.of(key));
  }

  private LaneProgress lane() {
    return merger.report(pos, true).lanes().getFirst();
  }

  private void mark(Mark mark) {
    commit(new Entry.Marked(1, mark));
  }

  private void commit(Entry entry) {
    merger.accept(new Entry.Begin(++pos, pos, 7));
    merger.accept(entry);
    merger.accept(new Entry.Commit());
  }

  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {}

  @Override
  public void rows(Lane lane, long seq, long at, Segment rows, boolean repair, RecordFlags end) {}

  @Override
  public void early(Lane lane, Change change) {}

  @Override
  public void schema(Lane lane, long seq, long at) {}
}
