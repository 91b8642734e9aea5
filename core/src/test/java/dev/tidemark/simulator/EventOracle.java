package dev.tidemark.simulator;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks the events of P2: each is a change to the table that had that name at the time, and each
 * change is an event or lies in a gap that has been announced.
 */
final class EventOracle {
  private record Commit(int history, long pos) {}

  /** What a consumer of one lane's events and reports knows. */
  private static final class Account {
    /** For each commit, the halves that have come. */
    final Map<Commit, List<Database.Half>> events = new HashMap<>();

    final List<LaneProgress.Gap> gaps = new ArrayList<>();

    /** Those among them that its shard has announced for the tables with no lane. */
    final List<LaneProgress.Gap> shardGaps = new ArrayList<>();

    LaneProgress progress;

    /** Changes up to here are accounted for. Negative until the lane has started. */
    long settledPos = -1;

    /** Where the lane's events began, and in which of its shard's epochs it was last reported. */
    long firstPos;

    int epoch = 1;

    /** That of its shard's last report. */
    int history;

    /** Whether its shard has started blank, and has not reported it since. */
    boolean isBlank;

    Account copy() {
      Account copy = new Account();
      events.forEach((pos, halves) -> copy.events.put(pos, new ArrayList<>(halves)));
      copy.gaps.addAll(gaps);
      copy.shardGaps.addAll(shardGaps);
      copy.progress = progress;
      copy.settledPos = settledPos;
      copy.firstPos = firstPos;
      copy.epoch = epoch;
      copy.history = history;
      copy.isBlank = isBlank;
      return copy;
    }
  }

  private final World world;
  private final Database database;
  private final EventsTopicOracle topics;
  private final Map<Oracle.LaneId, Account> accounts = new LinkedHashMap<>();

  /** By shard and epoch. */
  private final Map<List<Integer>, Set<LaneProgress.Gap>> shardGaps = new HashMap<>();

  EventOracle(World world, Database database) {
    this.world = world;
    this.database = database;
    topics = new EventsTopicOracle(world, database);
  }

  void committed(Oracle.Sent sent) {
    if (sent.event() != null) {
      topics.committed(sent);
      return;
    }
    OutputRow row = sent.row();
    if (row.origin() != null
        || row.op() == Op.READ
        || row.op() == Op.TRUNCATE
        || row.op() == Op.ALTER) {
      return;
    }
    Commit commit = new Commit(Database.historyOf(row.commitMicros()), row.pos());
    Database.Write write = database.writes(commit.history, sent.id().table()).get(row.pos());
    List<Database.Half> told =
        account(sent.id()).events.computeIfAbsent(commit, _ -> new ArrayList<>());
    told.addAll(Database.Half.of(row.before(), row.after()));
    if (write == null
        || write.txid() != row.txid()
        || own(write, sent.id(), sent.lanes()).noneMatch(own -> without(told, own).isEmpty())) {
      throw new AssertionError("an event that is no change of its table: " + sent);
    }
    Oracle.require(
        sent.lanes() == 1
            || without(toldByAll(sent.id().table(), sent.lanes(), commit), write.halves())
                .isEmpty(),
        "another lane has had this event: %s",
        sent);
  }

  void reported(ShardProgress report, int history) {
    Set<LaneProgress.Gap> ownGaps =
        shardGaps.computeIfAbsent(
            List.of(report.shard(), report.epoch()), _ -> new LinkedHashSet<>());
    Optional.ofNullable(report.gap()).ifPresent(ownGaps::add);
    if (report.pos() == 0) {
      // Its shard has yet to meet the log, so it is of no history.
      return;
    }
    for (LaneProgress lane : report.lanes()) {
      Oracle.LaneId id = new Oracle.LaneId(lane.placement().table(), lane.lane());
      Account account = account(id);
      boolean newGap =
          account.progress == null
              || account.isBlank
              || !Objects.equals(account.progress.gap(), lane.gap());
      if (account.epoch != report.epoch()) {
        // Positions begin anew, and that says that the events of other histories are undone.
        account.events.keySet().removeIf(commit -> isUndone(commit, history));
        newGap |= lane.gap() != null && lane.gap().from() == 0;
        account.gaps.clear();
        account.shardGaps.clear();
        account.firstPos = 0;
        account.settledPos = Math.min(account.settledPos, 0);
      }
      account.epoch = report.epoch();
      account.progress = lane;
      account.isBlank = false;
      database.anyStarted |= lane.generation() != 0;
      if (lane.gap() != null && newGap) {
        account.gaps.add(lane.gap());
      }
      boolean isStarted = lane.settings() != null || lane.state() == TableState.STREAMING;
      if (!isStarted) { // They stand for the tables that had no lane then.
        account.gaps.addAll(ownGaps);
        account.shardGaps.addAll(ownGaps);
      }
      OptionalLong arrivedAfter = database.firstArrival(history, id.table(), report.pos());
      if (account.settledPos < 0 && arrivedAfter.isPresent()) {
        // An earlier table of that name may have come and gone in a gap of the shard.
        account.gaps.addAll(ownGaps);
        account.shardGaps.addAll(ownGaps);
        account.settledPos = database.isLate(id.table()) ? 0 : arrivedAfter.getAsLong();
        account.firstPos = account.settledPos;
      } else if (account.settledPos < 0
          && lane.state() == TableState.FAILED
          && lane.parked() == null
          && lane.settings() == null) {
        world.count("refused before its start");
        // Nothing is owed of a first table that has left the name before it was started.
        account.settledPos =
            database.isLate(id.table())
                ? 0
                : Objects.requireNonNullElse(lane.eventsTo(), lane.generation());
        account.firstPos = account.settledPos;
      } else if (account.settledPos < 0 && isStarted) {
        boolean late = database.isLate(lane.placement().table());
        world.count(late ? "late start" : "start on time");
        account.settledPos = late ? 0 : lane.generation();
        account.firstPos = account.settledPos;
      }
    }
    accounts.forEach((id, account) -> {
      if (account.settledPos >= 0
          && !account.isBlank
          && account.progress.placement().shards().get(id.lane()) == report.shard()) {
        if (account.history != history) {
          account.history = history;
          account.settledPos = account.firstPos;
        }
        settle(id, account, report.pos());
      }
    });
  }

