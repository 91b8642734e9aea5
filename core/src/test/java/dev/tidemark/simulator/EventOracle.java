package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;

/**
 * Checks the events of P2: each is a change to the table that had that name at the time, and each
 * change is an event or lies in a gap that has been announced.
 */
final class EventOracle {
  /** What a consumer of one lane's events and reports knows. */
  private static final class Account {
    /** For each position, the halves that have come. */
    final Map<Long, List<Database.Half>> events = new HashMap<>();

    /** Those from before the first report of this epoch, which may be of either history. */
    final Map<Long, List<Database.Half>> unsure = new HashMap<>();

    final List<LaneProgress.Gap> gaps = new ArrayList<>();
    LaneProgress progress;

    /** Changes up to here are accounted for. Negative until the lane has started. */
    long settledPos = -1;

    /** Where the lane's events began, and in which of its shard's epochs it was last reported. */
    long firstPos;

    int epoch;

    Account copy() {
      Account copy = new Account();
      events.forEach((pos, halves) -> copy.events.put(pos, new ArrayList<>(halves)));
      copy.unsure.putAll(unsure);
      copy.gaps.addAll(gaps);
      copy.progress = progress;
      copy.settledPos = settledPos;
      copy.firstPos = firstPos;
      copy.epoch = epoch;
      return copy;
    }
  }

  private final World world;
  private final Database database;
  private final Map<Oracle.LaneId, Account> accounts = new LinkedHashMap<>();

  EventOracle(World world, Database database) {
    this.world = world;
    this.database = database;
  }

  void committed(Oracle.Sent sent) {
    OutputRow row = sent.row();
    if (row.origin() != null || row.op() == Op.READ || row.op() == Op.TRUNCATE) {
      return;
    }
    List<Database.Half> happened = new ArrayList<>();
    for (int history = 0; history < database.histories.size(); history++) {
      Database.Write write = database.writes(history, sent.id().table()).get(row.pos());
      if (write != null && write.txid() == row.txid()) {
        happened.addAll(own(write, sent.id(), sent.lanes()));
      }
    }
    List<Database.Half> told =
        account(sent.id()).events.computeIfAbsent(row.pos(), _ -> new ArrayList<>());
    told.addAll(Database.Half.of(row.before(), row.after()));
    // After a restore, two histories can hold the same change at the same position.
    if (database.histories.size() == 1
        ? !without(told, happened).isEmpty()
        : !happened.containsAll(Database.Half.of(row.before(), row.after()))) {
      throw new AssertionError("an event that is no change of its table: " + sent);
    }
  }

  /** Until a restore has been noticed, a report may be of either history. */
  void reported(ShardProgress report) {
    for (LaneProgress lane : report.lanes()) {
      Oracle.LaneId id = new Oracle.LaneId(lane.placement().table(), lane.lane());
      Account account = account(id);
      boolean newGap =
          account.progress == null || !Objects.equals(account.progress.gap(), lane.gap());
      if (account.progress != null && !Epochs.shareHistory(account.epoch, report.epoch())) {
        // Positions begin anew. Events of the new epoch may have come ahead of this report.
        account.unsure.clear();
        account.unsure.putAll(account.events);
        account.events.clear();
        newGap |= lane.gap() != null && lane.gap().from() == 0;
        account.gaps.clear();
        account.firstPos = 0;
        account.settledPos = Math.min(account.settledPos, 0);
      }
      account.epoch = report.epoch();
      account.progress = lane;
      database.anyStarted |= lane.generation() != 0;
      if (lane.gap() != null && newGap) {
        account.gaps.add(lane.gap());
      }
      if (account.settledPos < 0 && lane.state() == TableState.FAILED && lane.settings() == null) {
        world.count("refused before its start");
        account.settledPos = 0;
      } else if (account.settledPos < 0 && lane.settings() != null) {
        boolean late = database.isLate(lane.placement().table());
        world.count(late ? "late start" : "start on time");
        account.settledPos = late ? 0 : lane.generation();
        account.firstPos = account.settledPos;
      }
    }
    if (database.histories.size() == 1) {
      accounts.forEach((id, account) -> {
        if (account.settledPos >= 0
            && account.progress.placement().shards().get(id.lane()) == report.shard()) {
          settle(id, account, report.pos());
        }
      });
    }
  }

  /**
   * Once all is live again: outside the gaps of the last epoch, the events are just the changes
   * that the source has now, whichever histories it has been through.
   */
  void healed(List<ShardProgress> reports) {
    accounts.forEach((id, account) -> {
      LaneProgress lane = account.progress;
      if (lane != null && lane.state() == TableState.LIVE) {
        long pos = reports.get(lane.placement().shards().get(id.lane())).pos();
        account.settledPos = account.firstPos;
        settle(id, account, pos);
        NavigableMap<Long, Database.Write> writes = database.presentWrites(id.table());
        account.events.forEach((at, told) -> {
          List<Database.Half> happened = own(writes.get(at), id, lane.placement().lanes());
          if (!without(told, happened).isEmpty() && !isInGap(account, at)) {
            throw new AssertionError(
                "the event of %s at %d was undone, and is in none of %s"
                    .formatted(id, at, account.gaps));
          }
        });
      }
    });
  }

  /** Returns what puts the accounts back to where they are now. */
  Runnable backUp() {
    return Backups.of(accounts, Account::copy);
  }

  private static boolean isInGap(Account account, long pos) {
    return account.gaps.stream().anyMatch(gap -> gap.from() < pos && pos <= gap.to());
  }

  private void settle(Oracle.LaneId id, Account account, long reportPos) {
    LaneProgress lane = account.progress;
    long pos = lane.eventsTo() == null ? reportPos : lane.eventsTo();
    if (lane.state() == TableState.LIVE && lane.eventsTo() != null) {
      throw new AssertionError("live without events: " + lane);
    }
    if (pos <= account.settledPos) {
      return;
    }
    NavigableMap<Long, Database.Write> writes = database.presentWrites(id.table());
    writes
        .subMap(account.settledPos, false, pos, true)
        .forEach((at, write) -> {
          List<Database.Half> missing =
              without(
                  own(write, id, lane.placement().lanes()),
                  account.events.getOrDefault(at, List.of()));
          if (without(missing, account.unsure.getOrDefault(at, List.of())).isEmpty()) {
            return;
          }
          if (!isInGap(account, at)) {
            throw new AssertionError(
                "the change to %s at %d has no event, and is in none of %s: %s"
                    .formatted(id, at, account.gaps, lane));
          }
          world.count("change in a gap");
        });
    account.settledPos = pos;
  }

  private Account account(Oracle.LaneId id) {
    return accounts.computeIfAbsent(id, _ -> new Account());
  }

  private static List<Database.Half> own(Database.Write write, Oracle.LaneId id, int lanes) {
    if (write == null) {
      return List.of();
    }
    RowHasher hasher = new RowHasher(write.key());
    return write.halves().stream()
        .filter(half -> RowHasher.lane(hasher.hash(half.image()), lanes) == id.lane())
        .toList();
  }

  private static List<Database.Half> without(List<Database.Half> all, List<Database.Half> some) {
    List<Database.Half> rest = new ArrayList<>(all);
    some.forEach(rest::remove);
    return rest;
  }
}
