package dev.tidemark.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import org.junit.jupiter.api.Test;

class HeartbeatsIT {
  @Test
  void anotherReaderOfTheLogGetsFewWhileTheSourceIsIdle() {
    Table table = new Table("t", RowShape.ORDER, Layout.KEYED, 100, 1);
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).tables(table).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.startNodes();
      rig.assertExact();
      server.execute("SELECT pg_sleep(3)");
      assertThat(messagesInThreeSeconds(server)).isBetween(1, 8);

      rig.startLoad(100);
      rig.assertExact();
    }
  }

  private static int messagesInThreeSeconds(PostgresServer server) {
    server.execute(
        "SELECT pg_create_logical_replication_slot('other', 'test_decoding')",
        "SELECT pg_sleep(3)");
    return Integer.parseInt(
        server.query(
            "SELECT count(*) FROM pg_logical_slot_get_binary_changes('other', NULL, NULL)"
                + " WHERE encode(data, 'escape') LIKE 'message:%prefix: tidemark%'"));
  }
}
