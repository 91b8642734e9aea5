package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Script.Table;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bookmark has lanes that began after Kafka's backup, and that no topic knows any more. */
class RestoredKafkaTest {
  private static final long BASE = 20_000_000_000L;

  private final Script script = new Script();
  private Table old;

  @BeforeEach
  void emitBeforeTheBackup() {
    old = script.table("s.old");
    old.insert(1);
    script.report();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenTableIsEmptiedOnceARollCallLacksIt(boolean byName) {
    List<String> names = byName ? List.of("s.old", "s.brief") : List.of();
    Table brief = script.table("s.brief");
    brief.insert(2);
    read(wanted().tables(names));

    restoreWithout(brief);
    script.report(0);
    script.resume(wanted().tables(names));
    script.drain();
    assertThat(changesOf("s.brief")).isEmpty();

    script.resume(wanted().tables(names));
    script.report();
    script.drain();
    script.resume(wanted().tables(names));
    script.report();
    script.drain();

    assertThat(changesOf("s.brief")).containsExactly("TRUNCATE");
  }

  @Test
  void aHistoryKeepsTheRowsOfAForgottenTable() {
    Table brief = script.table("s.brief");
    brief.insert(2);
    read(wanted().history());

    restoreWithout(brief);
    script.report();
    script.resume(wanted().history());
    script.drain();

    assertThat(script.changes)
        .filteredOn(change -> change.table().equals("s.brief"))
        .extracting(Change::origin)
        .containsExactly(Change.Origin.INCOMPLETE);
  }

  @Test
  void aForgottenTableThatAwaitsItsStartIsNotTakenForDropped() {
    Table brief = script.table("s.brief");
    brief.insert(2);
    read(wanted().history());

    restoreWithout(brief);
    script.report(script.pos, "s.brief");
    script.resume(wanted().history());
    script.drain();

    assertThat(changesOf("s.brief")).isEmpty();
    assertThat(script.cuts.getLast().isExact()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRowsOfAForgottenMoveGoBeforeTheTablesNewCopy(boolean asHistory) {
    old.truncate(0, "dropped");
    Table moved = old.move();
    moved.truncate(0);
    moved.insert(1);
    read(wanted());

    restoreWithout(moved);
    script.report();
    script.resume(asHistory ? wanted().history() : wanted());
    script.drain();

    assertThat(changesOf("s.old")).startsWith("TRUNCATE");
    List<String> changes = changesOf("s.old");
    assertThat(changes.subList(changes.lastIndexOf("TRUNCATE") + 1, changes.size()))
        .containsExactly("INSERT");
    assertThat(script.position("s.old").exact()).isTrue();
  }

  private void read(SubscriptionBuilder wanted) {
    script.report();
    script.open(wanted);
    script.drain();
    script.changes.clear();
  }

  /** The new epoch copies the table that Kafka still knows again. */
  private void restoreWithout(Table forgotten) {
    forgotten.loseReports();
    script.topics.recreate(forgotten.partition);
    script.topics.recreate(new TopicPartition("p.progress", 0));
    script.topics.cutBack(new TopicPartition("p.schemas", 0), 1);
    script.topics.cutBack(old.partition, 1);
    script.epoch = 2;
    old.jump(BASE);
    old.truncate(0);
    old.insert(3);
  }

  private List<String> changesOf(String table) {
    return script.changes.stream()
        .filter(change -> change.table().equals(table) && change.op() != Change.Op.LIVE)
        .map(change -> change.op().name())
        .toList();
  }
}
