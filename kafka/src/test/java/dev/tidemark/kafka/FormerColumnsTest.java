package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** A lane has ended with the columns id, memo and pan. Its family now excludes card. */
class FormerColumnsTest {
  private static final TableName TABLE = new TableName("public", "t");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id memo pan, id memo card, id memo",
        "id memo pan, id memo",
        "id memo pan, id memo other, id memo card, id memo",
        // The new name was once that of a dropped column.
        "id card memo pan, id memo pan, id memo",
        "id memo pan, id memo pan card, id memo pan, id memo card, id memo",
        "id memo pan, id memo pan card, id memo card, id memo",
        // The lane began after the rename.
        "id memo card, id memo",
        "id memo",
        // Another column was dropped too.
        "id memo pan, id card, id",
        "id memo pan, id pan, id",
        // Another has taken the old name.
        "id memo pan, id memo card pan, id memo pan",
        "id memo card pan, id memo pan"
      })
  void aColumnThatMayHaveBecomeTheExcludedOneIsSuspected(String history) {
    assertThat(suspects(live(history, false))).contains("pan").doesNotContain("id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id memo pan",
        "id memo, id memo pan, id memo pan added",
        "id memo pan, id memo pan card, id memo pan",
        "id memo pan, id memo, id memo card, id memo"
      })
  void noOtherIs(String history) {
    assertThat(suspects(live(history, false))).isEmpty();
  }

  @Test
  void aLaneThatHasAlwaysExcludedTheColumnTellsADropFromARename() {
    LaneSchemas later = live("id memo", true);

    assertThat(suspects(later)).containsExactly("pan");
    assertThat(suspects(later, live("id memo pan, id memo", true))).isEmpty();
  }

  @Test
  void norIsOneOfALaneThatEndedAfterTheExclusion() {
    LaneSchemas ended = ended("id card memo pan, ".repeat(20) + "id memo pan");
    ended.consult(new FormerColumns(List.of(ended, live("id card memo pan, id memo pan", false))));

    assertThat(ended.suspects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pan", "card_old"})
  void aLaneThatWithholdsAnUnlistedNameTellsToo(String name) {
    assertThat(suspects(lane("id memo pan, id memo", Set.of("card"), Set.of(name), false, false)))
        .containsExactly("pan");
  }

  @Test
  void butItLiftsNoSuspicion() {
    LaneSchemas doubtful = lane("id memo pan", Set.of("card"), Set.of("card_old"), false, true);

    assertThat(suspects(doubtful)).isEmpty();
    assertThat(suspects(doubtful, live("id memo", true))).containsExactly("pan");
  }

  @Test
  void ifAllHaveEndedTheOneWithTheLatestColumnsTells() {
    assertThat(suspects(ended("id memo pan, id memo card, id memo"))).containsExactly("pan");
  }

  @Test
  void aNameThatAnotherTableHasTakenIsCutUpToItsLatestCopy() {
    LaneSchemas taken = lane("id pan, id pan", Set.of(), Set.of("card"), false, false);
    taken.consult(new FormerColumns(List.of(taken, live("id pan, id card, id", false))));

    assertThat(taken.exposed()).contains(new LaneSchemas.Exposed(2, "json"));
  }

  @Test
  @KnownIssue("the schemas are those of a table that has always excluded the column")
  void alsoIfItsNameWasTakenAndNoLaneSawTheMigration() {
    assertThat(suspects(live("id memo pan", true))).contains("pan");
  }

  @Test
  @KnownIssue("the catalog has no parent for a table that was attached after its capture began")
  void alsoIfNoRelativeIsKnown() {
    assertThat(suspects()).contains("pan");
  }

  /** Within a gap, pan became card and another column took its name. */
  @Test
  @KnownIssue("a table that has left the reports is searched without its gap and its heirs")
  void alsoIfAGapHidTheRenameAndTheTableHasBeenForgotten() {
    LaneSchemas forgotten = ended("id memo pan, id memo pan");
    forgotten.consult(new FormerColumns(List.of(forgotten)));

    assertThat(forgotten.exposed().isPresent() || forgotten.suspects().contains("pan")).isTrue();
  }

  private static List<String> suspects(LaneSchemas... others) {
    LaneSchemas ended = ended("id memo pan");
    ended.consult(new FormerColumns(Stream.concat(Stream.of(ended), Stream.of(others)).toList()));
    return ended.suspects();
  }

  private static LaneSchemas live(String history, boolean alwaysExcluded) {
    return lane(history, Set.of("card"), Set.of(), false, alwaysExcluded);
  }

  private static LaneSchemas ended(String history) {
    return lane(history, Set.of("card"), Set.of(), true, false);
  }

  /**
   * Each shape of the history has one record, and the last began a copy. A live lane's positions
   * begin at 11.
   */
  private static LaneSchemas lane(
      String history,
      Set<String> excluded,
      Set<String> former,
      boolean ended,
      boolean alwaysExcluded) {
    String[] shapes = history.split(", ", -1);
    var table = new Placement(TABLE, "topic", false, List.of(0));
    var lineage = new SoughtLane.Lineage(TABLE, ended, alwaysExcluded);
    var lane =
        new LaneSchemas(
            new SoughtLane(
                table,
                0,
                excluded,
                former,
                Map.of(),
                0,
                0,
                shapes.length,
                shapes.length,
                0,
                false,
                lineage));
    for (int seq = 1; seq <= shapes.length; seq++) {
      var columns =
          Stream.of(shapes[seq - 1].split(" ", -1)).map(name -> Map.of("name", name)).toList();
      lane.add(
          JsonMapper.shared()
              .valueToTree(
                  Map.of(
                      "seq",
                      seq,
                      "pos",
                      ended ? seq : 10 + seq,
                      "format",
                      "json",
                      "columns",
                      columns)));
    }
    return lane;
  }
}
