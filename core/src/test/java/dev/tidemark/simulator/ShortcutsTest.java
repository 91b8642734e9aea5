package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Plants each tempting shortcut in a copy of the real merge, and expects the simulator to see it.
 */
class ShortcutsTest {
  /** Each is a list of edits: a file, the text to find, and what to put in its place. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Shortcut {
    DROP_TOUCHED_ROWS(
        "merge/window/Reconciler",
        "count += window.count();",
        "count = Math.max(0, window.count());"),
    REPLAY_WHOLE_WINDOW("merge/window/Windows", "!tokenOf.apply(kept).test(txid)", "true"),
    WINDOW_STARTS_AT_LOW_MARK(
        "merge/window/Windows",
        "open.putIfAbsent(",
        "if (open.isEmpty()) { backlog.trim(Long.MAX_VALUE); } open.putIfAbsent("),
    CLASSIFY_UPDATE_BY_AFTER(
        "merge/merger/LaneMerger",
        "boolean early =",
        "if (before != null && after != null) {"
            + " before = new Half(before.image(), before.located(), before.hash(), after.covered()); } boolean early ="),
    ACCEPT_OVERLAPPING_CHUNK("merge/merger/LaneCopy", "coverage.admits(high.chunk())", "true"),
    APPLY_RESENT_ENTRIES("follow/journal/Sequencer", "if (pos > cursor.pos() ||", "if (true ||"),
    ACCEPT_HOLES("follow/journal/Sequencer", "<= 0) {\n      return false;", "<= 0) {"),
    COUNT_ROWS_OF_MANY_SNAPSHOTS("merge/window/Windows", "trunk.byKey()", "false"),
    FORGET_WHAT_A_TOUCHED_KEY_HAD_EMITTED(
        "merge/window/KeyReconciler", "? 0 : read) - emitted", "? emitted : read) - emitted"),
    RESUME_A_SCAN_AFTER_A_REWRITE(
        "copy/reader/SourcePieceJob",
        "snapshot.take(context).file() != work.scan().file()",
        "snapshot.take(context) == null"),
    WAIT_FOR_THE_CAP_INSIDE_A_SNAPSHOT(
        "copy/reader/ReadJob",
        "case CLOSE_SNAPSHOT ->",
        "case CLOSE_SNAPSHOT -> !context.pace().isPaid() ? TaskRunner.Step.WAITING :"),
    JUMP_PAST_THE_BASE(
        "merge/merger/LaneOutput",
        "given.seqBase());\n    } else",
        "given.seqBase() + 2_000_000); } else"),
    START_BEFORE_THE_FAMILYS_DELETES(
        "cluster/coordinator/tables/FamilyBarrier", "owed.departed()", "false"),
    ROUTE_BY_THE_NEW_ROW("follow/relay/Router", "shard != from &&", ""),
    KEEP_ROUTES_AFTER_DDL("follow/relay/Router", "deals.altered(relation, now, pos);", ""),
    EMPTY_ONLY_THE_FIRST_LANE(
        "merge/merger/LaneRetirer",
        "switch (RetirePlan.of(",
        "switch (lane.index != 0 ? new RetirePlan.Leave() : RetirePlan.of("),
    IGNORE_ARRIVALS_AFTER_A_GAP(
        "merge/merger/Merger",
        "markTable(created);",
        "if (gap.save() == null || next.version() > 0) { markTable(created); }"),
    KEEP_WINDOWS_ACROSS_AN_ALTER(
        "merge/merger/Evolution", "lane.goOnAltered(table.get());", "lane.setTable(table.get());"),
    CHOOSE_LANES_BY_NAME(
        "model/table/TableRecord",
        "return keptHashes(shape)",
        "return Optional.<RowHashes>empty()"),
    JUDGE_AN_OLD_ROW_BY_THE_NEW_PAGE(
        "follow/journal/BatchBuilder",
        "pages.before().pack()",
        "Math.max(pages.before().pack(), pages.after().pack())"),
    COPY_BY_PAGE_ACROSS_A_REWRITE(
        "merge/merger/LaneCopy",
        "other != 0 && other == file",
        "true",
        "copy/reader/PageRanges",
        "Page.fileOf(range) == snapshot.file()",
        "true"),
    JUDGE_ALL_PAGES_BY_THE_FIRST_TOKEN(
        "merge/window/Windows",
        "requireNonNull(reads.floorEntry(ValueAxis.pageOf(located))).getValue()",
        "high.token()::sees"),
    TAKE_A_SMALL_TABLE_FOR_UNCHANGED(
        "copy/task/Repair", "digest.equals(table)", "digest.rows() == table.rows()"),
    TRUST_A_COMPARISON_UNDER_WRITES(
        "merge/merger/LaneMerger",
        "copy.hasHadChanges()",
        "false",
        "model/progress/LaneProgress",
        "!frozen.changed()",
        "true"),
    WRITE_ONLY_THE_FIRST_LANES_EVENTS(
        "merge/merger/Merger", "isOwn || lane.writesEvents()", "isOwn"),
    DEAL_OUT_THE_ROWS_OF_AN_EVENTS_TOPIC(
        "merge/merger/LaneReporter", "&& !lane.writesEvents()", ""),
    SPLIT_UPDATES_IN_AN_EVENTS_TOPIC(
        "merge/merger/EventsWriter",
        "!RecordLimit.admits(to.capture(), before, after)",
        "before != null && after != null"),
    SHOW_ONLY_THE_BEGINNING_OF_A_GAP("merge/merger/LaneState", "eventsWriter.owe(from, to);", ""),
    WRITE_EVENTS_ON_TOP_OF_A_HOLE(
        "merge/shard/HoleNotices", "merger.lostEvents(holes.topics());", ""),
    STREAM_WITHOUT_A_BARRIER(
        "merge/merger/LaneState", "heartbeat.token().seesAllBelow(barrier)", "true"),
    NO_BARRIER("merge/merger/LaneCopy", "readsNothing ? 0 : Barrier.UNKNOWN", "0"),
    ACCEPT_OLD_GENERATION(
        "merge/merger/LaneLifecycle",
        "copy.generation() == generation",
        "true",
        "merge/merger/LaneMerger",
        "copy.repair() && !high.repair()",
        "false");

    private final List<String> edits;

    Shortcut(String... edits) {
      this.edits = List.of(edits);
    }
  }

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void isCaught(Shortcut shortcut) throws Exception {
    assertThat(new Planted(folder).breaksAPromise(shortcut.edits)).isTrue();
  }
}
