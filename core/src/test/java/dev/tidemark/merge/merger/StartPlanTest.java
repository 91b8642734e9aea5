package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change.Origin;
import dev.tidemark.output.Samples;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartPlanTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # format, rows,     own,   goes on, closed, why,     same columns, plan
          JSON,     NONE,     false, true,    false,  RECOPY,  true,  Copy[]
          JSON,     NONE,     false, false,   false,  RECOPY,  true,  Empty[why=RECOPY]
          JSON,     STANDING, true,  true,    false,  RECOPY,  true,  Repair[]
          JSON,     STANDING, true,  true,    false,  RECOPY,  false, Empty[why=RECOPY]
          JSON,     STANDING, false, true,    false,  RECOPY,  false, Empty[why=RECOPY]
          JSON,     OUTDATED, true,  true,    false,  RECOPY,  true,  Empty[why=RECOPY]
          JSON,     DROPPED,  true,  true,    false,  DROPPED, true,  Empty[why=DROPPED]
          DEBEZIUM, OUTDATED, true,  true,    false,  RECOPY,  true,  Repair[]
          DEBEZIUM, OWED,     true,  true,    false,  RECOPY,  true,  Repair[]
          DEBEZIUM, STANDING, true,  false,   false,  RECOPY,  true,  Empty[why=RECOPY]
          DEBEZIUM, STANDING, true,  true,    false,  RECOPY,  false, Empty[why=RECOPY]
          DEBEZIUM, STANDING, false, true,    false,  RECOPY,  false, Repair[]
          DEBEZIUM, DROPPED,  true,  true,    false,  DROPPED, true,  Empty[why=DROPPED]
          DEBEZIUM, DROPPED,  true,  false,   true,   DROPPED, true,  Stop[]
          """)
  void aStartsPlanFollowsFromTheLanesFacts(
      Format format,
      Rows rows,
      boolean hasOwnRows,
      boolean goesOn,
      boolean closed,
      Origin why,
      boolean sameColumns,
      String plan) {
    Capture old = Samples.capture(Samples.placement("p", "t", 0), format);
    Shape other =
        new Shape(old.name(), 7, 2, List.of(Samples.column("x", "int")), List.of(), List.of());
    StartPlan.Facts facts = new StartPlan.Facts(old, rows, hasOwnRows, goesOn, closed, why);

    assertThat(StartPlan.of(facts, sameColumns ? old : old.with(other, List.of())))
        .hasToString(plan);
  }
}
