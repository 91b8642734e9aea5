package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.RollCall;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a merger tells consumers besides rows, so that they can order records and trust a cut. */
class ConsumerFactsTest implements Output {
  private static final Capture CAPTURE =
      Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
  private static final long RELATION = CAPTURE.shape().relation();

  private final List<String> told = new ArrayList<>();
  private Merger merger;
  private long pos = 100;

  @BeforeEach
  void startATable(@TempDir Path spills) {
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
    merger.setJournalIsCurrent(true);
    mark(new Mark.Start(CAPTURE, 0, 0, false, 0, 0));
  }

  @Test
  void aRollCallHoldsOnlyBelowTheFirstCommitThatItDidNotSee() {
    insert();
    insert();
    insert();
    mark(new Mark.Heartbeat(new Token(105, List.of(103L)), 0, List.of(), List.of("public.new")));
    assertThat(new String(ProgressJson.encode(merger.report(pos, false)), StandardCharsets.UTF_8))
        .contains("\"roll_call\":{\"pos\":102,\"ts\":7,\"absent\":[\"public.new\"]}");

    mark(new Mark.Heartbeat(new Token(106, List.of()), 0));
    assertThat(merger.report(pos, false).rollCall().pos()).isEqualTo(102);
    mark(new Mark.Heartbeat(new Token(107, List.of()), 0, List.of(), List.of()));
    assertThat(merger.report(pos, false).rollCall()).isEqualTo(new RollCall(106, 7, List.of()));

    merger.restart(2, 50);
    assertThat(merger.report(50, false).rollCall()).isEqualTo(RollCall.NONE);
  }

  @Test
  void recordsNameTheirEpochAndEarlyOnesTheirPlace() {
    insert();
    merger.restart(2, 50);
    pos = 50;
    mark(new Mark.Heartbeat(new Token(1, List.of()), 0));
    mark(new Mark.Start(CAPTURE, 2, pos, false, 0, 0));
    insert();
    assertThat(told)
        .containsExactly(
            "schema from early 1",
            "early 1 after 0 in epoch 0",
            "record 1 in epoch 2",
            "schema from early 2",
            "early 2 after 1 in epoch 2");
  }

  @Test
  void theJournalOfAnEarlierReleaseGivesItsHeadersAndReportsNameItsEpoch() {
    merger.setJournalIsCurrent(false);
    merger.restart(2, 50);
    pos = 50;
    mark(new Mark.Heartbeat(new Token(1, List.of()), 0));
    mark(new Mark.Start(CAPTURE, 2, pos, false, 0, 0));
    insert();
    merger.setJournalIsCurrent(true);
    insert();
    assertThat(told).endsWith("early 1 after null in epoch 0", "early 2 after 1 in epoch 2");

    merger.restart(3, 20);
    assertThat(new String(ProgressJson.encode(merger.report(20, false)), StandardCharsets.UTF_8))
        .contains("\"epoch\":3,\"unnamed_epoch\":2");
  }

  @Test
  void aTableThatIsDroppedWhileItHasFailedAnnouncesItsGap() {
    commit(
        new Entry.Altered(
            1, RELATION, new Description.Refused(CAPTURE.name(), "no identity"), false));
    insert();
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, true));
    assertThat(merger.report(pos, true).lanes().getFirst().gap())
        .isEqualTo(new LaneProgress.Gap(101, 104));
  }

  @Test
  void aPlainDropIsNoGap() {
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, true));
    assertThat(merger.report(pos, true).lanes().getFirst().gap()).isNull();
  }

  private void insert() {
    Slice row = Samples.image("1");
    commit(new Entry.Row(1, RELATION, CAPTURE.shape().layout(), null, row));
  }

  private void mark(Mark mark) {
    commit(new Entry.Marked(1, Mark.decode(Slice.of(mark.encode()))));
  }

  /** Ids equal positions. */
  private void commit(Entry entry) {
    pos++;
    merger.accept(new Entry.Begin(pos, pos, 7));
    merger.accept(entry);
    merger.accept(new Entry.Commit());
  }

  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {
    told.add("record " + change.seq() + " in epoch " + lane.epoch());
  }

  @Override
  public void rows(Lane lane, long seq, long at, Segment rows, boolean repair, RecordFlags end) {}

  @Override
  public void early(Lane lane, Change change) {
    told.add(
        "early %d after %d in epoch %d".formatted(change.seq(), change.afterSeq(), lane.epoch()));
  }

  @Override
  public void schema(Lane lane, long seq, long at) {
    told.add("schema from early " + lane.earlySeq());
  }
}
