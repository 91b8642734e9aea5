package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.table.Tombstone;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failover undoes a table's drop, so the table can be written to in the log that is skipped. */
class UndoneDropTest {
  private ScriptedShard shard;
  private ScriptedTable table;
  private long forkPos;

  @BeforeEach
  void drop(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.goLive();
    forkPos = shard.cursor.pos();
    shard.drop();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, Cause.GONE));
    shard.settle();
  }

  @Test
  void aRetiredTableAnnouncesTheGap() {
    assertFailoverIsAnnounced();
  }

  @Test
  void aForgottenTableAnnouncesTheGap() {
    shard.mark(new Mark.Forget(shard.lane().raise(Tombstone.of(PLACEMENT, List.of(1L)))));
    shard.settle();

    assertFailoverIsAnnounced();
  }

  private void assertFailoverIsAnnounced() {
    shard.lineage = Fixtures.lineage(1, 2, 0, shard.cursor.pos(), 0, 2, forkPos);
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    shard.settle();

    assertThat(shard.gaps).anyMatch(gap -> gap.from() <= forkPos && gap.to() >= 500);
  }
}
