package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A consumer was left without an excluded table's expired rows, and the table is included again.
 */
class ForgoneRowsTest {
  private final Script script = new Script();
  private Table table;

  @BeforeEach
  void beginWithoutTheRows() {
    table = script.table("s.t");
    table.insert(1);
    table.insert(2);
    table.state = "retired";
    script.topics.trim(table.partition, 2);
    script.report();
    script.open(wanted());
    script.drain();
    table.state = "repairing";
    script.report();
    script.drain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableThatGoesOnFromRowsWhichTheConsumerLacksIsReportedMissing(boolean changes) {
    if (changes) {
      table.insert(3);
    } else {
      table.state = "live";
    }
    script.report();

    assertThatThrownBy(script::drain)
        .isInstanceOf(MissingRecordsException.class)
        .hasMessageContaining("1 to 2 of s.t");
    assertThat(script.changes).isEmpty();
    assertThat(script.cuts).noneMatch(cut -> cut.tables().get("s.t").exact());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewCopyMakesUpForRowsThatTheConsumerLacks(boolean changesFirst) {
    if (changesFirst) {
      table.insert(3);
    }
    table.truncate(0);
    table.insert(4);
    table.state = "live";
    script.report();
    script.resume(wanted());
    script.drain();

    assertThat(script.values()).containsExactly(0L, 4L);
    assertThat(script.position("s.t").exact()).isTrue();
  }

  @Test
  void aTableThatIsExcludedOnceMoreIsStillLeftEmpty() {
    table.state = "retired";
    script.report();
    script.drain();

    assertThat(script.position("s.t").error()).get().asString().contains("left empty");
  }
}
