package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Finds every state that a lane can reach, and gives each of them every entry. */
class LaneTransitionsTest {
  private enum Step {
    INSERT,
    TRUNCATE,
    REWRITE,
    RETYPE,
    RENAME,
    UNFIT,
    DROP,
    GAP,
    DAMAGE,
    CREATED,
    BLOCKED,
    WATCH,
    REFUSE,
    START,
    START_OTHER,
    SCANNED,
    COVER,
    STALE,
    OUTPUT_LOST,
    RESNAPSHOT,
    FRESH,
    FRESH_EMPTIED,
    RETIRE_EMPTIED,
    RETIRE_KEPT,
    RETIRE_LEFT_OUT,
    STREAM
  }

  private static final Set<Step> STARTS = EnumSet.of(Step.START, Step.START_OTHER);
  private static final Set<Step> RETIREMENTS =
      EnumSet.range(Step.RETIRE_EMPTIED, Step.RETIRE_LEFT_OUT);

  private static final EventsTopic ONLY_EVENTS =
      new EventsTopic("p.t.events", false, Format.JSON, false, false, false, null, true);

  private record Reached(MergerState state, List<Step> path) {}

  @TempDir Path spills;
  private Placement placement;
  private Settings settings;
  private List<Integer> key;

  @ParameterizedTest
  @CsvSource({
    "JSON, false, false, false, true",
    "JSON, false, false, true, true",
    "DEBEZIUM, false, false, true, false",
    "DEBEZIUM, true, true, false, true"
  })
  void everyStateTakesEveryEntry(
      Format format, boolean shared, boolean ignore, boolean stop, boolean keyed) {
    key = keyed ? List.of(0) : List.of();
    placement = new Placement(new TableName("public", "t"), "p.t", shared, List.of(0));
    settings = Fixtures.settings(format, stop, false, false, false, false, ignore);
    ScriptedMerger first = new ScriptedMerger(spills, MergerState.EMPTY);
    first.mark(new Mark.Revive(Tombstone.of(placement, List.of())));
    Deque<Reached> open = new ArrayDeque<>(List.of(new Reached(first.merger.save(), List.of())));
    Set<List<Object>> seen = new HashSet<>();
    Set<Object> parts = new HashSet<>();
    while (!open.isEmpty()) {
      Reached from = open.removeFirst();
      for (Step step : Step.values()) {
        List<Step> path = new ArrayList<>(from.path());
        path.add(step);
        try {
          MergerState next = check(from.state(), step);
          List<Object> kind = kindOf(next.lanes().getFirst());
          if (seen.add(kind)) {
            parts.addAll(kind);
            assertRecovers(next);
            open.add(new Reached(next, path));
          }
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError("after " + path, e);
        }
      }
    }

    assertThat(parts)
        .containsAll(EnumSet.complementOf(EnumSet.of(Rows.OUTDATED)))
        .contains((Object[]) TableState.values())
        .contains((Object[]) Events.class.getPermittedSubclasses())
        .contains(Count.Exact.class, Count.Unreadable.class, Count.GivenUp.class, Count.Lost.class);
    assertThat(parts.contains(Count.Recalled.class)).isEqualTo(!keyed);
    assertThat(parts.contains(Rows.OUTDATED)).as("DDL has passed with no stop").isEqualTo(!stop);
  }

  private MergerState check(MergerState state, Step step) {
    ScriptedMerger shard = new ScriptedMerger(spills, state);
    SavedLane was = state.lanes().getFirst();
    LaneProgress before = shard.lane();
    take(shard, step);
    LaneProgress after = shard.lane();

    boolean emptied =
        after.firstSeq() != before.firstSeq()
            || (after.retracting() && after.generation() != before.generation());
    boolean goesOn = (step == Step.SCANNED || step == Step.COVER) && was.retraction() != null;
    boolean retires =
        step == Step.RETIRE_EMPTIED
            || (RETIREMENTS.contains(step)
                && (before.disowned() || was.output().count() instanceof Count.GivenUp));
    assertThat(!emptied || step == Step.TRUNCATE || STARTS.contains(step) || retires || goesOn)
        .as("only a truncate, a start or a retirement empties a lane")
        .isTrue();
    assertThat(after.seq()).isGreaterThanOrEqualTo(before.seq());
    assertThat(after.earlySeq()).isGreaterThanOrEqualTo(before.earlySeq());
    if (was.output().count() instanceof Count.Lost) {
      assertThat(shard.records).as("a damaged lane's records").isEmpty();
    }
    if (before.state() == TableState.FAILED && !before.retry() && !RETIREMENTS.contains(step)) {
      assertThat(after.seq()).as("a stopped lane's seq").isEqualTo(before.seq());
    }
    if (step == Step.INSERT && shard.records.isEmpty() && shard.events.isEmpty()) {
      assertThat(after.eventsTo()).as("a change with no event").isNotNull();
    }
    boolean missed = was.events() instanceof Events.Missing missing && missing.claimant() == 0;
    if (missed && after.eventsTo() == null && before.generation() != 0) {
      assertThat(after.gap().from()).as("its gap").isLessThanOrEqualTo(before.eventsTo());
    }
    return shard.reopen();
  }

