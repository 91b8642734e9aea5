package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The faults that may cost more than time. Without one of these, the oracle allows no gap, no
 * repair and no jump in seq.
 *
 * <p>A fault excuses only the tables that it touches, and each only until it has settled: all its
 * lanes are live in one generation, at a commit that is later than the fault.
 */
final class Excuses {
  final Stops stops;

  /** The tables whose parked records an operator has given up. */
  final Spells givenUp;

  /** The tables whose lanes are all live, so that a rewrite can meet no copy by page. */
  private final Set<TableName> whole = new HashSet<>();

  /** Those that have been copied afresh, as they had failed for what Kafka has lost or refused. */
  final Spells damaged;

  /** Those that have waited for an operator, as an unseen birth may have hidden a secret. */
  final Spells heldBack;

  /** What Kafka has lost of one shard. */
  enum Lost {
    JOURNAL,
    STAGING,
    CHECKPOINTS,
    OUTPUT
  }

  /** It may show at any time until it is closed. */
  private static final class Loss {
    final int shard;
    final Lost what;
    final long micros;

    /** A merger goes back no further than this for it. */
    final long savedPos;

    long closedMicros = OPEN;

    Loss(int shard, Lost what, long micros, long savedPos) {
      this.savedPos = savedPos;
      this.shard = shard;
      this.what = what;
      this.micros = micros;
    }
  }

  private static final long OPEN = Long.MAX_VALUE;
  private static final long NEVER = -1;

  /** No transaction of the source lasts as long, so no window reaches further back. */
  private static final long REACH_MICROS = 2_000_000;

  private final Database database;
  private final boolean canTruncate;
  private final List<Loss> losses = new ArrayList<>();
  private final Map<TableName, Long> askedMicros = new HashMap<>();
  private final Map<TableName, Long> settledMicros = new HashMap<>();
  private final Map<Oracle.LaneId, Live> live = new HashMap<>();
  private final Map<Integer, Save> saves = new HashMap<>();

  /** By shard, the furthest batch of the run that has written last. */
  private final Map<Integer, Batch> furthestBatches = new HashMap<>();

  /** By shard, when a relay last followed a batch of another run, and had compared nothing. */
  private final Map<Integer, Long> uncomparedMicros = new HashMap<>();

  /** By shard, when it last started blank. */
  private final Map<Integer, Long> blankMicros = new HashMap<>();

  private final Map<TableName, Long> freshMicros = new HashMap<>();

  /** Those of new epochs, and by table those of fresh copies. */
  private final Set<Long> bases = new HashSet<>();

  private final Map<TableName, Set<Long>> freshBases = new HashMap<>();

  private final Set<Long> gatedRelations = new HashSet<>();

  /** Those that are shut or wait, and so may hold new tables back. */
  private final Set<Owner> holdingGates = new HashSet<>();

  /** By name, the relation whose gate a new epoch has taken over with no drop on record. */
  private final Map<TableName, Long> formerOwners = new HashMap<>();

  private final Set<TableName> holedTables = new HashSet<>();
  private boolean hasRefusedWrites;

  /** Whether a table waits because the first that its gate knows of it is a rename. */
  private boolean renamedUngated;

  /** Whose a gate is: a relation's, or a name's of an earlier epoch. */
  private record Owner(long relation, TableName formerName) {}

  private record Live(long generation, long micros) {}

  /** A shard's last saved state, and a position below its last transaction. */
  private record Save(long pos, long commitMicros, long before) {
    static final Save NONE = new Save(0, 0, 0);
  }

  Excuses(Database database, boolean canTruncate) {
    this.canTruncate = canTruncate;
    this.database = database;
    stops = new Stops(database);
    givenUp = new Spells(database);
    damaged = new Spells(database);
    heldBack = new Spells(database);
  }

  void lose(int shard, Lost what) {
    stops.lose(shard, what);
    long savedPos = saves.getOrDefault(shard, Save.NONE).before;
    losses.add(new Loss(shard, what, database.micros(), savedPos));
  }

  void expire(TableName table) {
    holedTables.add(table);
  }

