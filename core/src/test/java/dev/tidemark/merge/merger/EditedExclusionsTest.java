package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Layout;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An edit of a gate reaches each lane as DDL. Each value is its column's name. */
class EditedExclusionsTest extends MutedOutput {
  private static final long RELATION = 7;
  private static final List<String> COLUMNS = List.of("pan", "id", "cvv");

  private final List<String> events = new ArrayList<>();
  @TempDir private Path spills;
  private Placement table = Samples.placement("p", "t", 0);
  private Format format = Format.JSON;
  private boolean stops;
  private boolean keyed = true;
  private MergerState state = MergerState.EMPTY;
  private LaneProgress lane;
  private long pos = 100;

  @ParameterizedTest
  @CsvSource({"JSON,false", "JSON,true", "DEBEZIUM,false", "DEBEZIUM,true"})
  void oneColumnLeavesWhileAnotherReturns(Format chosen, boolean stop) {
    format = chosen;
    stops = stop;
    goLiveWithout("cvv");

    commit(insert(COLUMNS, "cvv"));
    alter(shape(COLUMNS, List.of("pan")));
    commit(insert(COLUMNS, "pan"));

    assertThat(events).containsExactly("[pan, id] = [pan, id]", "early [id, cvv] = [id, cvv]");
    assertThat(lane.state()).isEqualTo(stop ? TableState.FAILED : TableState.PENDING);
    assertThat(lane.eventsTo()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void severalLanesGoOnWithOrWithoutAKey(boolean hasKey) {
    keyed = hasKey;
    table = Samples.placement("p", "t", 0, 1);
    goLiveWithout();

    alter(shape(COLUMNS, List.of("pan")));
    commit(insert(COLUMNS, "pan"));

    assertThat(lane.eventsTo()).isNull();
  }

  @Test
  void aColumnThatIsLetInAndThenRenamedCostsNoEvent() {
    goLiveWithout("pan");
    List<String> renamed = List.of("number", "id", "cvv");

    alter(shape(COLUMNS, List.of()));
    alter(shape(renamed, List.of()));
    commit(insert(renamed));

    assertThat(events).containsExactly("early [number, id, cvv] = [number, id, cvv]");
    assertThat(lane.eventsTo()).isNull();
  }

  @Test
  void aNewColumnThatTakesTheNameOfADroppedExcludedOneCostsNoEvent() {
    goLiveWithout("pan");
    List<String> replaced = List.of("id", "cvv", "pan");

    alter(shape(replaced, List.of()).withPriorColumns(2));
    commit(insert(replaced));

    assertThat(events).containsExactly("early [id, cvv, pan] = [id, cvv, pan]");
    assertThat(lane.eventsTo()).isNull();
  }

  @Test
  void theRowsThatAnEarlierReleaseJournaledWithTheirColumnsAreRead() {
    String saved =
        """
        040101000000000000000001ffffffffffffffff7f02ffffffffffffffff7f00010007010732292dd1000803
        696404637676030470616e00000019ffffffff0103696400000019ffffffff000463767600000019ffffffff
        0207010732292dd100080369640463767600070107de472221000c0470616e03696404637676030470616e00
        000019ffffffff0203696400000019ffffffff000463767600000019ffffffff0207010732292dd100080369
        6404637676030470616e00000019ffffffff0103696400000019ffffffff000463767600000019ffffffff02
        91693e36
        """;
    Batch batch = BatchParser.parse(Slice.of(HexFormat.of().parseHex(saved.replaceAll("\\s", ""))));

    assertThat(batch.entries())
        .containsExactly(
            insert(COLUMNS, "pan"),
            insert(COLUMNS, "pan"),
            insert(COLUMNS),
            insert(COLUMNS, "pan"));
  }

  private Shape shape(List<String> all, List<String> omitted) {
    List<String> names = all.stream().filter(name -> !omitted.contains(name)).toList();
    Layout layout = new Layout();
    names.forEach(name -> layout.add(name, 25, -1));
    return new Shape(
        table.table(),
        RELATION,
        layout.value(),
        names.stream().map(name -> Samples.column(name, "text")).toList(),
        keyed ? List.of(names.indexOf("id")) : List.of(),
        List.of(),
        omitted);
  }

  private Entry.Row insert(List<String> all, String... omitted) {
    Shape shape = shape(all, List.of(omitted));
    return new Entry.Row(1, RELATION, shape.layout(), null, Image.of(names(shape)));
  }

  private static List<String> names(Shape shape) {
    return shape.columns().stream().map(Column::name).toList();
  }

  private void startWithout(String... omitted) {
    Settings settings = Fixtures.settings(format, stops, false, false, false);
    Capture capture = new Capture(shape(COLUMNS, List.of(omitted)), table, settings, List.of());
    mark(Fixtures.start(capture, 0, pos, false, 0, 0));
  }

  private void goLiveWithout(String... omitted) {
    startWithout(omitted);
    long generation = pos;
    mark(new Mark.Heartbeat(new Token(pos + 2, List.of()), generation));
    mark(new Mark.Low(table, generation, 1, Range.ALL));
    Token token = new Token(pos + 1, List.of());
    List<Staged> rows = table.shards().stream().map(_ -> Staged.NOTHING).toList();
    mark(new Mark.High(table, generation, 1, token, Chunk.of(Range.ALL), rows, false, true));
  }

  private void alter(Shape shape) {
    commit(new Entry.Altered(1, RELATION, new Description.Usable(shape), true));
  }

  private void mark(Mark mark) {
    commit(new Entry.Marked(1, mark));
  }

  /** Each transaction has a new merger, which goes on from the saved state. */
  private void commit(Entry... entries) {
    try (Merger merger =
        new Merger(
            0, state, _ -> Optional.empty(), new MemoryWindowStore(), this, 1 << 20, spills)) {
      pos++;
      merger.accept(new Entry.Begin(pos, pos, 7));
      List.of(entries).forEach(merger::accept);
      merger.accept(new Entry.Commit());
      lane = merger.report(pos, true).lanes().getFirst();
      state = merger.save();
    }
  }

  private void note(String prefix, Lane of, Change change) {
    if (change.after() != null) {
      List<String> names = names(of.capture().shape());
      events.add(prefix + names + " = " + Image.values(change.after(), names.size()));
    }
  }

  @Override
  public void change(Lane of, Change change, RecordFlags ending) {
    note("", of, change);
  }

  @Override
  public void early(Lane of, Change change) {
    note("early ", of, change);
  }

  @Override
  public void rows(Lane of, CopiedRows copied, RecordFlags end) {}

  @Override
  public void schema(Lane of, long seq, long at) {}
}
