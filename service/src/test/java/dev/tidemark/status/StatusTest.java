package dev.tidemark.status;

import static dev.tidemark.status.Samples.NOW_MILLIS;
import static dev.tidemark.status.Samples.cluster;
import static dev.tidemark.status.Samples.lane;
import static dev.tidemark.status.Samples.placement;
import static dev.tidemark.status.Samples.shard;
import static dev.tidemark.status.Samples.status;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class StatusTest {
  @Test
  void aTableIsOnlyAsFarAsItsSlowestLane() {
    Placement split = placement("split", 0, 1);
    Placement half = placement("half_reported", 1, 0);
    Placement gone = placement("gone", 0);
    Status status =
        new StatusBuilder(
                List.of(
                    shard(
                        0,
                        900,
                        100,
                        List.of(
                            lane(split, 0, TableState.LIVE, 5, ""),
                            lane(half, 1, TableState.LIVE, 0, ""),
                            lane(gone, 0, TableState.RETIRED, 0, ""))),
                    shard(1, 700, 8000, List.of(lane(split, 1, TableState.COPYING, 6, "#.")))),
                cluster(1 << 20),
                NOW_MILLIS)
            .build("orders", List.of(split, half, gone), Optional.empty());

    JsonNode json = new JsonMapper().readTree(status.json());
    assertThat(json.get("tables").valueStream().map(StatusTest::contract))
        .containsExactly(
            "\"public.half_reported\" \"pending\" 700 null \"topic\"",
            "\"public.split\" \"copying\" 700 \"a\" \"topic\"");
    assertThat(json.at("/tables/1/rows").asLong()).isEqualTo(11);
    assertThat(json.at("/nodes/0/pid").asLong()).isEqualTo(7);
    assertThat(json.get("lag_millis").asLong()).isEqualTo(8000);
    assertThat(status.warnings())
        .satisfiesExactly(
            lag -> assertThat(lag).contains("8.0 s behind"),
            headroom -> assertThat(headroom).contains("only 1.0 MiB more"));
  }

  @Test
  void nobodyIsToldToEmptyTheSinksWhileALaneWritesToThem() {
    Placement table = placement("split", 0, 0);
    String remedy = "run tidemark resnapshot --fresh --emptied";
    LaneProgress writing = lane(table, 0, TableState.LIVE, 5, "");
    LaneProgress asking =
        lane(table, 1, TableState.LIVE, 5, "").cutOff(1, TableState.FAILED, remedy, true);
    LaneProgress stopped = writing.cutOff(1, TableState.FAILED, remedy, false);

    assertThat(status(NOW_MILLIS, List.of(writing, asking)).tables().getFirst().error()).isNull();
    assertThat(status(NOW_MILLIS, List.of(stopped, asking)).tables().getFirst().error())
        .isEqualTo(remedy);
  }

  @Test
  void aSeriesGivesRatesAndTheTimeLeft() {
    StatusText text = new StatusText(10, 10);
    Placement table = placement("big", 0);
    text.lines(status(NOW_MILLIS, List.of(lane(table, 0, TableState.COPYING, 100, ">"))));
    assertThat(
            text.lines(
                status(NOW_MILLIS + 2000, List.of(lane(table, 0, TableState.COPYING, 200, ">")))))
        .contains("copy [####................] 20%  50 rows/s  16 s left");
  }

  @Test
  void aCopyThatOutgrowsItsEstimateIsNotDone() {
    Status status =
        status(NOW_MILLIS, List.of(lane(placement("a", 0), 0, TableState.COPYING, 5000, ">")));
    assertThat(new StatusText(10, 10).lines(status)).contains("copy [###################.] 98%");
  }

  @Test
  void onlyATableThatIsReadAgainHasASeriesWithItsCause() {
    Status status =
        status(
            NOW_MILLIS,
            List.of(
                lane(placement("first", 0), 0, TableState.COPYING, 1, ">"),
                lane(placement("moving", 0).withVersion(1, 0), 0, TableState.COPYING, 1, ">"),
                lane(placement("moved", 0).withVersion(1, 0), 0, TableState.LIVE, 1, "")));
    Metrics metrics = new Metrics("orders");
    metrics.addPipeline(status);

    assertThat(metrics.text().lines().filter(line -> line.startsWith("tidemark_table_recopying")))
        .containsExactly(
            "tidemark_table_recopying{pipeline=\"orders\",table=\"public.moving\",cause=\"move\"} 1");
  }

  @Test
  void aRepairIsMeasuredByItsMap() {
    Status status =
        status(NOW_MILLIS, List.of(lane(placement("a", 0), 0, TableState.REPAIRING, 1000, "###>")));
    assertThat(status.rowsLeft()).isEqualTo(250);
  }

  @Test
  void aFailedTableComesFirstAndCannotSteerTheTerminal() {
    Status status =
        status(
            NOW_MILLIS,
            List.of(
                lane(placement("a", 0), 0, TableState.LIVE, 1, ""),
                lane(placement("z\033[2J\n", 0), 0, TableState.FAILED, 0, "")));
    assertThat(String.join("\n", new StatusText(1, 1).lines(status)))
        .contains("public.z?[2J?  failed", "REPLICA IDENTITY", "and 1 more")
        .doesNotContain("public.a", "\033");
  }

  private static String contract(JsonNode table) {
    return String.join(
        " ",
        List.of("name", "state", "pos", "node", "topic").stream()
            .map(field -> table.get(field).toString())
            .toList());
  }
}
