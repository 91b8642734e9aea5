package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The faults that may stop the pipeline, a shard or a table. Each excuses a stop only of what it
 * has touched, and only until that has been started afresh.
 */
final class Stops {
  private record OnShard(TableName table, int shard) {}

  private final Database database;

  /** The numbers say in which order these happened. */
  private final Map<Destination, Long> damaged = new HashMap<>();

  private final Map<OnShard, Long> mended = new HashMap<>();
  private final Map<Integer, Long> lostShards = new HashMap<>();
  private final Map<Long, Long> chosenBases = new HashMap<>();
  private long happenings;

  private long halts;
  private long boundBase;
  private Halt standing;

  private boolean hasUndoneAHalt;
  private boolean hasLostCatalog;

  /** The shards whose journal is lost, and has had no batch since that a relay could go by. */
  private final Set<Integer> headless = new HashSet<>();

  private int boundEpoch;

  /** The run of the source in which the present epoch began. */
  private long epochBoot;

  Stops(Database database) {
    this.database = database;
  }

  void loseCatalog() {
    hasLostCatalog = true;
    halts++;
  }

  void lose(int shard, Excuses.Lost what) {
    if (what == Excuses.Lost.JOURNAL || what == Excuses.Lost.CHECKPOINTS) {
      lostShards.put(shard, ++happenings);
    }
    if (what == Excuses.Lost.JOURNAL) {
      headless.add(shard);
    }
  }

  void journaled(int shard, Batch batch) {
    if (batch.lineage().epoch() == boundEpoch
        && batch.lineage().boot() == 1L + database.crashes
        && batch.to().pos() >= database.confirmedByTail) {
      headless.remove(shard);
    }
  }

  boolean lacksItsHead(int shard) {
    return headless.contains(shard);
  }

  /** What is lost while a command is under way may be lost after it. */
  void chose(long base) {
    chosenBases.putIfAbsent(base, ++happenings);
  }

  void blanked(int shard) {
    lostShards.computeIfPresent(shard, (_, at) -> at < chosenBases.get(boundBase) ? null : at);
  }

  /** Judges whatever this binding halts that was not halted before. */
  void bound(Host writer, Catalog.Binding last, Catalog.Binding binding) {
    Halt halt = binding.history().halt();
    // An operator goes by a halt that was judged, and a restore of Kafka may have undone that
    // since.
    boolean commanded =
        writer.isOperator() && (hasUndoneAHalt || (last != null && last.halt().isPresent()));
    if (halt != null && !commanded && (standing == null || !standing.isOfAll())) {
      boolean explained =
          halt.isOfAll()
              ? explainsAll(writer, binding, halt)
              : halt.shards().stream().allMatch(this::explains);
      Oracle.require(explained, "a halt that no fault explains: %s", halt);
    }
    standing = halt;
    halts += halt == null ? 0 : 1;
    boundEpoch = binding.epoch();
    boundBase = binding.history().seqBase();
    chose(boundBase);
    hasLostCatalog = false;
    epochBoot = binding.history().isNew() ? binding.boot() : epochBoot;
  }

  private boolean explains(int shard) {
    return lostShards.containsKey(shard) || (standing != null && standing.covers(shard));
  }

  private boolean explainsAll(Host writer, Catalog.Binding binding, Halt halt) {
    boolean unproved =
        binding.boot() != 1L + database.crashes
            // Beside a shard's halt, it offers no gap.
            && (halt.unproved() != null || standing != null)
            && (writer.foundNoHead || writer.foundNoSlot);
    // A shard that is lost before its epoch has begun takes the epoch with it.
    // So does a source that goes back to before the command, as the first stop has not ended yet.
    boolean predates =
        database.restoredMicros >= 0
            && database.seqBase < binding.history().seqBase()
            && halt.reason().startsWith("the source was restored");
    boolean unbegun = binding.history().isNew() && (standing != null || predates);
    // Only a head shows that a standby from before the epoch descends from the journal's source.
    boolean unlinked =
        writer.foundNoHead
            && database.timeline.forks().containsKey(binding.timeline())
            && Catalog.isOfEarlierEpoch(database.catalogReach, binding.epoch())
            && halt.reason().startsWith("the source was restored");
    return hasLostCatalog || unproved || unbegun || unlinked || database.partedBoot > epochBoot;
  }

  /** The partition has held records of these tables. */
  void damage(Destination place, Set<TableName> tables) {
    damaged.put(place, ++happenings);
    if (place.topic().equals(Broker.PARKED)) {
      tables.forEach(
          table -> damaged.put(new Destination(table.toString(), place.partition()), happenings));
    }
  }

  void mended(TableName table, int shard, long base) {
    mended.put(new OnShard(table, shard), chosenBases.get(base));
  }

  /**
   * Whether a partition that may hold the table's records has lost any since its last fresh copy.
   */
  boolean isDamaged(TableName table, int shard) {
    long since = mended.getOrDefault(new OnShard(table, shard), 0L);
    return Stream.of(table.toString(), "tables")
        .anyMatch(topic -> damaged.getOrDefault(new Destination(topic, shard), 0L) > since);
  }

  /** A restored Kafka has the damage and the halt of its time. */
  Runnable backUp() {
    Runnable mendings = Backups.of(mended, number -> number);
    Halt then = standing;
    long haltsThen = halts;
    boolean lostThen = hasLostCatalog;
    return () -> {
      mendings.run();
      hasUndoneAHalt |= halts > haltsThen;
      standing = then;
      hasLostCatalog |= lostThen;
    };
  }
}
