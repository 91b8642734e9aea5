package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.Task.Urgency;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.TaskStatus.Kind;
import dev.tidemark.copy.task.Work;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the rest of a stored scan: a task for each piece that it lacks, and then its announcement.
 * All that it needs is in the merger's view, so the scan outlasts every node and connection.
 */
record PiecePlan(IssuedTasks issuedTasks) {

  /** Keeps up to {@code most} tasks under way. */
  void issue(CopyView table, StoredScan scan, @Nullable Repair repair, int most) {
    NavigableSet<Integer> missing =
        new TreeSet<>(IntStream.range(0, scan.pieceCount()).boxed().toList());
    scan.pieces().forEach(piece -> missing.remove(piece.number()));
    Placement placement = table.capture().placement();
    if (scan.compares() && (repair == null || !repair.mayMatch())) {
      issuedTasks.dropIf(
          issued -> issued.is(Kind.PIECE) && issued.status().piece() != TaskStatus.NO_PIECE);
      announce(table, scan, new Mark.GiveUp(placement, scan.read()));
    } else if (repair != null && scan.contradicts(repair.digest())) {
      announce(table, scan, new Mark.OutputLost(placement, table.generation()));
    } else if (missing.isEmpty()) {
      announce(table, scan, scan.finished(placement, table.generation()));
    } else {
      issuedTasks.dropIf(issued ->
          issued.is(Kind.PIECE) && issued.raced() && !missing.contains(issued.status().piece()));
      List<TaskStatus> standing = issuedTasks.standing(Kind.PIECE).map(IssuedTask::status).toList();
      standing.forEach(status -> missing.remove(status.piece()));
      long busy = standing.stream().filter(status -> !status.phase().ended()).count();
      for (; busy < most && !missing.isEmpty() && !issuedTasks.backingOff(); busy++) {
        // The earlier output comes first: if it is damaged, the source need not be read for it.
        Work work = new Work.Piece(scan.withOnly(List.of()), missing.removeLast(), repair);
        issuedTasks.issue(table, Urgency.BULK, work);
      }
    }
  }

  private void announce(CopyView table, StoredScan scan, Mark mark) {
    if (!issuedTasks.backingOff()
        && issuedTasks
            .standing(Kind.PIECE)
            .noneMatch(issued -> issued.status().piece() == TaskStatus.NO_PIECE)) {
      issuedTasks.issue(table, Urgency.CHORE, new Work.Announce(scan.read(), mark));
    }
  }
}
