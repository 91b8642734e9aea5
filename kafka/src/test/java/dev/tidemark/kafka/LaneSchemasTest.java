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
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class LaneSchemasTest {
  @Test
  void aColumnThatWasRenamedAndExcludedAtOnceIsFound() {
    LaneSchemas lane = lane(Set.of(), schema(1, "id", "phone"), schema(50, "id"));

    assertThat(lane.exposesEarly(Set.of("id", "phone"), 1, 1)).isTrue();
    assertThat(lane.exposed().orElseThrow().cleanSeq()).isEqualTo(50);
  }

  @Test
  void aColumnThatWasAlwaysExcludedIsNot() {
    LaneSchemas lane = lane(Set.of(), schema(1, "id"), schema(50, "id", "city"));

    assertThat(lane.exposed()).isEmpty();
    assertThat(lane.exposesEarly(Set.of("id", "city"), 1, 1)).isFalse();
  }

  @Test
  void anEarlierExclusionHidesNoLaterOne() {
    LaneSchemas lane =
        lane(Set.of(), schema(1, "id", "mobile", "ssn"), schema(20, "id", "ssn"), schema(50, "id"));

    assertThat(lane.exposed().orElseThrow().cleanSeq()).isEqualTo(50);
  }

  @Test
  void aNameThatAnotherColumnHasTakenCountsUpToTheLatestCopy() {
    LaneSchemas lane = lane(Set.of("phone"), schema(1, "id", "phone"), schema(50, "id", "phone"));

    assertThat(lane.exposed().orElseThrow().cleanSeq()).isEqualTo(50);
    assertThat(lane.exposesEarly(Set.of("id", "phone"), 1, 49)).isTrue();
    assertThat(lane.exposesEarly(Set.of("id", "phone"), 2, 51)).isFalse();
  }

  @Test
  void aLostColumnCountsEvenIfItsNameHasComeBack() {
    LaneSchemas lane =
        lane(Set.of(), schema(1, "id", "phone"), schema(50, "id"), schema(50, "id", "phone"));

    assertThat(lane.exposed()).contains(new LaneSchemas.Exposed(50, "json"));
    assertThat(lane.exposesEarly(Set.of("id", "phone"), 1, 49)).isTrue();
    assertThat(lane.exposesEarly(Set.of("id", "phone"), 2, 51)).isFalse();
  }

  @Test
  void ifOnlyEarlyHasLostItThenItCountsUntilTheNextCopy() {
    JsonNode first = schema(1, "id", "phone");
    LaneSchemas copied = lane(Set.of(), first, withoutPhoneInEarly(20), schema(50, "id", "phone"));
    LaneSchemas repaired =
        lane(Set.of(), first, withoutPhoneInEarly(60), schema(70, "id", "phone"));

    assertThat(copied.exposed()).contains(new LaneSchemas.Exposed(50, "json"));
    assertThat(repaired.exposed()).contains(new LaneSchemas.Exposed(0, "json"));
    assertThat(repaired.exposesEarly(Set.of("id", "phone"), 1, 59)).isTrue();
    assertThat(repaired.exposesEarly(Set.of("id", "phone"), 2, 61)).isFalse();
  }

  @Test
  void soDoesOneThatAGapMayHaveHiddenTheLossOf() {
    var heirs = Map.of("mobile", List.of("phone"));
    JsonNode first = schema(1, "id", "phone");
    JsonNode repair = schema(70, "id", "phone");
    LaneSchemas repaired = lane(Set.of(), heirs, 60, first, repair);
    LaneSchemas copied = lane(Set.of(), heirs, 20, first, schema(50, "id", "phone"));

    assertThat(repaired.exposed()).contains(new LaneSchemas.Exposed(0, "json"));
    assertThat(repaired.exposesEarly(Set.of("id", "phone"), 1, 60)).isTrue();
    assertThat(repaired.exposesEarly(Set.of("id", "phone"), 2, 71)).isFalse();
    assertThat(copied.exposed()).contains(new LaneSchemas.Exposed(50, "json"));
    assertThat(lane(Set.of(), heirs, 0, first, repair).exposed()).isEmpty();
    assertThat(lane(Set.of(), heirs, 60, schema(1, "id"), repair).exposed()).isEmpty();
  }

  /** While the table was stopped, phone took the place of mobile on the list, and gave it back. */
  @Test
  @KnownIssue("the schemas do not tell a passing exclusion from a rename and a new column")
  void aColumnThatWasOnlyExcludedForAWhileDoesNotCount() {
    var table = new Placement(new TableName("public", "t"), "topic", false, List.of(0));
    var lineage = new SoughtLane.Lineage(table.table(), false, true);
    var lane =
        new LaneSchemas(
            new SoughtLane(
                table, 0, Set.of("mobile"), Set.of(), Map.of(), 0, 0, 90, 1, 9, false, lineage));
    Stream.of(schema(1, "id", "phone"), withoutPhoneInEarly(60), schema(70, "id", "phone"))
        .forEach(lane::add);

    assertThat(lane.exposed()).isEmpty();
  }

  /** The repair's schema is at 30, and its deletes hold the old rows. */
  @Test
  void aTruncateDoesNotMakeARepairPassForACopy() {
    var heirs = Map.of("mobile", List.of("phone"));
    JsonNode first = schema(1, "id", "phone");
    JsonNode repair = schema(30, "id", "phone");

    assertThat(lane(Set.of(), heirs, 20, first, repair).exposed())
        .contains(new LaneSchemas.Exposed(50, "json"));
    assertThat(lane(Set.of("phone"), first, repair).exposed())
        .contains(new LaneSchemas.Exposed(50, "json"));
  }

  /** The restore's gap begins at zero, and its copy at 50. */
  @Test
  void alsoAfterARestoreOfTheSource() {
    var heirs = Map.of("mobile", List.of("phone"));
    JsonNode first = schema(1, "id", "phone");
    JsonNode repair = schema(30, "id", "phone");

    assertThat(lane(Set.of(), heirs, 0, first, repair, schema(50, "id", "phone")).exposed())
        .contains(new LaneSchemas.Exposed(50, "json"));
  }

  @Test
  void soItDoesInEarlyThoughTheFormerHistoryHadHigherPositions() {
    var heirs = Map.of("mobile", List.of("phone"));
    JsonNode first = schema(1, "id", "phone").put("pos", 700);
    LaneSchemas lane =
        lane(Set.of(), heirs, 0, first, schema(50, "id", "phone").put("early_seq", 4));

    assertThat(lane.exposed()).contains(new LaneSchemas.Exposed(50, "json"));
    assertThat(lane.exposesEarly(Set.of("id", "phone"), 3, 800)).isTrue();
    assertThat(lane.exposesEarly(Set.of("id", "phone"), 4, 51)).isFalse();
  }

  @Test
  void recordsWhoseSchemasAreLostMayHoldAnything() {
    assertThat(lane(Set.of()).exposed().orElseThrow().cleanSeq()).isZero();
    assertThat(lane(Set.of(), schema(50, "id")).exposed().orElseThrow().cleanSeq()).isEqualTo(50);
  }

  /** It excludes {@code mobile}, and its latest copy began at 50. Its gap ends no sooner. */
  private static LaneSchemas lane(Set<String> former, JsonNode... records) {
    return lane(former, Map.of(), 0, records);
  }

  private static LaneSchemas lane(
      Set<String> former, Map<String, List<String>> heirs, long gapPos, JsonNode... records) {
    var table = new Placement(new TableName("public", "t"), "topic", false, List.of(0));
    var schemas =
        new LaneSchemas(
            new SoughtLane(
                table,
                0,
                Set.of("mobile"),
                former,
                heirs,
                gapPos,
                Math.max(gapPos, 50),
                90,
                50,
                9,
                false,
                new SoughtLane.Lineage(table.table(), false, false)));
    Stream.of(records).forEach(schemas::add);
    return schemas;
  }

  private static JsonNode withoutPhoneInEarly(long seq) {
    return schema(seq, "id", "phone").set("early", schema(seq, "id"));
  }

  private static ObjectNode schema(long seq, String... names) {
    var columns = Stream.of(names).map(name -> Map.of("name", name)).toList();
    return JsonMapper.shared()
        .valueToTree(Map.of("seq", seq, "pos", seq, "format", "json", "columns", columns));
  }
}
