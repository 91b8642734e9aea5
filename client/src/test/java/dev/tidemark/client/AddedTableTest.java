package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Script.Table;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tables that a bookmark does not have, in a partition that it has read. */
class AddedTableTest {
  private final Script script = new Script();
  private final Table first = script.table("s.first");
  private final Table second = script.table("s.second");

  @BeforeEach
  void readTheFirst() {
    second.insert(1);
    script.report();
    first.insert(2);
    script.report();
    script.open(wanted().tables(List.of("s.first")));
    script.drain();
    script.changes.clear();
  }

  @Test
  void anAddedTableStartsFromItsBeginningThoughABookmarkIsTakenBeforeAnyPoll() {
    script.resume(wanted());
    script.resume(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(1L);
  }

  @Test
  void aNameWithNoRecordsHasNothingFetchedAgain() {
    Bookmark before = script.subscription.bookmark();
    script.topics.stalled.add(first.partition);
    script.resume(wanted().tables(List.of("s.first", "s.later")));
    script.drain();
    assertThat(script.subscription.bookmark().offsets).isEqualTo(before.offsets);
  }

  @Test
  void aTableThatABookmarkHasForgottenIsDeliveredAgain() {
    script.resume(wanted());
    script.drain();
    script.changes.clear();
    script.open(wanted().resumeFrom(script.subscription.bookmark().without("s.first")));
    script.drain();
    assertThat(script.values()).containsExactly(2L);
  }
}