  void blanked(int shard) {
    accounts.forEach((id, account) ->
        account.isBlank |=
            account.progress != null
                && account.progress.placement().shards().get(id.lane()) == shard);
  }

  /** Once all is live again: each event of this epoch that a restore has undone lies in a gap. */
  void healed() {
    accounts.forEach((id, account) -> {
      if (id.lane() == 0
          && !account.isBlank
          && account.progress != null
          && account.progress.events() != null
          && account.progress.state() != TableState.RETIRED) {
        topics.requireGapsOverUndone(id.table(), account.epoch);
      }
      for (Commit commit : account.events.keySet()) {
        Long eventsTo = account.progress == null ? null : account.progress.eventsTo();
        boolean disclaimed = account.isBlank || (eventsTo != null && commit.pos > eventsTo);
        if (isUndone(commit, database.histories.size() - 1)
            && !disclaimed
            && !isInGap(account, commit.pos)) {
          throw new AssertionError(
              "the event of %s at %d was undone, and is in none of %s"
                  .formatted(id, commit.pos, account.gaps));
        }
      }
    });
  }

  /** Whether every change of this commit has its event. */
  boolean hasAll(TableName table, int history, long pos, int lanes) {
    List<Database.Half> told = toldByAll(table, lanes, new Commit(history, pos));
    return without(database.writes(history, table).get(pos).halves(), told).isEmpty()
        || topics.hasAll(table, history, pos);
  }

  private List<Database.Half> toldByAll(TableName table, int lanes, Commit commit) {
    List<Database.Half> told = new ArrayList<>();
    for (int lane = 0; lane < lanes; lane++) {
      told.addAll(account(new Oracle.LaneId(table, lane)).events.getOrDefault(commit, List.of()));
    }
    return told;
  }

  private boolean isUndone(Commit commit, int history) {
    return commit.history < history && database.makerOf(history, commit.pos) != commit.history;
  }

  /** Returns what puts the accounts back to where they are now. */
  Runnable backUp() {
    List<Runnable> steps = List.of(Backups.of(accounts, Account::copy), topics.backUp());
    return () -> steps.forEach(Runnable::run);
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
    if (lane.events() != null
        && id.lane() == 0
        && pos < reportPos
        && lane.parked() == null
        && lane.state() != TableState.RETIRED) {
      topics.requireWordOfAStop(id.table(), account.history, account.epoch, pos, reportPos);
    }
    if (pos <= account.settledPos) {
      return;
    }
    if (lane.events() != null) {
      if (id.lane() == 0) {
        // The topic of a table that has ended gets no gap record until a namesake comes.
        List<LaneProgress.Gap> others =
            lane.state() == TableState.RETIRED ? account.gaps : account.shardGaps;
        topics.requireAll(
            id.table(), account.history, account.epoch, account.settledPos, pos, others);
      }
      account.settledPos = pos;
      return;
    }
    NavigableMap<Long, Database.Write> writes = database.allWrites(account.history, id.table());
    writes
        .subMap(account.settledPos, false, pos, true)
        .forEach((at, write) -> {
          List<Database.Half> told =
              account.events.getOrDefault(
                  new Commit(database.makerOf(account.history, at), at), List.of());
          if (own(write, id, lane.placement().lanes())
              .anyMatch(own -> without(own, told).isEmpty())) {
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

  /** The lane's part of the write, under each lane function that the table may have had. */
  private Stream<List<Database.Half>> own(Database.Write write, Oracle.LaneId id, int lanes) {
    return database.laneFunctions.of(id.table(), write.key()).stream()
        .map(hasher ->
            write.halves().stream()
                .filter(half -> hasher.lane(half.image(), lanes) == id.lane())
                .toList());
  }

  private static List<Database.Half> without(List<Database.Half> all, List<Database.Half> some) {
    List<Database.Half> rest = new ArrayList<>(all);
    some.forEach(rest::remove);
    return rest;
  }
}
