package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Bookmark;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.MissingRecordsException;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.SubscriptionBuilder;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Consumers that come after Kafka has deleted records, as the manual tells of them. */
class LateConsumerIT {
  private static final Table SCANS = new Table("scans", RowShape.SCAN, Layout.REPEATING, 3_000, 1);

  @Test
  void getTheWholeTableOrAnError() {
    try (Rig rig = Rig.on(TestSource.Kind.POSTGRES).tables(SCANS).nodes(1).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();
      assertThatThrownBy(() -> Subscription.to("typo", kafka(rig)).open())
          .hasMessageContaining("no topic typo.schemas");
      Replica stopped = new Replica();
      assertThat(stopped.catchUp(rig)).isEqualTo(3_000);

      server.execute("DELETE FROM scans WHERE id < 100");
      rig.watch().awaitCaughtUp();
      new TopicAccess(rig).empty(TopicAccess.of(SCANS));
      assertThatThrownBy(() -> new Replica().catchUp(rig))
          .isInstanceOf(MissingRecordsException.class)
          .hasMessageContaining("tidemark resnapshot public.scans");
      server.execute("DELETE FROM scans WHERE id < 200");
      rig.watch().awaitCaughtUp();
      assertThatThrownBy(() -> stopped.catchUp(rig)).isInstanceOf(MissingRecordsException.class);

      rig.run("resnapshot", "public.scans").succeeded();
      rig.run("status", "--wait-live", "150").succeeded();
      long rows = Long.parseLong(server.query("SELECT count(*) FROM scans"));
      Replica fresh = new Replica();
      assertThat(fresh.catchUp(rig)).isEqualTo(rows);
      assertThat(stopped.catchUp(rig)).isEqualTo(rows);
      assertThat(stopped.counts).isEqualTo(fresh.counts);

      try (Subscription all = Subscription.to(Rig.NAME, kafka(rig)).events().open()) {
        assertThatThrownBy(() -> all.poll(Programs.PATIENCE)).hasMessageContaining("eventsFromNow");
      }
      try (Subscription recent = Subscription.to(Rig.NAME, kafka(rig)).eventsFromNow().open()) {
        List<Change> events = new ArrayList<>(recent.poll(Programs.PATIENCE).changes());
        server.execute("INSERT INTO scans VALUES (-1, 1, 'x')");
        Programs.await(
            "an event", () -> events.addAll(recent.poll(Duration.ofSeconds(1)).changes()));
        assertThat(events)
            .extracting(Change::after)
            .containsExactly(Map.of("id", -1L, "status", 1L, "code", "x"));
      }
    }
  }

  private static Map<String, String> kafka(Rig rig) {
    return Map.of("bootstrap.servers", rig.bootstrap());
  }

  private static final class Replica {
    final Map<Map<String, Object>, Long> counts = new HashMap<>();
    private Bookmark bookmark;

    /** Returns the number of rows at the first exact cut. */
    long catchUp(Rig rig) {
      SubscriptionBuilder wanted = Subscription.to(Rig.NAME, kafka(rig));
      try (Subscription subscription =
          (bookmark == null ? wanted : wanted.resumeFrom(bookmark)).open()) {
        Programs.await(
            "an exact cut",
            () -> {
              Batch batch = subscription.poll(Duration.ofSeconds(1));
              batch.changes().forEach(this::apply);
              bookmark = subscription.bookmark();
              return batch.cut().filter(Cut::isExact).isPresent();
            });
      }
      return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    private void apply(Change change) {
      if (change.op() == Change.Op.TRUNCATE) {
        counts.clear();
      } else {
        assertThat(change.op()).isEqualTo(Change.Op.READ);
        counts.merge(change.after(), change.count(), Long::sum);
      }
    }
  }
}
