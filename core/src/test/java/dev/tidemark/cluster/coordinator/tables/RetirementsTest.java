package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Listing;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of the rows of a partition that is no longer captured. */
class RetirementsTest {
  private static final List<TableName> PARENTS = List.of(new TableName("public", "scans"));
  private static final Attachment ATTACHED = new Attachment(5, "1", false, true, PARENTS);
  private static final Capture DAY =
      Samples.capture(
          new Placement(new TableName("days", "one"), "p.scans", true, List.of(0), PARENTS)
              .with(Placement.Tie.ROOT),
          Format.JSON);
  private static final TableRecord RECORD =
      TableRecord.of(DAY.placement(), false)
          .with(new TableRecord.Admission(DAY.shape().relation(), ATTACHED, List.of()));
  private static final List<LaneProgress> LANES = List.of(Samples.live(DAY, 1));
  private static final String LEFT_OUT = "source.exclude = ['days.*']";

  @Test
  void aDropTakesTheRowsBack() {
    assertThat(retire("", null)).returns(Cause.GONE, Mark.Retire::cause);
  }

  @Test
  void aRenameIsANewCopyUnlessTheTableHasAlsoLeftItsRoot() {
    assertThat(retire("", ATTACHED)).returns(Cause.RECOPY, Mark.Retire::cause);
    assertThat(retire("", Attachment.NONE)).returns(Cause.GONE, Mark.Retire::cause);
  }

  @ParameterizedTest
  @CsvSource({"days.other, GONE", "days.third, RECOPY"})
  void aPlainTablesRenameIsANewCopyOnlyIfItsNewNameIsIncluded(String excluded, Cause cause) {
    TableRecord plain =
        TableRecord.of(new Placement(DAY.name(), "p.one", false, List.of(0)), false);
    Retirements after = retirements("source.exclude = ['%s']".formatted(excluded), Attachment.NONE);

    assertThat(after.choose(plain, LANES).orElseThrow()).returns(cause, Mark.Retire::cause);
  }

  @Test
  void theCatalogShowsTheRenameOfATableWhoseLaneHasOnlyADebt() {
    List<LaneProgress> blank = List.of(LaneProgress.ofDoubt(DAY.placement(), 0));

    assertThat(retirements("", ATTACHED).choose(RECORD, blank).orElseThrow().cause())
        .isEqualTo(Cause.RECOPY);
  }

  @Test
  void aDebtShowsTheRenameOfItsTableThoughANewEpochHasMadeTheCatalogForgetIt(@TempDir Path spills) {
    Debt debt =
        new Debt(DAY, 0, null, new Abandoned(1, null, false, 0), DAY.shape().relation(), false);
    ScriptedMerger shard =
        new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));

    assertThat(retirements("", ATTACHED).choose(RECORD.withoutRelations(), List.of(shard.lane())))
        .map(Mark.Retire::cause)
        .contains(Cause.RECOPY);
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE, true, RECOPY",
    "DELETE, false, GONE",
    "DROP, true, GONE",
    "ABANDON, true, KEPT"
  })
  void aMoveIsANewCopyOnlyWhileItsTableExistsAndHasNotLeftItsRoot(
      TableRecord.Leaving rows, boolean exists, Cause cause) {
    TableRecord moved = RECORD.movedTo(DAY.placement().withTopic("p.other"), rows, 1000);

    assertThat(retirements("", exists ? ATTACHED : null).ofMove(moved, DAY.placement(), LANES))
        .returns(cause, Mark.Retire::cause);
  }

  @Test
  void aTableThatIsLeftOutIsEmptiedOnlyIfItWasDroppedToo() {
    assertThat(retire(LEFT_OUT, ATTACHED))
        .returns(Cause.EXCLUDED, Mark.Retire::cause)
        .returns(null, Mark.Retire::listedAfter);
    assertThat(retire(LEFT_OUT, null).cause()).isEqualTo(Cause.GONE);
  }

  /** {@code now} is how its relation is attached, or null if that is gone. */
  private static Mark.Retire retire(String config, @Nullable Attachment now) {
    return retirements(config, now).choose(RECORD, LANES).orElseThrow();
  }

  private static Retirements retirements(String more, @Nullable Attachment now) {
    long id = DAY.shape().relation();
    TableName renamed = new TableName("days", "other");
    return new Retirements(
        Config.parse("name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n" + more),
        now == null ? Map.of() : Map.of(id, new Listing(renamed, id, 1, 1, 0, false, PARENTS, now)),
        new Token(1, List.of()));
  }
}
