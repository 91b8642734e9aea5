package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.LogTail;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the database knows of a relay's confirmations once the slot that had them is gone. */
class ReplacedSlotIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);
  private long confirmed;

  @BeforeEach
  void confirm() {
    database.events();
    confirmed = Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'"));
    database.log().tail().confirm(confirmed);
    database.await(names.sql("@name@.slot_confirmed() = " + confirmed));
    database.events();
    database.disconnect();
  }

  @Test
  void aSlotThatARelayReplacedCountsUntilItsSuccessorIsConfirmed() {
    replaceTheSlot();
    assertThat(positions(database.source())).containsExactly(confirmed, confirmed);

    confirm();
    dropTheSlot();
    assertThat(positions(database.source())).containsExactly(0L, confirmed);
  }

  @Test
  void aCopyOfTheDatabaseKnowsNothingOfThem() {
    replaceTheSlot();
    dropTheSlot();
    SERVER.execute("CREATE DATABASE copied TEMPLATE " + database.name);
    Source copy = database.source(SERVER.url("copied"), database.name);

    List<Long> positions = positions(copy);
    copy.admin().destroy(true);

    assertThat(positions).containsExactly(0L, 0L);
  }

  private void replaceTheSlot() {
    database.execute(names.sql("SELECT @name@.accept_guard('1')"));
    database.source().tail("relay").close();
  }

  private void dropTheSlot() {
    database.await("NOT bool_or(active) FROM pg_replication_slots");
    database.execute(names.sql("SELECT pg_drop_replication_slot('@name@')"));
    database.disconnect();
  }

  private static List<Long> positions(Source source) {
    try (LogTail tail = source.tail("relay")) {
      return List.of(tail.confirmedBefore(), tail.confirmedAtLeast());
    }
  }
}
