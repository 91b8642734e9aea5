package dev.tidemark.status;

import static dev.tidemark.status.Samples.lane;
import static dev.tidemark.status.Samples.placement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Effort;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.node.Node;
import dev.tidemark.testing.Browser;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusPageIT {
  private static final String MARKUP = "<img src=x onerror=document.body.remove()>";

  @TempDir Path profile;
  private final AtomicInteger polls = new AtomicInteger();
  private final AtomicBoolean kafkaIsDown = new AtomicBoolean();

  @Test
  void showsFourThousandTablesInARealBrowser() throws Exception {
    try (StatusServer server =
            new StatusServer(InetSocketAddress.createUnresolved("127.0.0.1", 0));
        Browser browser = new Browser(profile)) {
      server.serve("orders", () -> new Node.Health(List.of(), null, 0, 0, 0, 0), this::status);
      browser.open(server.url());

      browser.await("#states button", "all 4,000");
      assertThat(browser.texts("#tables td:first-child"))
          .hasSize(100)
          .startsWith("public." + MARKUP, "public.big", "public.table_0000");
      assertThat(browser.texts("#problems li"))
          .containsExactly("public." + MARKUP + ": needs <b>REPLICA IDENTITY FULL</b>");
      assertThat(browser.texts("main img, main b")).isEmpty();
      assertThat(browser.texts("#tables .map .copied")).hasSize(2);
      assertThat(browser.texts("#tables .map .reading")).hasSize(1);
      assertThat(browser.texts("#tables td:last-child"))
          .filteredOn(text -> text.contains("read again because it has moved"))
          .hasSize(1);
      assertThat(browser.texts("#lag, #headroom")).containsExactly("100 ms", "8.0 GiB");
      assertThat(browser.texts("#nodes td"))
          .startsWith("host", "7")
          .contains("coordinator, merger", "4,000");
      browser.await("#copy-note", "5 rows/s");
      assertThat(browser.texts("svg polyline[points*=' ']")).isNotEmpty();

      browser.await("#copy-limit", "Bound by the source: reading is capped");
      browser.click("#more-tables");
      assertThat(browser.texts("#tables tr")).hasSize(400);
      browser.click("#states button[value=live]");
      assertThat(browser.texts("#tables td:first-child")).startsWith("public.table_0000");
      browser.type("#filter", "TABLE_3997");
      assertThat(browser.texts("#tables td:first-child")).containsExactly("public.table_3997");

      kafkaIsDown.set(true);
      browser.await("#problems li", "Kafka is away");
      kafkaIsDown.set(false);
      browser.await("main:not(.stale) #problems li", "REPLICA IDENTITY");
    }
  }

  private Status status() {
    if (kafkaIsDown.get()) {
      throw new IllegalStateException("Kafka is away");
    }
    int poll = polls.incrementAndGet();
    List<LaneProgress> lanes = new ArrayList<>();
    lanes.add(lane(placement(MARKUP, 0), 0, TableState.FAILED, 0, ""));
    lanes.add(
        lane(placement("big", 0).withVersion(1, 0), 0, TableState.COPYING, 10L * poll, "##>+."));
    for (int table = 0; table < 3998; table++) {
      lanes.add(lane(placement("table_%04d".formatted(table), 0), 0, TableState.LIVE, poll, ""));
    }
    return Samples.status(
        Samples.NOW_MILLIS + 2000L * poll, lanes, Samples.report("all", Effort.NONE, 0, 9));
  }
}
