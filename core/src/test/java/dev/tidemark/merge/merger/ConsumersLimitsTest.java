package dev.tidemark.merge.merger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.output.debezium.DebeziumCodec;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Known issues of consumers that ignore a part of the output. */
class ConsumersLimitsTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);

  @TempDir private Path spills;

  @Test
  void anOldClientEitherFindsADroppedTableOrStops() {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(Samples.capture(TABLE, Format.JSON));
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    shard.mark(new Mark.Retire(TABLE, shard.pos, false, Cause.GONE));

    shard.mark(new Mark.Forget(shard.lane().raise(Tombstone.of(TABLE, List.of(7L)))));

    assertThat(new String(ProgressJson.encode(shard.merger.report(shard.pos, true)), UTF_8))
        .matches(report -> report.contains("public.t") || !report.contains("\"version\":1,"));
  }

  @Test
  @KnownIssue("only their identifiers keep the keys of a keyless root's leaves apart")
  void leavesHaveDistinctKeysInASinkThatStripsTheirIdentifiers() {
    String identifier = ",\"__dbz__physicalTableIdentifier\":\"[^\"]*\"";

    assertThat(leafsKey("one").replaceFirst(identifier, ""))
        .isNotEqualTo(leafsKey("two").replaceFirst(identifier, ""));
  }

  @Test
  @KnownIssue("unrelated tables in one topic can have equal keys")
  void unrelatedTablesInOneTopicHaveDistinctKeys() {
    assertThat(keyOf(Samples.capture(shared("one"), Format.DEBEZIUM)))
        .isNotEqualTo(keyOf(Samples.capture(shared("two"), Format.DEBEZIUM)));
  }

  private static String leafsKey(String name) {
    Capture leaf = Samples.capture(shared(name).inFamily(List.of(0), null), Format.DEBEZIUM);
    return keyOf(
        leaf.with(leaf.shape().withAttachment(new Attachment(9, name, false, false)), List.of()));
  }

  private static Placement shared(String name) {
    return new Placement(new TableName("public", name), "p.all", true, List.of(0));
  }

  private static String keyOf(Capture table) {
    return new DebeziumCodec(table).keys().apply(Samples.image("1")).text();
  }
}
