package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A "char" above 127, as PostgreSQL 14 prints it, also inside other types and cast to text. */
@ParameterizedClass
@ValueSource(strings = {"\"char\"", "public.grades[]", "public.pair", "text"})
class RawCharacterTest {
  private static final Slice RAW = Slice.of(new byte[] {2, (byte) 0xC3});

  private final String type;
  private ScriptedShard shard;
  private ScriptedTable table;

  RawCharacterTest(String type) {
    this.type = type;
  }

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    var column = Samples.column("grade", type);
    table.capture = capture(PLACEMENT, table.capture.settings(), List.of(column), List.of());
  }

  @Test
  void aChangeWithOneFailsItsTable() {
    table.goLive();
    shard.insert("é");
    shard.insert(RAW);
    shard.settle();

    assertThat(table.values()).containsExactly("é");
    assertThat(shard.lane().error()).contains("above 127");
    assertThat(shard.lane().eventsTo()).isEqualTo(shard.cursor.pos() - 1);
  }

  @Test
  void aCopiedRowWithARawCharacterFailsItsTable() {
    table.beginRead();
    table.offer(shard.stage(RAW), false);
    shard.settle();

    assertThat(table.values()).isEmpty();
    assertThat(shard.lane().error()).contains("above 127");
  }
}
