package dev.tidemark.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Trait;
import dev.tidemark.acceptance.promises.Assessment;
import dev.tidemark.acceptance.trial.Fault;
import dev.tidemark.acceptance.trial.Trial;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both sources, in every format and layout. Each trial has its faults in both phases. */
@Tag("long")
class LongTrialsIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "postgres, json, per-table, 16",
    "postgres, debezium, shared, 4",
    "postgres, arrow, per-table, 4",
    "postgres, mixed, shared, 4",
    "store, json, shared, 16",
    "store, debezium, per-table, 4",
    "store, arrow, shared, 4",
    "store, mixed, per-table, 4"
  })
  void withEverydayFaults(String source, String format, String topics, int shards)
      throws Exception {
    Setup setup = new Setup(source, format, topics, shards);
    // Each setup has the faults in an order of its own, the same in every run.
    Random random = new Random(setup.toString().hashCode());
    List<Fault> duringCopy = shuffled(random);
    List<Fault> duringFollow = shuffled(random);
    duringFollow.addAll(List.of(Fault.DISCARD_LOG, Fault.KILL_MERGER));
    judge(new Trial(setup, 0.02, duringCopy, duringFollow));
  }

  /** A table in Debezium's format is documented to fail after these. */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"postgres, json, shared", "store, arrow, per-table"})
  void withLostTopics(String source, String format, String topics) throws Exception {
    inBothPhases(
        new Setup(source, format, topics, 4),
        Fault.LOSE_CHECKPOINTS,
        Fault.LOSE_STAGING,
        Fault.LOSE_CATALOG,
        Fault.LOSE_JOURNAL,
        Fault.LOSE_CHECKPOINTS_AND_JOURNAL);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"json, per-table", "debezium, per-table", "arrow, shared"})
  void withAMeddlingAdministrator(String format, String topics) throws Exception {
    inBothPhases(
        new Setup("postgres", format, topics, 4),
        Fault.CROWD,
        Fault.REWRITE,
        Fault.REWRITE_WITH_TRIGGERS_OFF,
        Fault.UNPUBLISH,
        Fault.REWRITE_WITH_TRIGGERS_DISABLED);
  }

  /** Readers that no cap holds back have several chunks in hand, and mergers have a backlog. */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"postgres, json", "postgres, debezium", "store, arrow"})
  void withBulkyTables(String source, String format) throws Exception {
    List<Fault> amidCopies =
        new ArrayList<>(
            List.of(
                Fault.KILL_MERGER,
                Fault.CRASH_SOURCE,
                Fault.FREEZE_RELAY,
                Fault.TERMINATE_RELAY,
                Fault.CRASH_BROKER,
                Fault.FREEZE_MERGER,
                Fault.LEAVE_A_NEWCOMER_ALONE,
                Fault.KILL_COORDINATOR));
    amidCopies.addAll(
        source.equals("postgres")
            ? List.of(Fault.END_CONNECTIONS, Fault.END_RELAY_CONNECTION, Fault.END_CONNECTIONS)
            : List.of(Fault.CRASH_SOURCE));
    judge(
        new Trial(
            new Setup(source, format, "per-table", 4, Trait.BULKY),
            1,
            List.of(Fault.KILL_MERGER, Fault.CRASH_SOURCE),
            amidCopies));
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "postgres, json, per-table, 4, NEIGHBOURS",
    "postgres, debezium, per-table, 4, NEIGHBOURS",
    "postgres, arrow, shared, 4, NEIGHBOURS",
    "postgres, mixed, per-table, 3, WHOLE_TABLES",
    "postgres, mixed, per-table, 4, THREE_BROKERS",
    "postgres, json, per-table, 4, THREE_BROKERS BULKY",
    "store, mixed, per-table, 3, THREE_BROKERS WHOLE_TABLES",
    "store, debezium, shared, 4, THREE_BROKERS",
    "store, arrow, per-table, 4, THREE_BROKERS BULKY",
    "postgres, mixed, per-table, 8, BULKY DEFAULTS",
    "store, json, per-table, 8, BULKY DEFAULTS",
    "postgres, debezium, named, 4, COMPACTED WHOLE_TABLES"
  })
  void withStorms(String source, String format, String topics, int shards, String traits)
      throws Exception {
    Setup setup =
        new Setup(
            source,
            format,
            topics,
            shards,
            Stream.of(traits.split(" ")).map(Trait::valueOf).toArray(Trait[]::new));
    judge(
        new Trial(
            setup,
            setup.bulky() ? 2 : 0.3,
            Collections.nCopies(2, Fault.STORM),
            Collections.nCopies(8, Fault.STORM)));
  }

  /** No failover excuses anything: every change must be an event, and no table be copied again. */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"json", "debezium", "arrow"})
  void withAStandby(String format) throws Exception {
    judge(
        new Trial(
            new Setup("postgres", format, "per-table", 4, Trait.STANDBY),
            0.03,
            List.of(
                Fault.PAUSE_REPLAY,
                Fault.REWRITE_UNDER_READ,
                Fault.CRASH_STANDBY,
                Fault.TRUNCATE,
                Fault.CRASH_SOURCE,
                Fault.FAIL_OVER),
            List.of(
                Fault.FAIL_OVER,
                Fault.KILL_RELAY,
                Fault.RESNAPSHOT,
                Fault.CRASH_STANDBY,
                Fault.STORM,
                Fault.STORM,
                Fault.REWRITE_UNDER_READ,
                Fault.PAUSE_REPLAY)));
  }

  private void inBothPhases(Setup setup, Fault... faults) throws Exception {
    List<Fault> duringFollow =
        Stream.of(faults).flatMap(fault -> Stream.of(fault, Fault.RECOVER)).toList();
    judge(new Trial(setup, 0.03, List.of(faults), duringFollow));
  }

  private void judge(Trial trial) throws Exception {
    Assessment verdict = Assessment.of(trial.run(folder));

    System.out.println(trial.setup() + " " + verdict);
    assertThat(verdict.brokenPromises())
        .as("%s, with logs in %s: %s", trial.setup(), folder, verdict)
        .isEmpty();
  }

  private static List<Fault> shuffled(Random random) {
    List<Fault> faults = new ArrayList<>(Fault.everyday());
    Collections.shuffle(faults, random);
    return faults;
  }
}
