package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulatorTest {
  /** Thousands on a large machine, in about the same time as a few hundred on a small one. */
  private static final int SEEDS = 100 * Runtime.getRuntime().availableProcessors();

  /** A few hundred seeds can miss a rare branch, so a small machine goes on, up to this many. */
  private static final int MOST_SEEDS = 3200;

  private static final List<String> RARE_BRANCHES =
      List.of(
          "ALTER",
          "column dropped and added under one name",
          "migration while COPYING",
          "migration while FAILED",
          "migration while LIVE",
          "migration while PENDING",
          "migration while REPAIRING",
          "append lost",
          "arrival ELSEWHERE",
          "arrival NONE",
          "arrival refused",
          "arrival UNLOGGED",
          "attached",
          "catch-all split",
          "detached",
          "DROPPED DELETE",
          "DROPPED TRUNCATE",
          "INCOMPLETE DELETE",
          "INCOMPLETE TRUNCATE",
          "RECOPY DELETE",
          "RECOPY TRUNCATE",
          "dropped while live",
          "row left by an ignored drop",
          "closed name opened",
          "key given back",
          "root regained its key",
          "truncate event",
          "sinks emptied",
          "all sinks emptied for a restored Kafka",
          "live after a move",
          "roots swapped",
          "batch of tables",
          "BOUNDARY DELETE",
          "BOUNDARY INSERT",
          "change in a gap",
          "commit inside a transaction",
          "early",
          "event of a new table",
          "events turned off",
          "events turned on",
          "gap record",
          "truncate in an events topic",
          "update in an events topic",
          "fenced",
          "fresh copy of a damaged table",
          "gap",
          "gap accepted",
          "new epoch",
          "shard started blank",
          "Kafka restored",
          "lane shown as parked",
          "late start",
          "reads hung",
          "refused before its start",
          "REPAIR DELETE",
          "REPAIR READ",
          "operator decided a column",
          "pages not known",
          "pages read",
          "partial state saved",
          "resend",
          "secret disguised",
          "retraction in a later lane",
          "row emitted in part",
          "scan by key",
          "scan by key for a repair",
          "scan by page for a repair",
          "scan found a table unchanged",
          "scan of a keyless repair stored",
          "scan resumed after a crash",
          "seq jump",
          "state FAILED",
          "state RETIRED",
          "state STREAMING",
          "copy asked for later",
          "stray read",
          "torn again",
          "torn checkpoints",
          "torn early",
          "torn progress",
          "torn tables",
          "over a gibibyte parked",
          "parked records given up",
          "TRUNCATE",
          "archived window fetched",
          "window spilled");

  @TempDir Path spills;

  @Test
  void keepsThePromisesAndReachesTheRareBranches() {
    Map<String, Long> counters = new ConcurrentSkipListMap<>();
    int next = 0;
    while (next < MOST_SEEDS && !counters.keySet().containsAll(RARE_BRANCHES)) {
      LongStream.range(next, next + SEEDS)
          .parallel()
          .mapToObj(seed -> Simulation.run(seed, spills))
          .forEach(run -> run.forEach((what, count) -> counters.merge(what, count, Long::sum)));
      next += SEEDS;
    }

    assertThat(counters.keySet()).containsAll(RARE_BRANCHES);
  }

  @Test
  void aSeedAlwaysRunsAlike() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(Simulation.run(seed, spills)).isEqualTo(Simulation.run(seed, spills));
    }
  }
}
