package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.SubscriptionBuilder;
import dev.tidemark.client.TablePosition;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** After a new epoch seqs jump, in the table's topic and in early. */
class LostJournalIT {
  private static final Table SCANS = new Table("scans", RowShape.SCAN, Layout.REPEATING, 20_000, 1);

  @Test
  void rowsEndExactAndEventsGoOnWithAWarning() {
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .tables(SCANS)
            .nodes(1)
            .set("tables.\"public.scans\".partitions", 2)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      TopicAccess topics = new TopicAccess(rig);
      rig.startLoad(1_000);
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();
      try (Subscription rows = to(rig).open();
          Subscription events = to(rig).events().open()) {
        List<Change> changes = new ArrayList<>();
        readToNow(rows, server, changes);
        assertThat(readToNow(events, server, new ArrayList<>()).gapPos()).isEmpty();

        // The mergers are held up, so that the journal has what neither they nor the slot do.
        topics.refuseWrites(Rig.NAME + ".progress", true);
        rig.awaitWrites(1_000);
        rig.source().lengthenLog();
        rig.killNodes();
        topics.empty(Rig.NAME + "._journal");
        topics.refuseWrites(Rig.NAME + ".progress", false);
        rig.startNodes();
        Recovery.beginNewEpoch(rig, "Kafka");
        rig.run("status", "--wait-live", "150").succeeded();
        rig.stopLoad();
        server.execute("INSERT INTO scans VALUES (-1, 1, 'last')");

        assertThat(readToNow(rows, server, changes).exact()).isTrue();
        assertThat(changes)
            .filteredOn(change -> change.op() == Change.Op.TRUNCATE)
            .hasSizeGreaterThan(1);
        assertThat(countAndSum(changes))
            .isEqualTo(server.query("SELECT count(*) || ' ' || sum(id * status) FROM scans"));
        List<Change> later = new ArrayList<>();
        assertThat(readToNow(events, server, later).gapPos()).isPresent();
        assertThat(later.getLast().after()).containsEntry("code", "last");
      }
    }
  }

  private static SubscriptionBuilder to(Rig rig) {
    return Subscription.to(Rig.NAME, Map.of("bootstrap.servers", rig.bootstrap()))
        .tables(List.of("public.scans"));
  }

  private static TablePosition readToNow(
      Subscription subscription, PostgresServer server, List<Change> changes) {
    long now = Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));
    List<Cut> cuts = new ArrayList<>();
    Programs.await(
        "a cut at " + now,
        () -> {
          Batch batch = subscription.poll(Duration.ofSeconds(1));
          changes.addAll(batch.changes());
          return cuts.addAll(batch.cut().filter(cut -> cut.pos() >= now).stream().toList());
        });
    return cuts.getFirst().tables().get("public.scans");
  }

  private static String countAndSum(List<Change> changes) {
    long[] counts = new long[2];
    long[] sums = new long[2];
    for (Change change : changes) {
      int lane = change.lane();
      if (change.op() == Change.Op.TRUNCATE) {
        counts[lane] = 0;
        sums[lane] = 0;
      }
      counts[lane] +=
          change.count() * ((change.after() == null ? 0 : 1) - (change.before() == null ? 0 : 1));
      sums[lane] += change.count() * (product(change.after()) - product(change.before()));
    }
    return (counts[0] + counts[1]) + " " + (sums[0] + sums[1]);
  }

  private static long product(Map<String, Object> row) {
    return row == null ? 0 : (Long) row.get("id") * (Long) row.get("status");
  }
}
