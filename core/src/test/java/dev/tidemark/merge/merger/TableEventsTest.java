package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TableEventsTest {
  @Test
  void aLossThatShowsTwiceBeforeACommitIsLoggedOnce() {
    TableEvents events = new TableEvents(new ShardContext(0, null, null, null, null, null));
    events.interrupted(1, "the journal is lost", "copied again");
    events.interrupted(1, "the journal is lost", "copied again");
    assertThat(events.take()).hasSize(1);

    events.interrupted(1, "the journal is lost", "copied again");
    assertThat(events.take()).hasSize(1);
  }
}
