package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One lane's halves of debezium updates that move a row to or from another. */
class LaneChangeTest extends MutedOutput {
  private static final Placement TABLE = Samples.placement("p", "t", 0, 1);
  private static final Capture CAPTURE =
      Samples.capture(
          TABLE,
          Fixtures.settings(Format.DEBEZIUM, false, true, false, false),
          List.of(Samples.column("id", "bigint")),
          List.of(0));

  private final Recorder out = new Recorder(CAPTURE);
  private final String here = idIn(0);
  private final String there = idIn(1);
  private Merger merger;
  private long pos = 100;

  @BeforeEach
  void goLive(@TempDir Path spills) {
    merger =
        new Merger(
            0,
            MergerState.EMPTY,
            _ -> Optional.empty(),
            new MemoryWindowStore(),
            this,
            1 << 20,
            spills);
    mark(Fixtures.start(CAPTURE, 0, 0, false, 0, 0));
    long generation = pos;
    mark(new Mark.Heartbeat(new Token(pos + 2, List.of()), generation));
    mark(new Mark.Low(TABLE, generation, 1, Range.ALL));
    Token token = new Token(pos + 1, List.of());
    List<Staged> rows = List.of(Staged.NOTHING, Staged.NOTHING);
    mark(new Mark.High(TABLE, generation, 1, token, Chunk.of(Range.ALL), rows, false, true));
  }

  @Test
  void eachHalfNamesTheOtherKey() {
    update(there, here);
    update(here, there);

    assertThat(out.textHeaders)
        .containsExactly(
            "0 __debezium.oldkey {\"id\":" + there + "}",
            "1 __debezium.newkey {\"id\":" + there + "}");
    assertThat(out.values())
        .allMatch(value -> value.contains("\"key_change\":true,\"lane_change\":true"))
        .allMatch(value -> value.contains("\"field\":\"lane_change\""));
    assertThat(out.decode()).extracting(OutputRow::op).containsExactly(Op.INSERT, Op.DELETE);
  }

  private static String idIn(int lane) {
    return IntStream.range(0, 100)
        .mapToObj(String::valueOf)
        .filter(id -> CAPTURE.hasher().lane(Samples.image(id), 2) == lane)
        .findFirst()
        .orElseThrow();
  }

  private void update(String from, String to) {
    long relation = CAPTURE.shape().relation();
    commit(
        new Entry.Row(
            1, relation, CAPTURE.shape().layout(), Samples.image(from), Samples.image(to)));
  }

  private void mark(Mark mark) {
    commit(new Entry.Marked(1, Mark.decode(Slice.of(mark.encode()))));
  }

  private void commit(Entry entry) {
    merger.accept(new Entry.Begin(++pos, pos, 7));
    merger.accept(entry);
    merger.accept(new Entry.Commit());
  }

  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {
    out.splitter.change(change, ending);
  }

  @Override
  public void rows(Lane lane, CopiedRows copied, RecordFlags end) {}

  @Override
  public void early(Lane lane, Change change) {}

  @Override
  public void schema(Lane lane, long seq, long at) {}
}
