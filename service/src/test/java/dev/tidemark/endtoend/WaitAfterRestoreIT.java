package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WaitAfterRestoreIT {
  private static final String PROGRESS = Rig.NAME + ".progress";
  private static final String SLOT = "tidemark_" + Rig.NAME;

  @Test
  void theFormerHistorysPositionsDoNotPassForLive() throws Exception {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute("CREATE TABLE ledger (id int); ALTER TABLE ledger REPLICA IDENTITY FULL");
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();
      Path backup = rig.directory().resolve("backup");
      server.crash();
      Programs.copy(server.dataDirectory(), backup);
      Programs.delete(backup.resolve("pg_replslot").resolve(SLOT));
      server.resume();
      rig.run("status", "--wait-live=120").succeeded();

      long oldPos = leaveJournalUnmerged(rig, server);
      server.crash();
      Programs.copy(backup, server.dataDirectory());
      server.resume();

      CompletableFuture<String> lastOpWhenLive;
      try (Connection open = server.connect();
          Statement statement = open.createStatement()) {
        // The new slot waits for this transaction, while the mergers work off the old journal.
        statement.execute("BEGIN; SELECT pg_current_xact_id()");
        lastOpWhenLive =
            CompletableFuture.supplyAsync(() -> {
              assertThat(rig.run("status", "--wait-live=120").err()).contains("was restored");
              rig.run("new-epoch", "--yes").succeeded();
              rig.run("status", "--wait-live=120").succeeded();
              return new TopicAccess(rig)
                  .read(Rig.NAME + ".public.ledger")
                  .getLast()
                  .get("op")
                  .asString();
            });
        rig.startNodes();
        rig.watch()
            .await(
                "the old journal is merged",
                () -> {
                  List<ShardProgress> shards = rig.watch().shards();
                  return shards.stream().allMatch(shard -> shard.pos() >= oldPos);
                });
        assertThat(rig.run("status", "--wait-live=2").code()).isOne();
      }
      assertThat(lastOpWhenLive.get()).isEqualTo("truncate");
    }
  }

  /** Kills the nodes, and returns a position that only the journal has reached. */
  private static long leaveJournalUnmerged(Rig rig, PostgresServer server) {
    TopicAccess topics = new TopicAccess(rig);
    topics.refuseWrites(PROGRESS, true);
    server.execute("SELECT pg_switch_wal()", "INSERT INTO ledger VALUES (1)");
    String pos = server.query("SELECT pg_current_wal_lsn() - '0/0'");
    String confirmed =
        "SELECT 1 FROM pg_replication_slots WHERE slot_name = '%s' AND confirmed_flush_lsn - '0/0' > %s"
            .formatted(SLOT, pos);
    Programs.await("the journal has the row", () -> server.query(confirmed) != null);
    rig.killNodes();
    topics.refuseWrites(PROGRESS, false);
    return Long.parseLong(pos);
  }
}
