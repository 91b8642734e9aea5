package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.output.RecordFlags;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard that has lost its checkpoints goes on beyond what its topics and its journal show. */
class SalvageTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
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
  void alsoForATableThatStartsOnlyUnderALaterOwner() {
    shard.clockErrorMillis = Duration.ofHours(2).toMillis();
    table.goLive();
    table.loseABatch();
    shard.settle();
    shard.clockErrorMillis = 0;
    shard.loseCheckpoints();
    shard.loseReports();
    shard.takeOver();
    table.heartbeat();
    shard.settle();
    shard.takeOver();
    table.beginRead();
    shard.settle();

    assertThat(shard.committed).map(Sent::seq).hasSize(2).isSorted();
  }

  @Test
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
