package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.output.RecordFlags;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The README's known issues that one shard can show. */
class OpenBugsOfLossesTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  @KnownIssue("with checkpoints and progress both lost, a jump in seq goes by the clock alone")
  void seqRisesAfterAFastClockThoughAllStateIsLost() {
    shard.clockErrorMillis = Duration.ofHours(2).toMillis();
    table.goLive();
    table.loseABatch();
    shard.settle();
    shard.clockErrorMillis = 0;
    shard.loseCheckpoints();
    shard.loseReports();
    shard.takeOver();
    table.beginRead();
    shard.settle();

    assertThat(shard.committed).map(Sent::seq).isSorted();
  }

  @Test
  @KnownIssue("in a shared topic, a salvage finds the unreported jump of one table only")
  void seqRisesInASharedTopicThoughCheckpointsAreLostTwice() {
    shard.lastRecordIsAnothers = true;
    table.goLive();
    shard.patienceMillis = 5000;
    for (Duration clockError : List.of(Duration.ofHours(2), Duration.ZERO)) {
      shard.clockErrorMillis = clockError.toMillis();
      shard.loseCheckpoints();
      shard.takeOver();
      shard.insertAndOpenAnother("a");
      shard.settle();
      shard.commitTransaction();
    }

    assertThat(shard.committed).map(Sent::seq).isSorted();
  }

  @Test
  @KnownIssue("a restore's truncate comes again at its pos if the checkpoints are lost just then")
  void onlyOneTruncateIsTheLastAtItsPosition() {
    table.goLive();
    table.restore();
    table.heartbeat();
    shard.step();
    // A plain batch is visible before the commit that would report its epoch.
    shard.committed.addAll(shard.sent);
    shard.loseCheckpoints();
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertThat(shard.committed)
        .filteredOn(sent -> sent.ending() == RecordFlags.LAST)
        .as("%s", shard.committed)
        .map(Sent::pos)
        .doesNotHaveDuplicates();
  }
}
