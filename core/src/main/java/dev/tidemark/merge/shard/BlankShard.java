package dev.tidemark.merge.shard;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits a shard's beginning after a loss: a checkpoint with only its debts, and a report that
 * ends all its lanes. Its next owner goes on from those as from any other, so no merger needs to
 * know that there was a loss.
 */
public final class BlankShard {
  private static final int WAIT_MILLIS = 10;

  private BlankShard() {}

  /** Whether the log, just opened, has the checkpoint of a beginning under this base. */
  public static boolean hasBegun(ShardLog log, long seqBase) {
    return log.recover()
        .filter(saved -> Checkpoint.decode(saved.state()).seqBase() == seqBase)
        .isPresent();
  }

  /**
   * Returns once that is committed.
   *
   * @param last what the shard's reports add up to
   * @param log just opened
   * @param present gives the position in the bound run of the source above which the shard is to go
   *     on, or zero for the beginning of a new epoch
   * @param ended each lane with its last report
   */
  public static void commit(
      ShardProgress last,
      ShardLog log,
      Catalog.Binding binding,
      LongSupplier present,
      List<Lane> ended,
      List<Debt> debts) {
    // The journal's end comes first, so that no batch below it has anything above the position.
    long offset = log.takeOver(List.of()).journalEnd();
    long pos = present.getAsLong();
    long boot = pos == 0 ? Sequencer.UNKNOWN_BOOT : binding.boot();
    JournalPosition at = new JournalPosition(offset, binding.epoch(), boot, Cursor.after(pos));
    MergerState state =
        MergerState.blank(binding.epoch(), last.paused(), debts, binding.history().seqBase())
            .pausing(pausedTables(last))
            .ending(cutOff(ended, debts), binding.history().seqBase());
    List<LaneProgress> lanes = new ArrayList<>();
    for (Lane lane : ended) {
      ShardProgress own = requireNonNull(lane.lastReport());
      lanes.addAll(own.lanes());
      log.output().schema(lane, lanes.getLast().seq() + 1, own.pos());
    }
    debts.forEach(debt -> report(debt, lanes));
    store(log, at, state, binding, last.blank(binding.epoch(), pos == 0 ? 0 : last.pos(), lanes));
  }

  /** The tables with an events topic that end with an error, and leave no debt to tell it so. */
  private static List<Capture> cutOff(List<Lane> ended, List<Debt> debts) {
    Set<TableName> owing = debts.stream().map(debt -> debt.capture().name()).collect(toSet());
    List<Capture> tables = new ArrayList<>();
    for (Lane lane : ended) {
      LaneProgress last = requireNonNull(lane.lastReport()).lanes().getFirst();
      if (lane.index() == 0
          && last.events() != null
          && last.error() != null
          && !owing.contains(lane.capture().name())) {
        tables.add(lane.capture().withEvents(last.events()));
      }
    }
    return tables;
  }

  /**
   * Adds what no ending says of a debt. A command that is cut short or a checkpoint that is lost
   * again leaves only this report to find the debt by.
   */
  private static void report(Debt debt, List<LaneProgress> lanes) {
    Placement table = debt.capture().placement();
    Placement.Slot slot = table.slot(debt.index());
    LaneProgress last = debt.last();
    LaneProgress owed;
    if (debt.isDoubted() && (last == null || last.settings() == null)) {
      lanes.removeIf(lane -> lane.slot().equals(slot) && !lane.doubted());
      owed = LaneProgress.ofDoubt(table, debt.index());
    } else if (last != null && last.inherited()) {
      owed = last;
    } else {
      return;
    }
    if (lanes.stream().noneMatch(lane -> lane.slot().equals(slot))) {
      lanes.add(owed);
    }
  }

  /**
   * Commits the beginning of a shard that is added to a running pipeline. It has lost nothing.
   *
   * @param offset no batch below it has anything above {@code mark}
   * @param other a report of another shard, from that mark or later
   */
  public static void add(
      ShardLog log, Catalog.Binding binding, long offset, Entry.Begin mark, ShardProgress other) {
    store(
        log,
        new JournalPosition(offset, binding.epoch(), binding.boot(), Cursor.after(mark.pos())),
        new MergerState(
            binding.epoch(),
            mark,
            0,
            0,
            other.paused(),
            pausedTables(other),
            other.gap(),
            List.of(),
            0,
            List.of()),
        binding,
        null);
  }

  private static List<TableName> pausedTables(ShardProgress whole) {
    return requireNonNull(whole.pausedTables());
  }

  private static void store(
      ShardLog log,
      JournalPosition at,
      MergerState state,
      Catalog.Binding binding,
      @Nullable ShardProgress report) {
    AtomicBoolean committed = new AtomicBoolean();
    log.seek(at.offset());
    log.afterNextCommit(() -> committed.set(true));
    log.commit(
        new Checkpoint.Place(at, 0).encode(),
        new Checkpoint(at, at, state, binding.history().seqBase()).encode(),
        report);
    while (!committed.get()) {
      // This throws if the commit has failed.
      var _ = log.poll(WAIT_MILLIS);
    }
  }
}
