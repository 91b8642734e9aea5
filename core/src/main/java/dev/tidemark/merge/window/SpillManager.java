package dev.tidemark.merge.window;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.SpillFile;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.output.WaitingChanges;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps one shard's windows and waiting changes within its memory budget, by spilling them. */
public final class SpillManager {
  /** Files are left behind at this size, so that trimmed windows give their room back. */
  private static final long FILE_BYTES = 256L << 20;

  private long budgetBytes;
  private final Path directory;
  private final Set<WindowBuffer> backlogs = new LinkedHashSet<>();
  private final List<WaitingChanges> waiting = new ArrayList<>();
  private long heldBytes;
  private long doubtBytes;
  private long spilledBytes;
  private @Nullable SharedSpill file;
  private @Nullable SpillFile parking;

  public SpillManager(long budgetBytes, Path directory) {
    this.directory = directory;
    setBudget(budgetBytes);
  }

  /**
   * Half of the budget holds windows. The other folds one, or holds a transaction's waiting
   * changes.
   */
  public void setBudget(long bytes) {
    budgetBytes = bytes / 2;
    spillExcess();
  }

  public Path directory() {
    return directory;
  }

  public RowMultiset newTally(RowHasher hasher) {
    return new RowMultiset(hasher, budgetBytes, directory);
  }

  /** Names changes for the next {@link #spillWaiting}. */
  public void count(WaitingChanges changes) {
    waiting.add(changes);
  }

  /**
   * Spills all that has been counted if it exceeds the budget, as that gives the largest blocks. A
   * large row always goes, since it must not outlast the {@link LargeRowLock}.
   */
  public void spillWaiting() {
    boolean exceeds = waiting.stream().mapToLong(WaitingChanges::heldBytes).sum() > budgetBytes;
    for (WaitingChanges changes : waiting) {
      if (exceeds || LargeRowLock.isLarge(changes.heldBytes())) {
        parking = parking == null ? new SpillFile(directory) : parking;
        changes.spill(parking);
      }
    }
    waiting.clear();
  }

  /** Once no change waits any more. */
  public void clearParking() {
    if (parking != null) {
      parking.close();
      parking = null;
    }
  }

  public long spilledBytes() {
    return spilledBytes;
  }

  /** {@link DoubtfulCommits} cannot spill, and get a quarter as much as the windows. */
  boolean hasRoomForDoubts() {
    return doubtBytes < budgetBytes / 4;
  }

  void doubtsResized(long deltaBytes) {
    doubtBytes += deltaBytes;
  }

  void opened(WindowBuffer backlog) {
    backlogs.add(backlog);
  }

  void closed(WindowBuffer backlog) {
    backlogs.remove(backlog);
    if (backlogs.isEmpty()) {
      leaveFile();
    }
  }

  void resized(long deltaBytes) {
    heldBytes += deltaBytes;
    if (deltaBytes > 0) {
      spillExcess();
    }
  }

  private void spillExcess() {
    while (heldBytes > budgetBytes) {
      spill(Collections.max(backlogs, Comparator.comparingLong(WindowBuffer::heldBytes)));
    }
  }

  void spill(WindowBuffer backlog) {
    if (file == null) {
      file = newFile();
    }
    long before = file.size();
    backlog.spill(file);
    spilledBytes += file.size() - before;
    if (file.size() >= FILE_BYTES) {
      leaveFile();
    }
  }

  SharedSpill newFile() {
    return new SharedSpill(directory);
  }

  private void leaveFile() {
    if (file != null) {
      file.release();
      file = null;
    }
  }
}
