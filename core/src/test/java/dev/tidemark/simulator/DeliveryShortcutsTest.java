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
    COMMIT_BEFORE_BATCHES_ARE_STORED(
        "KILL",
        "merge/delivery/Delivery",
        "turn.writePlain();",
        "if (turn.commits()) { turn.commit(offsets(), () -> {}); } turn.writePlain();"),
    COMMIT_PAST_A_BACKLOG("KILL", "merge/delivery/Delivery", "finishDownTo(0);", ""),
    PLAIN_BEFORE_WITHHELD_IS_COMMITTED(
        "KILL", "merge/delivery/Delivery", "turn.awaitCommits();", ""),
    NO_LEASE(
        "FORGET_EPOCHS",
        "merge/delivery/Lease",
        "nowMillis() - provenMillis.get()",
        "provenMillis.get() == NEVER ? Long.MAX_VALUE : 0"),
    NEVER_ASK_THE_COORDINATOR(
        "DELETE_BEFORE_A_BATCH",
        "merge/delivery/Lease",
        "!recent || !known.entrySet().containsAll(leaders.entrySet())",
        "false"),
    TRUST_AN_OLD_ANSWER("REGAIN_REPLICA", "merge/delivery/Lease", "!recent || ", ""),
    RESEND_TO_ANY_REPLICA("DELETE_TAIL", "merge/delivery/Lease", "!now.equals(before)", "false"),
    PLAIN_TO_AN_UNNAMED_TOPIC("DELETE_TAIL", "merge/delivery/Delivery", "nameTopics(turn) || ", ""),
    PLAIN_IN_THE_LAST_EPOCHS(
        "RUN_OUT_OF_EPOCHS LOSE_CHECKPOINTS",
        "merge/delivery/Takeover",
        " && partitions.epochsLeft() >= LAST_EPOCHS",
        ""),
    NO_WAIT_UNDER_A_NEW_ID(
        "NEW_PRODUCER_ID",
        "merge/delivery/Takeover",
        "partitions.pause(delivery.lease().lingerMillis());",
        ""),
    READ_BEFORE_FENCING(
        "PAUSE_BEFORE_A_BATCH",
        "merge/delivery/Takeover",
        "fenceAndRead(scans, hasCheckpoint ? start : null);",
        "partitions.read(scans); partitions.commitOver(all, hasCheckpoint ? start : null);",
        "merge/delivery/TailScan",
        "whole && fenced",
        "whole"),
    TRUST_THAT_MARKERS_ARRIVE(
        "PAUSE_BEFORE_A_BATCH",
        "merge/delivery/Takeover",
        "scan.isFenced() || !scan.hasBegun()",
        "true",
        "merge/delivery/TailScan",
        "whole && fenced",
        "whole"),
    IGNORE_TAILS("KILL", "merge/delivery/Tails", "awaited.isEmpty() && doubted.isEmpty()", "true"),
    TRUST_A_TRIMMED_TAIL("DELETE_TAIL", "merge/delivery/TailScan", "whole &= offset == next;", ""),
    TRUST_A_TOPIC_MADE_AGAIN(
        "DELETE_TAIL", "merge/delivery/TailScan", "presentId != topicId", "false"),
    COMMIT_ON_TOP_OF_A_HOLE(
        "OUTPUT_GOES_BACK",
        "merge/delivery/Delivery",
        "begin.isBefore(reached.getOrDefault(to, begin))",
        "false"),
    TAKE_OVER_A_HOLE(
        "OUTPUT_GOES_BACK KILL",
        "merge/delivery/Takeover",
        "tables.addAll(partitions.tablesIn(one));",
        ""),
    COMMIT_WHILE_CATCHING_UP(
        "KILL_ALL PAUSE_BEFORE_A_BATCH",
        "merge/shard/JournalReplayer",
        "phase == Phase.EMIT && sequencer",
        "phase.compareTo(Phase.CATCH_UP) >= 0 && sequencer"),
    GO_ON_BELOW_THE_TAILS(
        "KILL LOSE_JOURNAL", "merge/shard/JournalReplayer", "tails.lastPos()", "0"),
    GO_ON_BELOW_A_DELETED_TAIL(
        "DELETE_TAIL LOSE_JOURNAL", "merge/shard/JournalReplayer", "tails.hasDoubts()", "false"),
    DISCLAIM_ALL_BEFORE_A_FORK(
        "RESTORE", "follow/journal/Sequencer", "Math.min(pos, lineage.forkPos())", "0"),
    PASS_OVER_A_CHUNK_THAT_WAS_SENT(
        "LOSE_STAGING KILL RESNAPSHOT",
        "merge/shard/JournalReplayer",
        "tails.aborted().lastPos()",
        "0"),
    RECORDS_BEFORE_THEIR_SCHEMA(
        "ALTER",
        "merge/merger/LaneEmitter",
        "shard.output.withhold();\n    shard.output.schema(",
        "shard.output.schema(");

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
