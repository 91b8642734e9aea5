package dev.tidemark.simulator;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The faults that may cost more than time. Without one of these, the oracle allows no gap, no
 * repair and no jump in seq.
 */
final class Excuses {
  /** What Kafka has lost of one shard. */
  enum Lost {
    JOURNAL,
    STAGING,
    CHECKPOINTS,
    OUTPUT
  }

  /** The lanes that have jumped for it, and those of them whose state has been saved since. */
  private record Loss(
      int shard, Lost what, long micros, Set<Oracle.LaneId> jumped, Set<Oracle.LaneId> saved) {}

  /** No transaction of the source lasts as long, so no window reaches further back. */
  private static final long REACH_MICROS = 2_000_000;

  private final Database database;
  private final boolean canTruncate;
  private final List<Loss> losses = new ArrayList<>();
  private final Set<Integer> shardsThatLost = new HashSet<>();
  private final Set<TableName> askedForRepair = new HashSet<>();
  private final Set<Long> journalStarts = new HashSet<>();
  private boolean bindingWasLost;
  private boolean journalWasLost;

  Excuses(Database database, boolean canTruncate) {
    this.canTruncate = canTruncate;
    this.database = database;
  }

  void lose(int shard, Lost what) {
    losses.add(new Loss(shard, what, database.micros(), new HashSet<>(), new HashSet<>()));
    shardsThatLost.add(shard);
    journalWasLost |= what == Lost.JOURNAL;
  }

  /** If shards begin at different places, one can miss a first start, and all must start again. */
  void beginJournal(long pos) {
    journalStarts.add(pos);
  }

  void loseBinding() {
    bindingWasLost = true;
  }

  void askForRepair(TableName table) {
    askedForRepair.add(table);
  }

  /** Returns what opens the losses again that are open now, as a restored Kafka has them too. */
  Runnable backUp() {
    List<Loss> open = List.copyOf(losses);
    return () -> open.forEach(loss -> lose(loss.shard, loss.what));
  }

  boolean anyLoss() {
    return !shardsThatLost.isEmpty();
  }

  boolean hasLost(int shard, Lost what) {
    return losses.stream().anyMatch(loss -> loss.shard == shard && loss.what == what);
  }

  boolean hasLost(int shard) {
    return losses.stream().anyMatch(loss -> loss.shard == shard);
  }

  boolean hasEverLost(int shard) {
    return shardsThatLost.contains(shard);
  }

  /** A table is copied again in all its lanes, even if only one of them has lost something. */
  boolean allowsGap(Placement table, long fromPos, long livePos) {
    return isDisturbed(table.table(), fromPos)
        // A start can bring a description from before the DDL, which only a later row shows.
        || livePos <= database.alteredAt.getOrDefault(table.table(), -1L)
        || table.shards().stream().anyMatch(this::hasEverLost);
  }

  /** A format with no truncate gets its deletes from a repair. */
  boolean allowsRepair(TableName table) {
    return journalStarts.size() > 1
        || (!canTruncate && database.truncated.contains(table))
        || askedForRepair.contains(table)
        || anyLoss()
        || isDisturbed(table, 0);
  }

  /** A cut in the log, or DDL, explains only what began no later. */
  private boolean isDisturbed(TableName table, long fromPos) {
    return bindingWasLost
        // Nothing may be left to show that a source which has restarted was not restored.
        || (journalWasLost && database.crashes > 0)
        || fromPos <= Math.max(database.brokenAt, database.alteredAt.getOrDefault(table, -1L));
  }

  /** Each loss excuses one jump in each lane of its shard, and its repeats until that is saved. */
  boolean takeJump(int shard, Oracle.LaneId lane) {
    Optional<Loss> open =
        losses.stream()
            .filter(loss -> loss.shard == shard && !loss.saved.contains(lane))
            .findFirst();
    open.ifPresent(loss -> loss.jumped.add(lane));
    return open.isPresent();
  }

  /**
   * The shard has saved its state. If it copies nothing, it needs nothing that is older. But lost
   * output shows only at the partition's next write or takeover, however late that is.
   */
  void saved(int shard, long commitMicros, boolean allLive) {
    losses.stream()
        // Late marks of lost chunks can have the first ones of the new topic trimmed.
        .filter(loss -> loss.shard == shard && loss.what != Lost.STAGING)
        .forEach(loss -> loss.saved.addAll(loss.jumped));
    losses.removeIf(loss ->
        allLive
            && loss.shard == shard
            && loss.what != Lost.OUTPUT
            && loss.micros + REACH_MICROS < commitMicros);
  }
}
