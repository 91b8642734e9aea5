package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table under "keep" is truncated and then dropped, and its lane misses the truncate. */
class UnseenTruncateTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void missATruncate(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    Settings keep = Fixtures.settings(Format.JSON, false, false, false, false, false, true);
    table.capture = capture(PLACEMENT, keep, table.capture.shape().columns(), List.of());
    table.goLive();
    shard.insert("old");
    shard.settle();
    // The truncate and the drop are in log that the source has discarded.
    shard.cursor = Cursor.after(shard.cursor.pos() + 2);

    table.heartbeat();
    Token listedAfter = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, false, listedAfter));
    shard.settle();
  }

  @Test
  void itsLastReportHasAnError() {
    assertThat(shard.lane().error()).contains("may be incomplete");
  }

  @Test
  @KnownIssue("a kept table keeps the rows that a truncate in a gap has removed")
  void itIsEmptiedAllTheSame() {
    assertThat(table.values()).containsExactly("old", "truncate");
  }
}
