package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import dev.tidemark.client.TablePosition.State;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that goes before its start has a last report with seqs that were never records. */
class UnstartedTableTest {
  private static final long BASE = 5_000_000;

  private final Script script = new Script();

  @BeforeEach
  void follow() {
    script.table("s.other").insert(1);
    script.report();
    script.open(wanted());
    script.drain();
  }

  @Test
  void afterAMoveNothingIsMissing() {
    Table moved = script.table("s.t").move();
    moved.firstSeq = 1;
    moved.state = "retired";
    script.report();

    assertNothingIsMissing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingOfAnUnstartedTableIsMissingAfterANewEpoch(boolean isNew) {
    comeAndGo(script.table("s.t"));
    if (isNew) {
      script.open(wanted());
    }

    assertNothingIsMissing();
  }

  @Test
  void aTableThatHasNeverBeenDescribedMayCountFromANewBase() {
    script.describesNewTables = false;
    Table table = script.table("s.t");
    table.state = "failed";
    script.report();
    script.drain();

    table.seq = BASE;
    table.firstSeq = BASE + 1;
    script.table("s.other").insert(2);
    script.report();
    script.drain();

    assertThat(script.position("s.t").state()).isEqualTo(State.FAILED);
    assertThat(script.values()).containsExactly(1L, 2L);
  }

  @Test
  void theKeptRowsOfANamesakeAreDelivered() {
    comeAndGo(keptTable());

    assertNothingIsMissing();
    assertThat(script.values()).containsExactly(1L, 2L);
  }

  @Test
  void theLossOfANamesakesKeptRowsIsReported() {
    Table table = keptTable();
    script.topics.recreate(table.partition);
    comeAndGo(table);

    assertThatThrownBy(script::drain).isInstanceOf(MissingRecordsException.class);
  }

  @Test
  void aCutListsATableWhoseLastReportIsFetchedAfterTheShardsReports() {
    TopicPartition schemas = new TopicPartition("p.schemas", 0);
    script.topics.stalled.add(schemas);
    keptTable();
    script.report();
    script.drain();
    script.topics.stalled.remove(schemas);

    assertNothingIsMissing();
    assertThat(script.values()).containsExactly(1L, 2L);
  }

  private Table keptTable() {
    Table table = script.table("s.t");
    table.insert(2);
    table.members = "'format':'json','rows':1,";
    table.forget();
    table.members = "";
    return table;
  }

  private void comeAndGo(Table table) {
    table.jump(BASE);
    table.firstSeq = 1;
    table.forget();
    script.report();
  }

  private void assertNothingIsMissing() {
    script.drain();
    assertThat(script.position("s.t").state()).isEqualTo(State.RETIRED);
    assertThat(script.position("s.t").error()).isEmpty();
  }
}
