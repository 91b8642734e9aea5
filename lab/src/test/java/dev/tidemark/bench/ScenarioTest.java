package dev.tidemark.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class ScenarioTest {
  @Test
  void everyNamedScenarioIsValidAndCanBeChanged() {
    for (String name : Scenario.names()) {
      assertThat(Scenario.of(name, List.of("nodes=7")).number("nodes")).isEqualTo(7);
    }
  }

  @Test
  void mistakesAreNamedBeforeAnythingStarts() {
    assertThatThrownBy(() -> Scenario.of("cpoy", List.of())).hasMessageContaining("copy");
    assertThatThrownBy(() -> Scenario.of("copy", List.of("rowz=1"))).hasMessageContaining("rows");
    assertThatThrownBy(() -> Scenario.of("copy", List.of("rows=-1")))
        .hasMessageContaining("whole number");
    assertThatThrownBy(() -> Scenario.of("copy", List.of("layout=x")))
        .hasMessageContaining("keyed");
    assertThatThrownBy(() -> Scenario.of("lag-shared", List.of("format=arrow")))
        .hasMessageContaining("json");
  }

  @Test
  void theProbeTimesChangesAndPassesOverReads() {
    String change =
        """
        {"seq":42,"pos":22114960,"op":"delete","count":1,"before":{"id":7},"after":null,\
        "txid":731,"ts":1799150400000000,"origin":"boundary","last":false,"exact":false}\
        """;
    String read =
        """
        {"seq":41,"pos":22114208,"op":"read","count":2,"before":null,"after":{"id":7},\
        "last":true,"exact":true}\
        """;
    assertThat(LagProbe.commitMicros(change.getBytes(UTF_8))).isEqualTo(1799150400000000L);
    assertThat(LagProbe.commitMicros(read.getBytes(UTF_8))).isZero();
  }
}
