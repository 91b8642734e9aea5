package dev.tidemark.model.progress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgressJsonTest {
  private static final String SAVED =
      """
      {"version":2,"shard":5,"epoch":1,"pos":900,"ts":77,"changes":12,"full":true,"lanes":[\
      {"table":"public.t","schema":"public","name":"t","topic":"p.tables","partition":5,"lane":1,\
      "shards":[3,5],"state":"repairing","seq":40,"first_seq":2,"early_seq":3,"rows":8,\
      "digest":"ffffffffffffffff0000000000000002","format":"debezium","gap":{"from":100,"to":200},\
      "error":"why","frozen":{"seq":30,"rows":6,"digest":"00000000000000040000000000000005"},\
      "relation":7,"layout":-9,"generation":300,"copied_rows":10,"copied_bytes":11,\
      "estimated_rows":13,"map":"09","shared":true,"paused":true,"waiting":true,"retry":true,\
      "stop_on_schema_change":true,"debezium_schemas":true,"tombstones":true,\
      "decimal_strings":true,"pipeline":"p"}]}\
      """;

  @Test
  void everyFieldHasItsDocumentedNameAndComesBack() {
    LaneProgress lane =
        Fixtures.lane(
            new Placement(new TableName("public", "t"), "p.tables", true, List.of(3, 5)),
            1,
            TableState.REPAIRING,
            7,
            -9,
            Fixtures.settings(Format.DEBEZIUM, true, true, true, true).withKeys("p", false),
            300,
            40,
            3,
            2,
            new Digest(8, -1, 2),
            new LaneProgress.Frozen(30, new Digest(6, 4, 5)),
            10,
            11,
            13,
            true,
            true,
            "why",
            true,
            new LaneProgress.Gap(100, 200),
            null,
            "09",
            0,
            0,
            0,
            0);
    ShardProgress progress = Fixtures.report(5, 1, 900, 77, 12, true, List.of(lane));
    assertThat(new String(ProgressJson.encode(progress), UTF_8)).isEqualTo(SAVED);
    assertThat(ProgressJson.decode(SAVED.getBytes(UTF_8))).isEqualTo(progress);
  }

  @Test
  void aReportOfAnEarlierReleaseIsRead() {
    byte[] earlier = SAVED.replace("\"version\":2", "\"version\":1").getBytes(UTF_8);
    assertThat(ProgressJson.decode(earlier)).isEqualTo(ProgressJson.decode(SAVED.getBytes(UTF_8)));
  }

  @Test
  void aLaterVersionIsRefused() {
    byte[] later = SAVED.replace("\"version\":2", "\"version\":3").getBytes(UTF_8);
    assertThatThrownBy(() -> ProgressJson.decode(later)).isInstanceOf(DamagedDataException.class);
  }

  @Test
  void partialReportsCountOnlyAfterAFullOne() {
    Capture first = Samples.capture(Samples.placement("p", "a", 0), Format.JSON);
    Capture second = Samples.capture(Samples.placement("p", "b", 0), Format.JSON);
    LatestProgress latest = new LatestProgress();
    latest.add(report(1, false, Samples.live(first, 1)));
    assertThat(latest.shard(0)).isEmpty();
    latest.add(report(2, true, Samples.live(first, 2), Samples.live(second, 2)));
    latest.add(report(3, false, Samples.live(second, 3)));
    assertThat(latest.shard(0))
        .contains(report(3, true, Samples.live(first, 2), Samples.live(second, 3)));
  }

  private static ShardProgress report(long pos, boolean full, LaneProgress... lanes) {
    return Fixtures.report(0, 0, pos, 0, 0, full, List.of(lanes));
  }
}