  /** Whatever has happened, one command and the coordinator's starts make it live. */
  private void assertRecovers(MergerState state) {
    ScriptedMerger shard = new ScriptedMerger(spills, state);
    for (int round = 0; round < 4; round++) {
      if (shard.lane().state() == TableState.FAILED && !shard.lane().retry()) {
        take(shard, Step.FRESH_EMPTIED);
      }
      if (!shard.lane().retracting()) {
        take(shard, Step.START);
      }
      for (int read = 0; read < 3; read++) {
        take(shard, Step.COVER);
      }
    }
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  private void take(ScriptedMerger shard, Step step) {
    SavedLane lane = shard.merger.save().lanes().getFirst();
    Capture known = lane.table() != null ? lane.table() : lane.output().capture();
    Capture own = known == null ? capture(1, 1) : known;
    long relation = own.shape().relation();
    int layout = own.shape().layout();
    Capture other = capture(3 - relation, layout);
    long generation = shard.merger.copies().stream().mapToLong(CopyView::generation).sum();
    Token now = new Token(shard.pos + 1, List.of());
    switch (step) {
      case INSERT -> shard.insert(own);
      case TRUNCATE -> shard.commit(new Entry.Truncate(1, relation));
      case REWRITE -> alter(shard, relation, new Description.Usable(own.shape()));
      case RETYPE ->
          alter(shard, relation, new Description.Usable(capture(relation, 3 - layout).shape()));
      case RENAME ->
          alter(shard, relation, new Description.Refused(new TableName("a", "b"), "unfit"));
      case UNFIT -> alter(shard, relation, new Description.Refused(own.name(), "unfit"));
      case DROP -> alter(shard, relation, new Description.Dropped());
      case GAP -> shard.merger.gap(shard.pos, shard.pos += 10);
      case DAMAGE -> shard.merger.damage(List.of(placement), "a hole", shard.pos);
      case CREATED -> shard.mark(Fixtures.created(other, false, null));
      case BLOCKED ->
          shard.mark(new Mark.Blocked(placement, 3 - relation, "no grant", false, null, true));
      case WATCH -> shard.mark(new Mark.Watch(placement, relation));
      case REFUSE -> shard.mark(new Mark.Refuse(placement, shard.pos, "unfit", true, relation));
      case START -> shard.mark(shard.startOf(own.withEvents(null)));
      case STREAM -> shard.mark(shard.startOf(own.withEvents(ONLY_EVENTS)));
      case START_OTHER ->
          shard.mark(new Mark.Start(other, 0, shard.pos, false, 0, 0, 0, true, true, 0));
      case SCANNED -> {
        shard.mark(new Mark.Heartbeat(new Token(shard.pos + 2, List.of()), generation));
        shard.mark(new Mark.Low(placement, generation, 9, Range.ALL));
        Token token = new Token(shard.pos + 1, List.of());
        shard.mark(new Mark.Scanned(placement, generation, 9, token, 1, List.of(), false, false));
      }
      case COVER -> shard.cover();
      case STALE -> shard.mark(new Mark.Stale(placement, generation, own.shape(), false));
      case OUTPUT_LOST -> shard.mark(new Mark.OutputLost(placement, generation));
      case RESNAPSHOT -> shard.mark(new Mark.Resnapshot(placement));
      case FRESH -> shard.mark(Fixtures.freshCopy(placement));
      case FRESH_EMPTIED -> shard.mark(Fixtures.freshCopy(placement, shard.pos * 10_000_000, true));
      case RETIRE_EMPTIED ->
          shard.mark(new Mark.Retire(placement, shard.pos, false, Cause.GONE, now));
      case RETIRE_KEPT -> shard.mark(new Mark.Retire(placement, shard.pos, false, Cause.KEPT, now));
      case RETIRE_LEFT_OUT ->
          shard.mark(new Mark.Retire(placement, shard.pos, false, Cause.EXCLUDED));
    }
  }

  private static void alter(ScriptedMerger shard, long relation, Description now) {
    shard.commit(new Entry.Altered(1, relation, now, true));
  }

  private Capture capture(long relation, int layout) {
    var columns = List.of(Samples.column("c" + layout, "text"));
    Shape shape = new Shape(placement.table(), relation, layout, columns, key, List.of());
    return new Capture(shape, placement, settings, List.of());
  }

  /** All that decides what a lane does next, less its positions and counts. */
  private static List<Object> kindOf(SavedLane lane) {
    Capture topic = lane.output().capture();
    Shape table = lane.table() == null ? null : lane.table().shape();
    return List.of(
        lane.work().state(),
        lane.work().awaitsOperator() || lane.work().approved(),
        lane.events().getClass(),
        lane.events() instanceof Events.Vacant vacant ? vacant.departure() : "",
        lane.output().rows(),
        lane.output().count().getClass(),
        lane.output().emitter().digest().rows() != 0,
        lane.copy() == null ? "" : lane.copy().terms().mode(),
        lane.copy() != null && !lane.copy().windows().open().isEmpty(),
        lane.retraction() != null,
        lane.output().left(),
        topic == null,
        table == null || (topic != null && table.relation() == topic.shape().relation()),
        table == null || (topic != null && table.layout() == topic.shape().layout()));
  }
}
