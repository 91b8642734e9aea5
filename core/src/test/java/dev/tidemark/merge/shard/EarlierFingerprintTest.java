package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint.Field;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lane's last fingerprint is of 0.3.0, and does not say what a column is without its limit. */
class EarlierFingerprintTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void goLive(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.capture = limitedTo(10);
    table.goLive();
    shard.insert("old");
    fingerprint(1, new Field(10, 1, false, 0));
  }

  @Test
  void aColumnThatTheLogShowsToBeWidenedKeepsItsRows() {
    shard.alter(limitedTo(20).shape());
    shard.alter(limitedTo(30).shape());
    fingerprint(1, new Field(30, 2, false, 7));

    assertThat(table.values()).containsExactly("old");
  }

  @Test
  void aWidenedColumnDoesNotKeepRowsThatWereRewrittenToo() {
    shard.alter(limitedTo(20).shape());
    fingerprint(2, new Field(20, 2, false, 7));
    table.goLive();

    assertThat(table.values()).containsExactly("old", "truncate");
  }

  @Test
  void aColumnDoesNotKeepItsRowsIfTheLogShowsNoWidening() {
    shard.alter(limitedTo(10).shape());
    fingerprint(1, new Field(20, 2, false, 7));
    table.goLive();

    assertThat(table.values()).containsExactly("old", "truncate");
  }

  private static Capture limitedTo(int length) {
    return capture(
        PLACEMENT,
        Fixtures.settings(Format.JSON, false, false, false, false),
        List.of(Samples.column("c", "character varying(" + length + ")")),
        List.of());
  }

  private void fingerprint(long file, Field column) {
    var now = Fixtures.fingerprint(1, file, 0, List.of(column), List.of());
    shard.mark(new Mark.Heartbeat(table.token, 0, List.of(now), null));
    shard.settle();
  }
}