  /** Whether its sinks may have read records that its topic lacks, as far as Tidemark can tell. */
  boolean mayLackRecords(TableName table, int shard) {
    return holedTables.contains(table)
        || givenUp.covers(table, 0)
        || losses.stream()
            .filter(loss -> loss.shard == shard)
            .anyMatch(loss -> loss.what == Lost.OUTPUT || loss.what == Lost.JOURNAL);
  }

  /** That excuses parked records, and no gap and no repair. */
  void refuseWrites() {
    hasRefusedWrites = true;
  }

  boolean allowsParking() {
    return hasRefusedWrites;
  }

  /** No consumer has had those, so the oracle's count of early falls behind. */
  boolean mayHaveLostParked(int shard) {
    return hasRefusedWrites
        && losses.stream().anyMatch(loss -> loss.shard == shard && loss.what == Lost.OUTPUT);
  }

  void bound(Host writer, Catalog.Binding last, Catalog.Binding binding) {
    bases.add(binding.history().seqBase());
    stops.bound(writer, last, binding);
  }

  void blanked(int shard) {
    stops.blanked(shard);
    blankMicros.put(shard, database.micros());
  }

  boolean hasBeenBlank(int shard) {
    return blankMicros.containsKey(shard);
  }

  void copyAfresh(TableName table, long base) {
    stops.chose(base);
    damaged.begin(table);
    freshMicros.put(table, database.micros());
    freshBases.computeIfAbsent(table, _ -> new HashSet<>()).add(base);
  }

  boolean hasBeenCopiedAfresh(TableName table) {
    return freshMicros.containsKey(table);
  }

  /** Whether an operator's command has chosen this very number for the table. */
  boolean isBase(TableName table, long seq) {
    return seq > 0
        && (bases.contains(seq) || freshBases.getOrDefault(table, Set.of()).contains(seq));
  }

  /** Only its own lost output or a lost chunk may fail a table for good, and it must say which. */
  boolean allowsDamage(LaneProgress lane, int shard) {
    if (lane.error().startsWith("Kafka has lost a part of its copy")) {
      // Its sinks may have read aborted records of that part.
      holedTables.add(lane.placement().table());
    }
    return lane.error().startsWith("Kafka has lost a part of its copy")
        ? suffers(lane.placement(), loss -> loss.shard == shard && loss.what == Lost.STAGING)
        : lane.error().startsWith("Kafka has lost records of its topic")
            && stops.isDamaged(lane.placement().table(), shard);
  }

  private boolean isCopiedAfresh(Placement table) {
    return isRecent(table, freshMicros)
        || table.shards().stream()
            .anyMatch(shard -> isRecent(table, blankMicros.getOrDefault(shard, NEVER)));
  }

  void gated(GateHistory record) {
    Gate gate = record.latest();
    boolean isFirst = gate != null && gatedRelations.add(record.relation());
    Owner owner = new Owner(record.relation(), record.relation() == 0 ? record.name() : null);
    holdingGates.remove(owner);
    if (record.relation() == 0) {
      boolean stands = gate != null && !gate.present().isEmpty();
      formerOwners.compute(record.name(), (_, _) -> stands ? record.formerRelation() : null);
    }
    boolean followsAnother = !holdingGates.isEmpty();
    if (gate != null && (gate.shut() || gate.cells().stream().anyMatch(Gate.Cell::waits))) {
      holdingGates.add(owner);
    }
    List<Gate> shut =
        record.steps().stream()
            .flatMap(step -> Stream.ofNullable(step.gate()))
            .filter(Gate::shut)
            .toList();
    if (shut.stream().anyMatch(one -> !one.name().equals(record.name()))
        && database.expiredMicros >= 0) {
      // It stays shut for a moment after the gap, under whatever name its table takes.
      heldBack.begin(record.name());
    }
    if (gate == null || gate.cells().stream().noneMatch(Gate.Cell::waits)) {
      return;
    }
    renamedUngated |=
        isFirst
            && database.wipes.stream()
                .anyMatch(
                    wipe -> wipe.relation() == record.relation() && wipe.pos() == record.lastPos());
    boolean logUnseen =
        database.triggerFailed
            || database.expiredMicros >= 0
            || (bases.stream().anyMatch(base -> base > 0) && (followsAnother || !shut.isEmpty()))
            || losses.stream().anyMatch(loss -> loss.what == Lost.JOURNAL);
    // It may be that table itself, back from outside the pipeline with its columns swapped.
    boolean inheritsAGate =
        isFirst && formerOwners.getOrDefault(record.name(), record.relation()) != record.relation();
    if (logUnseen || renamedUngated || inheritsAGate) {
      heldBack.begin(record.name());
    }
  }

