package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a relay can tell of a restore of Kafka, with no slot to go by. */
class JournalGoesBackIT {
  @Test
  void onlyAKeptLeaderOrTheLastWriterVouchesForIt(@TempDir Path directory) {
    Path disk = directory.resolve("broker/data");
    Path backup = directory.resolve("backup");
    try (Broker broker = Brokers.start(directory.resolve("broker"));
        Pipeline former = Observe.create(broker.bootstrap(), "p", Map.of());
        Pipeline last = Observe.create(broker.bootstrap(), "p", Map.of())) {
      append(former, 1, 2);
      append(last, 3, 20);
      assertThat(doubts(former, 10)).as("with no restart").isFalse();

      broker.close();
      Programs.copy(disk, backup);
      broker.restart();
      assertThat(doubts(former, 10)).as("an earlier writer").isTrue();
      assertThat(doubts(last, 10)).as("the last writer").isFalse();

      append(last, 21, 23);
      assertThat(doubts(former, 22)).as("with a confirmation since the restart").isFalse();

      broker.close();
      Programs.delete(disk);
      Programs.copy(backup, disk);
      broker.restart();
      assertThat(doubts(last, 10)).as("after a restore").isTrue();
      append(former, 3, 3);
      assertThat(doubts(last, 10)).as("under a late batch").isTrue();
    }
  }

  private static boolean doubts(Pipeline process, long confirmedPos) {
    try (JournalWriter journal = process.journalWriter()) {
      return journal.mayHaveGoneBack(confirmedPos);
    }
  }

  private static void append(Pipeline process, long firstPos, long lastPos) {
    var lineage = Fixtures.lineage(1, 1, 0, 0, 0);
    try (JournalWriter journal = process.journalWriter()) {
      for (long pos = firstPos; pos <= lastPos; pos++) {
        byte[] batch =
            new BatchBuilder().finish(lineage, 0, Cursor.after(pos - 1), Cursor.after(pos), 0);
        for (int shard = 0; shard < journal.shards(); shard++) {
          journal.append(shard, batch);
        }
      }
      journal.awaitDurable();
    }
  }
}
