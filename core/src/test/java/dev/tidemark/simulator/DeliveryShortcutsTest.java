package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Breaks each rule of delivery in a copy of the real code, and expects the simulator to see it. */
class DeliveryShortcutsTest {
  /** Each names the faults that its rule is for, which saves seeds, and then its edits. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Shortcut {
    COMMIT_ON_TOP_OF_A_HOLE(
        "OUTPUT_GOES_BACK",
        "merge/delivery/Ledger",
        "begin.lacks(next.getOrDefault(to, begin))",
        "false"),
    FINISH_WITHOUT_COPIES("TEAR_COMMITS", "merge/delivery/Finisher", "aborted != null", "false"),
    OVERTAKE_PARKED_RECORDS(
        "REFUSE_WRITES", "merge/delivery/Parking", "backlogs.containsKey(item.track())", "false"),
    FORGET_PARKED_RECORDS(
        "REFUSE_WRITES KILL", "merge/delivery/Parking", "backlogs.putAll(saved.backlogs());", ""),
    REPORT_PARKED_RECORDS(
        "REFUSE_WRITES", "merge/delivery/Delivery", "parkedLanes.correct(report)", "report"),
    TAKE_OVER_A_HOLE(
        "OUTPUT_GOES_BACK KILL",
        "merge/delivery/Takeover",
        "tables.addAll(partitions.tablesIn(one));",
        ""),
    DISCLAIM_ALL_BEFORE_A_FORK(
        "RESTORE", "follow/journal/Sequencer", "Math.min(pos, lineage.forkPos())", "0"),
    PASS_OVER_A_CHUNK_THAT_WAS_SENT(
        "LOSE_STAGING KILL RESNAPSHOT",
        "merge/merger/LaneMerger",
        "rows.isEmpty() || !copy",
        "rows.isPresent() && !copy");

    private final List<String> edits;

    Shortcut(String faults, String... changes) {
      edits = new ArrayList<>(List.of(changes));
      edits.add("../../../../test/java/dev/tidemark/simulator/Faults");
      edits.add("world.chance(SHARE_OF_KINDS)");
      edits.add("List.of(\"%s\".split(\" \")).contains(kind.name())".formatted(faults));
    }
  }

  @ParameterizedTest
  @EnumSource
  void isCaught(Shortcut shortcut, @TempDir Path folder) throws Exception {
    assertThat(new Planted(folder).breaksAPromise(shortcut.edits)).isTrue();
  }
}