  void askForRepair(TableName table) {
    askedMicros.put(table, database.micros());
  }

  /** A batch that lands after the next run's relay has read the head is beyond all it says. */
  void journaled(int shard, Batch batch) {
    stops.journaled(shard, batch);
    Batch furthest = furthestBatches.getOrDefault(shard, batch);
    Batch.Lineage lineage = batch.lineage();
    boolean restarted = furthest.lineage().boot() != lineage.boot();
    if (restarted || batch.to().compareTo(furthest.to()) >= 0) {
      furthestBatches.put(shard, batch);
    }
    if (restarted && furthest.to().pos() > lineage.headPos() && lineage.comparedPos() == 0) {
      uncomparedMicros.put(shard, database.micros());
    }
  }

  /** Returns what opens the losses again that are open now, as a restored Kafka has them too. */
  Runnable backUp() {
    List<Loss> open = losses.stream().filter(loss -> loss.closedMicros == OPEN).toList();
    List<Runnable> steps =
        List.of(
            Backups.of(settledMicros, micros -> micros),
            Backups.of(live, one -> one),
            stops.backUp(),
            Backups.of(saves, save -> save));
    return () -> {
      steps.forEach(Runnable::run);
      open.forEach(loss -> lose(loss.shard, loss.what));
    };
  }

  boolean anyLoss() {
    return !losses.isEmpty();
  }

  /** Whether any log, record or state has ever been lost, or the table copied afresh. */
  boolean hasBeenDisturbed(TableName table) {
    return hasLostRecords(table) || database.expiredMicros >= 0;
  }

  /** The same, but for the source's log. */
  boolean hasLostRecords(TableName table) {
    return anyLoss()
        || !blankMicros.isEmpty()
        || freshMicros.containsKey(table)
        || database.restoredMicros >= 0;
  }

  boolean hasEverLost(int shard) {
    return losses.stream().anyMatch(loss -> loss.shard == shard);
  }

  boolean hasLostSince(int shard, long micros) {
    return losses.stream().anyMatch(loss -> loss.shard == shard && loss.closedMicros >= micros);
  }

  /**
   * A gap may take in changes that a report has vouched for only if the fault casts doubt on them.
   *
   * @param steadyPos up to here the lane was reported to have all its events, in this history
   * @param livePos the same, while it was live
   */
  boolean allowsGap(LaneProgress lane, long steadyPos, long livePos) {
    Placement table = lane.placement();
    int shard = table.shards().get(lane.lane());
    long fromPos = lane.gap().from();
    boolean uncompared = isRecent(table, uncomparedMicros.getOrDefault(shard, NEVER));
    return isCopiedAfresh(table)
        || (mayBeRestored(table) && isInDoubt(table, fromPos, uncompared ? 0 : steadyPos))
        // Only the first batches after a restart say how far it was proved.
        || (isRecent(table, database.crashedMicros)
            && suffers(table, loss -> loss.shard == shard && loss.what == Lost.JOURNAL))
        || (fromPos >= steadyPos && isInterrupted(table))
        // A start can bring a description from before the DDL, which only a later row shows.
        || (fromPos >= livePos && isRecent(table, database.alteredMicros))
        || suffers(table, loss -> loss.shard == shard && fromPos >= soundPos(loss));
  }

