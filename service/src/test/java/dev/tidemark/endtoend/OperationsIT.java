package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What an operator does to a pipeline, while writes go on. */
class OperationsIT {
  private static final Table LEDGER =
      new Table("ledger", RowShape.LEDGER, Layout.REPEATING, 30_000, 0.5);
  private static final Table STILL = new Table("still", RowShape.SCAN, Layout.REPEATING, 100, 0);

  @ParameterizedTest
  @EnumSource
  void pauseStopsTheCopyButNotTheFollowing(TestSource.Kind kind) {
    try (Rig rig =
        Rig.on(kind)
            .tables(LEDGER)
            .set("source.max_connections", 7)
            .set("source.max_read_mb_s", 0.03)
            .set("copy.chunk_mb", 0.01)
            .build()) {
      rig.startLoad(1_000);
      rig.startNodes();
      rig.watch().awaitCopyProgress(LEDGER);
      rig.run("pause").succeeded();
      // A pause outlives the nodes, and this also ends the reads that were under way.
      rig.killNodes();
      rig.set("source.max_read_mb_s", 0);
      rig.startNodes();
      rig.watch().awaitCaughtUp();
      LaneProgress paused = rig.watch().lanes(LEDGER).getFirst();
      rig.awaitWrites(4_000);
      rig.watch().awaitCaughtUp();
      LaneProgress later = rig.watch().lanes(LEDGER).getFirst();
      assertThat(later.state()).isEqualTo(TableState.COPYING);
      assertThat(later.copiedRows()).isEqualTo(paused.copiedRows());
      assertThat(later.earlySeq()).isGreaterThan(paused.earlySeq());

      rig.run("resume").succeeded();
      assertThat(rig.assertExact().recopies()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void resnapshotEmitsNothingAndVerifyNamesAForgedRow(TestSource.Kind kind) {
    try (Rig rig = Rig.on(kind).tables(Tidewater.tables(8, 20_000)).tables(LEDGER, STILL).build()) {
      TopicAccess topics = new TopicAccess(rig);
      rig.startNodes();
      long records = rig.assertExact().records();
      rig.run("resnapshot", "--all").succeeded();
      assertThat(rig.assertExact())
          .matches(verdict -> verdict.recopies() == 10)
          .matches(verdict -> verdict.records() == records);

      rig.startLoad(2_000);
      rig.run("resnapshot", "--all").succeeded();
      assertThat(rig.assertExact().recopies()).isEqualTo(20);
      rig.run("verify").succeeded();

      JsonNode last = topics.read(TopicAccess.of(STILL)).getLast();
      ObjectNode forged = (ObjectNode) last.deepCopy();
      forged.put("seq", last.get("seq").asLong() + 1).withObject("/after").put("code", "forged");
      topics.forge(STILL, forged);
      CommandResult verify = rig.run("verify");
      assertThat(verify.code()).isEqualTo(1);
      assertThat(verify.out()).contains("public.still differs", "forged", "9 of 10 tables");
      assertThat(rig.checker().check(Programs.PATIENCE).findings())
          .anyMatch(finding -> finding.matches("public.still: exact at .* 1 rows differ.*"))
          .allMatch(finding -> finding.matches("public.still: .*|and \\d+ more"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void followsTruncatesAndChangesOfSchema(TestSource.Kind kind) {
    try (Rig rig =
        Rig.on(kind).tables(LEDGER, STILL).set("tables.\"public.ledger\".partitions", 2).build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();
      rig.source().addColumn(LEDGER, "without_default", null);
      rig.awaitWrites(1_000);
      assertThat(rig.assertExact().recopies()).isZero();
      rig.checker().rebase(() -> rig.source().addColumn(LEDGER, "with_default", "filled"));
      rig.awaitWrites(1_000);
      assertThat(rig.assertExact().recopies()).isZero();
      assertThat(rig.watch().lanes(LEDGER)).allMatch(lane -> lane.digest().alterations() == 1);
      rig.source().truncate(LEDGER);
      rig.awaitWrites(1_000);
      assertThat(rig.assertExact().rows()).isLessThan(LEDGER.rows());
    }
  }
}
