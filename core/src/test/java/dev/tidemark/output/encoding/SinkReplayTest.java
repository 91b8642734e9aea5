package dev.tidemark.output.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.output.TopicReader;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records of the table "live" are current from seq 10 on, and those of "kept" may stand. */
class SinkReplayTest implements SinkReplay.Tables {
  @AutoClose private SinkReplay replay;
  private long offset;
  private boolean family = true;

  @BeforeEach
  void open(@TempDir Path spills) {
    replay = new SinkReplay(1 << 20, spills);
  }

  @Test
  void aRowThatNoLaneCountsIsAFlawUnlessItIsKept() {
    write("gone", 1, 1, true);
    write("live", 2, 2, true);
    write("kept", 1, 3, true);
    write("gone", 2, 4, true);
    write("live", 10, 4, true);

    assertThat(replay.flaws(this).stream().map(SinkReplay.Flaw::sentence))
        .containsExactly(
            "still has former rows of gone (1, such as the key {\"id\":1})",
            "still has former rows of live (1, such as the key {\"id\":2})");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateDeleteTakesARowOnlyFromASibling(boolean siblings) {
    family = siblings;
    write("gone", 1, 1, true);
    write("live", 10, 1, true);
    write("gone", 2, 1, false);

    assertThat(replay.flaws(this).stream().map(SinkReplay.Flaw::sentence))
        .hasSize(siblings ? 1 : 0)
        .allMatch(flaw -> flaw.startsWith("has lost rows of live"));
  }

  @Test
  void aTruncateEventVoidsWhatCameBefore() {
    write("live", 1, 1, true);
    replay.accept(
        new TopicReader.Stored(
            offset++,
            Slice.utf8("live"),
            2,
            0,
            Slice.utf8("{\"before\":null,\"after\":null,\"source\":{}}"),
            null));

    assertThat(replay.flaws(this).stream().map(SinkReplay.Flaw::sentence)).isEmpty();
  }

  private void write(String table, long seq, int id, boolean leavesRow) {
    String key = "{\"id\":" + id + "}";
    String value =
        "{\"before\":%s,\"after\":%s,\"source\":{}}"
            .formatted(leavesRow ? null : key, leavesRow ? key : null);
    replay.accept(
        new TopicReader.Stored(
            offset++, Slice.utf8(table), seq, 0, Slice.utf8(value), Slice.utf8(key)));
  }

  @Override
  public boolean isLeaf(String table) {
    return family;
  }

  @Override
  public boolean isCurrent(String table, long seq) {
    return table.equals("live") && seq >= 10;
  }

  @Override
  public boolean mayStand(String table, long seq) {
    return isCurrent(table, seq) || table.equals("kept");
  }
}