  /** Whether a gap begins within the stretch that a restart has left unproved or unreported. */
  private boolean isInDoubt(Placement table, long fromPos, long steadyPos) {
    return database.doubts.stream()
        .filter(doubt -> isRecent(table, doubt.micros()))
        .anyMatch(
            doubt -> Math.min(steadyPos, doubt.fromPos()) <= fromPos && fromPos <= doubt.toPos());
  }

  /** The batches that told of a failover may be the lost ones. */
  private long soundPos(Loss loss) {
    boolean hidesFork = loss.what != Lost.STAGING && database.timeline.id() > 1;
    return loss.what == Lost.OUTPUT || hidesFork ? 0 : loss.savedPos;
  }

  /** A format with no truncate gets its deletes from a repair. */
  boolean allowsRepair(Placement table) {
    return mayBeRestored(table)
        || isInterrupted(table)
        || isRecent(table, askedMicros)
        || (isRecent(table, database.rewrittenMicros) && !whole.contains(table.table()))
        || (!canTruncate && isRecent(table, database.truncatedMicros));
  }

  /** A table is copied again in all its lanes, even if only one of them has lost something. */
  private boolean isInterrupted(Placement table) {
    return hasLost(table) || isRecent(table, database.alteredMicros);
  }

  private boolean hasLost(Placement table) {
    return isRecent(table, database.expiredMicros)
        || isCopiedAfresh(table)
        || suffers(table, loss -> table.shards().contains(loss.shard));
  }

  /** Without the log or any one shard's journal, nothing shows that a restart was no restore. */
  private boolean mayBeRestored(Placement table) {
    boolean restarted = isRecent(table, database.crashedMicros);
    return isRecent(table, database.restoredMicros)
        || (restarted && isRecent(table, database.expiredMicros))
        || (restarted && suffers(table, loss -> loss.what == Lost.JOURNAL));
  }

  private boolean suffers(Placement table, Predicate<Loss> test) {
    return losses.stream().filter(test).anyMatch(loss -> isRecent(table, loss.closedMicros));
  }

  private boolean isRecent(Placement table, Map<TableName, Long> faults) {
    return isRecent(table, faults.getOrDefault(table.table(), NEVER));
  }

  private boolean isRecent(Placement table, long faultMicros) {
    // The last three digits are no time.
    return faultMicros != NEVER
        && faultMicros / 1000 >= settledMicros.getOrDefault(table.table(), 0L) / 1000;
  }

  /** This is the lane's state at a report of its shard. */
  void reported(LaneProgress lane, long commitMicros) {
    TableName table = lane.placement().table();
    Oracle.LaneId id = new Oracle.LaneId(table, lane.lane());
    if (lane.state() != TableState.LIVE) {
      live.remove(id);
      whole.remove(table);
      return;
    }
    live.put(id, new Live(lane.generation(), commitMicros));
    long micros = commitMicros;
    for (int index = 0; index < lane.placement().lanes(); index++) {
      Live other = live.get(new Oracle.LaneId(table, index));
      if (other == null || other.generation != lane.generation()) {
        return;
      }
      micros = Math.min(micros, other.micros);
    }
    whole.add(table);
    settledMicros.put(table, micros);
    givenUp.settled(table, micros);
    damaged.settled(table, micros);
    heldBack.settled(table, micros);
  }

  /**
   * The shard has saved its state. If it copies nothing, it needs nothing that is older. But lost
   * output shows only at the partition's next write or takeover, however late that is.
   */
  void saved(ShardProgress report, boolean allLive) {
    int shard = report.shard();
    long commitMicros = report.commitMicros();
    Save last = saves.getOrDefault(shard, Save.NONE);
    long before = last.commitMicros == commitMicros ? last.before : last.pos;
    saves.put(shard, new Save(report.pos(), commitMicros, before < report.pos() ? before : 0));
    for (Loss loss : losses) {
      if (!isOpen(loss, shard)) {
        continue;
      }

      if (allLive && loss.what != Lost.OUTPUT && loss.micros + REACH_MICROS < commitMicros) {
        loss.closedMicros = database.micros();
      }
    }
  }

  private static boolean isOpen(Loss loss, int shard) {
    return loss.shard == shard && loss.closedMicros == OPEN;
  }
}
