package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import dev.tidemark.recovery.Bases;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventsWriterTest {
  private static final Capture PLAIN = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
  private static final Capture TABLE =
      PLAIN.withEvents(
          new EventsTopic("t.events", false, Format.JSON, false, false, false, null, false));

  private ScriptedMerger shard;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
  }

  @Test
  void changesDuringACopyAreEventsAndNotEarly() {
    shard.mark(shard.startOf(TABLE));
    shard.insert(TABLE);
    shard.commit(new Entry.Truncate(1, TABLE.shape().relation()));

    assertThat(shard.events).containsExactly("INSERT 1", "TRUNCATE 2");
    assertThat(shard.records).noneMatch(record -> record.contains("early"));
  }

  @Test
  void turningThemOnBeginsWithAGapAndLeavesTheTableLive() {
    shard.goLiveWithARow(PLAIN);
    long generation = shard.lane().generation();
    Mark start = new Mark.Start(TABLE, 0, generation, true, 0, 0, 0, false, false, 0, true);
    shard.mark(start);
    long startPos = shard.pos;
    shard.mark(start);
    shard.reopen();
    shard.insert(TABLE);

    assertThat(shard.events).containsExactly("gap 1 from 0 to " + startPos, "INSERT 2");
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().generation()).isEqualTo(generation);
  }

  @Test
  void eventsGoOnWithNoGapOrJumpWhenTheTablesOwnTopicIsLost() {
    shard.goLiveWithARow(TABLE);
    shard.merger.damage(List.of(TABLE.placement()), "lost", 0);
    shard.insert(TABLE);
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    Mark fresh =
        Bases.freshCopy(TABLE.placement(), shard.pos, List.of(shard.lane()), 9_000_000, false);
    shard.mark(fresh);
    shard.mark(shard.startOf(TABLE));
    shard.insert(TABLE);

    assertThat(shard.lane().seq()).isGreaterThan(9_000_000);
    assertThat(shard.events).containsExactly("INSERT 1", "INSERT 2", "INSERT 3");
  }

  @Test
  void theGapOfALossSurvivesATakeoverAndPassesAbortedSeqs() {
    shard.goLiveWithARow(TABLE);
    long lostPos = shard.pos;
    shard.merger.lostEvents(Set.of("t.events"));
    shard.reopen();
    shard.commit();

    assertThat(shard.events).containsExactly("INSERT 1", "gap 400002 from 0 to " + lostPos);
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void aNamesakesTopicShowsTheGapOfATableThatWasNeverFollowed() {
    shard.mark(new Mark.Refuse(TABLE.placement(), 0, "refused", true, 77));
    shard.mark(new Mark.Retire(TABLE.placement(), shard.pos, false, Mark.Retire.Cause.GONE, null));
    long retiredPos = shard.pos;
    shard.reopen();
    shard.mark(new Mark.Created(TABLE, false, false, false, null));

    assertThat(shard.events).containsExactly("gap 1 from 0 to " + retiredPos);
  }

  @Test
  void aGapRecordIsNoChangeToARepairButAnEventIs() {
    shard.goLiveWithARow(TABLE);
    shard.gapTo(shard.pos + 50);
    shard.mark(shard.startOf(TABLE));
    assertThat(shard.lane().mayMatchItsTable()).isTrue();

    shard.insert(TABLE);
    assertThat(shard.lane().mayMatchItsTable()).isFalse();
  }
}
