package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.model.table.Withholding.Withheld;
import java.util.List;
import org.junit.jupiter.api.Test;

class WithholdingsTest {
  private final Withholdings withholdings = new Withholdings();

  @Test
  void aForgottenTableLeavesItsRecordOnlyIfNoOtherHasItsAliases() {
    List<String> columns = List.of("pan", "pan_old", "pan_old");
    for (int relation = 1; relation <= columns.size(); relation++) {
      Withheld column = new Withheld(1, columns.get(relation - 1), "pan", 0);
      withholdings.revise(
          new Withholding(relation, 1, name(relation), null, List.of(), List.of(column)));
    }

    for (long relation = 1; relation <= columns.size(); relation++) {
      Placement placement = new Placement(name(relation), "topic", false, List.of(0));
      withholdings.bury(
          new Tombstone(placement, List.of(relation), List.of(1L), List.of(0L), false));
    }

    assertThat(withholdings.all()).extracting(Withholding::relation).containsExactly(3L);
  }

  @Test
  void oneWithASuspectLeavesItToo() {
    Withheld suspect = new Withheld(1, "pan_old", Withholding.UNSURE, 0);
    withholdings.revise(new Withholding(1, 1, name(1), null, List.of(), List.of(suspect)));

    Placement placement = new Placement(name(1), "topic", false, List.of(0));
    withholdings.bury(new Tombstone(placement, List.of(1L), List.of(1L), List.of(0L), false));

    assertThat(withholdings.all()).hasSize(1);
  }

  private static TableName name(long relation) {
    return new TableName("public", "cards" + relation);
  }
}
