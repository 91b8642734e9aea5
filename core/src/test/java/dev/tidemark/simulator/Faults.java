package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.simulator.Excuses.Lost;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Injects the kinds of trouble that the seed has switched on. */
final class Faults {
  private enum Kind {
    KILL,
    KILL_ALL,
    PAUSE,
    CUT_FROM_SOURCE,
    CUT_FROM_KAFKA,
    KAFKA_DOWN,
    SOURCE_CRASH,
    LOG_EXPIRY,
    ALTER,
    TRUNCATE,
    RESNAPSHOT,
    PAUSE_COPYING,
    STRAY_READ,
    RESTORE,
    LOSE_JOURNAL,
    LOSE_STAGING,
    LOSE_OUTPUT,
    LOSE_CHECKPOINTS,
    LOSE_CHECKPOINTS_AND_JOURNAL,
    LOSE_BINDING,
    DELETE_TAIL,
    OUTPUT_GOES_BACK,
    RENAME_OR_REFUSE,
    RESTORE_KAFKA,
    REFUSE_WRITES,
    TEAR_COMMITS,
    POWER_LOSS
  }

  private static final double SHARE_OF_KINDS = 0.25;

  /** The kinds that every seed has, for a sweep that is to dwell on them. */
  private static final List<String> ALWAYS = List.of(System.getProperty("faults", "").split(","));

  /** Only the slot shows that Kafka has gone back, so these never meet that. */
  private static final Set<Kind> LOSE_SLOT =
      Set.of(Kind.RESTORE, Kind.LOG_EXPIRY, Kind.RENAME_OR_REFUSE);

  /** The simulated checkpoints do not lose their record of a torn commit. */
  private static final Set<Kind> TOUCH_CHECKPOINTS =
      Set.of(Kind.LOSE_CHECKPOINTS, Kind.LOSE_CHECKPOINTS_AND_JOURNAL, Kind.RESTORE_KAFKA);

  /** These can hide the only commit marker of a torn commit, unless the checkpoints have one. */
  private static final Set<Kind> HIDE_MARKERS =
      Set.of(Kind.DELETE_TAIL, Kind.OUTPUT_GOES_BACK, Kind.REFUSE_WRITES);

  /**
   * These lose nothing, and so may meet a power loss. A second loss could change what a replay
   * makes of log that Kafka has lost before it was confirmed, and nothing would show that.
   */
  private static final Set<Kind> LOSE_NOTHING =
      Set.of(
          Kind.KILL,
          Kind.KILL_ALL,
          Kind.PAUSE,
          Kind.CUT_FROM_SOURCE,
          Kind.CUT_FROM_KAFKA,
          Kind.KAFKA_DOWN,
          Kind.SOURCE_CRASH,
          Kind.ALTER,
          Kind.TRUNCATE,
          Kind.RESNAPSHOT,
          Kind.PAUSE_COPYING,
          Kind.STRAY_READ);

  private final Simulation simulation;
  private final World world;
  private final Database database;
  private final Broker broker;
  private final Excuses excuses;
  private final Host operator = new Host("operator");
  private final List<Kind> kinds = new ArrayList<>();
  private final PowerLosses powerLosses;
  private final int meanGapMillis;
  private Database.Backup backup;
  private Runnable kafkaBackup;
  private long kafkaBackupPos;

  Faults(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.world;
    database = simulation.database;
    broker = simulation.broker;
    excuses = broker.oracle.excuses;
    meanGapMillis = world.pick(List.of(150, 500, 1500));
    for (Kind kind : Kind.values()) {
      if (kind != Kind.POWER_LOSS
          && (world.chance(SHARE_OF_KINDS) || ALWAYS.contains(kind.name()))) {
        kinds.add(kind);
      }
    }
    powerLosses = new PowerLosses(world, database, broker, () -> inject(Kind.KILL_ALL));
    if (world.seed % 17 == 7 || ALWAYS.contains(Kind.POWER_LOSS.name())) {
      kinds.retainAll(LOSE_NOTHING);
      kinds.add(Kind.POWER_LOSS);
    }

    if (database.hasSecrets) {
      moveSecrets();
    }
    backup = database.backUp();
  }

  private void moveSecrets() {
    world.after(
        1 + world.random.nextInt(2000),
        () -> {
          if (world.stormy) {
            simulation.secrets.migrate();
            moveSecrets();
          }
        });
  }

  void schedule() {
    world.after(
        1 + world.random.nextInt(2 * meanGapMillis),
        () -> {
          if (world.stormy && !kinds.isEmpty()) {
            Kind kind = world.pick(kinds);
            world.count("fault " + kind);
            inject(kind);
            schedule();
          }
        });
  }

  private void inject(Kind kind) {
    if (broker.shards.stream()
        .filter(one -> one.tears.isTorn())
        .anyMatch(one ->
            TOUCH_CHECKPOINTS.contains(kind)
                || (HIDE_MARKERS.contains(kind) && !one.tears.isSaved()))) {
      return;
    }

    Host host = world.pick(simulation.nodes).host;
    long until = world.now() + world.random.nextInt(3000);
    Broker.Topics shard = world.pick(broker.shards);
    switch (kind) {
      case KILL -> simulation.replace(host);
      case KILL_ALL -> List.copyOf(simulation.nodes).forEach(node -> simulation.replace(node.host));
      case PAUSE -> host.pausedUntil = until;
      case CUT_FROM_SOURCE -> host.cutFromSourceUntil = until;
      case CUT_FROM_KAFKA -> host.cutFromKafkaUntil = until;
      case KAFKA_DOWN -> broker.downUntil = until;
      case TEAR_COMMITS -> shard.tears.due = 1 + world.random.nextInt(3);
      case SOURCE_CRASH -> database.crash();
      case LOG_EXPIRY -> database.expireLog();
      case ALTER -> simulation.application.alter(world.pick(simulation.setup.names()));
      case TRUNCATE ->
          database
              .find(world.pick(simulation.setup.names()))
              .ifPresent(simulation.application::truncate);
      case RESNAPSHOT ->
          withPlacement(placement -> {
            excuses.askForRepair(placement.table());
            mark(new Mark.Resnapshot(placement));
          });
      case PAUSE_COPYING ->
          withPlacement(placement -> mark(new Mark.Pause(placement, world.chance(0.5))));
      case STRAY_READ -> withPlacement(this::strayRead);
      case RESTORE -> restore();
      case RESTORE_KAFKA -> restoreKafka();
      case POWER_LOSS -> powerLosses.begin();
      case LOSE_JOURNAL -> {
        shard.journal.trim(Long.MAX_VALUE);
        lose(shard, Lost.JOURNAL);
      }
      case LOSE_CHECKPOINTS -> {
        shard.state = null;
        shard.owner += world.chance(0.5) ? 1 : 0;
        lose(shard, Lost.CHECKPOINTS);
      }
      case LOSE_CHECKPOINTS_AND_JOURNAL -> {
        shard.journal.trim(Long.MAX_VALUE);
        lose(shard, Lost.JOURNAL);
        shard.state = null;
        lose(shard, Lost.CHECKPOINTS);
        inject(Kind.KILL_ALL);
      }
      case OUTPUT_GOES_BACK -> {
        lose(shard, Lost.OUTPUT);
        shard.output.forEach(this::goBack);
        noteLostParts(shard.tears);
      }
      case DELETE_TAIL -> {
        shard.output.forEach(this::deleteTail);
        noteLostParts(shard.tears);
        inject(world.pick(List.of(Kind.KILL, Kind.PAUSE)));
      }
      case REFUSE_WRITES -> {
        excuses.refuseWrites();
        TableName table = world.pick(simulation.setup.names());
        List<Destination> events = broker.eventsDestinations();
        Destination refusing =
            events.isEmpty() || world.chance(0.5)
                ? broker.destination(table, world.chance(0.15), 0)
                : world.pick(events);
        broker.refusals.begin(refusing.topic(), until);
      }
      case LOSE_BINDING -> loseBinding();
      case RENAME_OR_REFUSE -> {
        List<TableName> names = simulation.setup.names();
        simulation.application.renameOrRefuse(world.pick(names), world.pick(names));
        if (world.chance(0.3)) {
          database.expireLog();
        }
      }
      case LOSE_STAGING -> {
        lose(shard, Lost.STAGING);
        shard.staging.recreate();
        shard.runs.recreate();
        shard.windows.recreate();
      }
      case LOSE_OUTPUT ->
          withPlacement(placement -> {
            Oracle.LaneId lane = new Oracle.LaneId(placement.table(), 0);
            excuses.expire(placement.table());
            database.recopied.add(placement.table());
            broker.expiredRecords.put(lane, broker.oracle.mirror(lane).records.size() / 2);
          });
    }
  }

  /** Ends what would otherwise last for ever. It repeats, as a gap can swallow a mark. */
  void heal() {
    simulation.application.repairAll();
    mark(new Mark.PauseAll(false));
    world.after(5000, this::heal);
  }

  /** Loses some changes with the log, and may strike once more during the repair. */
  void loseLog() {
    inject(Kind.KILL_ALL);
    world.runUntil(() -> false, world.random.nextInt(500));
    inject(Kind.LOG_EXPIRY);
    world.runUntil(() -> false, world.random.nextInt(4000));
    inject(world.pick(List.of(Kind.KILL_ALL, Kind.SOURCE_CRASH, Kind.KILL, Kind.PAUSE)));
  }

  private void loseBinding() {
    if (broker.binding != null) {
      broker.catalogLost = true;
      excuses.stops.loseCatalog();
    }
  }

  /** Once a part of a torn commit is gone, nothing shows whether consumers have had it. */
  private void noteLostParts(Tears tears) {
    for (Tears.Part part : List.copyOf(tears.parts)) {
      OutputPartition partition = broker.partition(part.in());
      if (partition.log.start() > part.from() || partition.log.end() < part.end()) {
        world.count("torn and lost");
        tears.parts.remove(part);
        tears.lost.add(part);
        excuses.stops.damage(
            part.in(),
            part.records().stream().map(one -> one.id().table()).collect(Collectors.toSet()));
      }
    }
  }

  private void goBack(Destination place, OutputPartition partition) {
    long end = partition.log.end();
    Set<TableName> tables = tablesIn(partition);
    partition.goBack(world.random.nextInt(6));
    if (partition.log.end() < end) {
      excuses.stops.damage(place, tables);
    }
  }

  private void deleteTail(Destination place, OutputPartition partition) {
    excuses.lose(place.partition(), Lost.OUTPUT);
    boolean whole = world.chance(0.3);
    long start = partition.log.end() - (whole ? 0 : world.random.nextInt(3));
    // After an election, nothing shows whether aborted offsets that no owner saw filled a hole.
    boolean hides =
        partition.elections > 1
            && partition.log.get(start - 1).filter(OutputPartition.Stored::aborted).isPresent();
    if (whole || hides || place.topic().equals(Broker.PARKED)) {
      excuses.stops.damage(place, tablesIn(partition));
    }
    if (whole) {
      partition.recreate();
    } else {
      partition.log.trim(start);
    }
  }

  private static Set<TableName> tablesIn(OutputPartition partition) {
    Stream<Oracle.Sent> stored =
        LongStream.range(partition.log.start(), partition.log.end())
            .mapToObj(offset -> partition.log.get(offset).orElseThrow().record());
    return Stream.concat(stored, partition.uncommitted.stream())
        .filter(Objects::nonNull)
        .map(record -> record.id().table())
        .collect(Collectors.toSet());
  }

  private void restore() {
    if (world.chance(0.5)) {
      backup = database.backUp();
      return;
    }
    database.restore(backup);
    if (world.chance(0.3)) {
      database.identity += " replaced";
      database.partedBoot = 1L + database.crashes;
    }
    if (world.chance(0.3)) {
      database.expireLog();
    }
  }

  private void restoreKafka() {
    if (kinds.stream().anyMatch(LOSE_SLOT::contains)) {
      return;
    }
    if (kafkaBackup == null) {
      // An earlier copy is as good as none, and the pipeline would start from nothing.
      boolean begun =
          broker.shards.stream().allMatch(one -> one.report != null && one.report.epoch() > 0);
      kafkaBackup = begun ? Backups.of(broker) : null;
      kafkaBackupPos = database.pos;
      return;
    }
    if (database.confirmedByTail <= kafkaBackupPos) {
      // The slot shows nothing yet, and only an unbroken replay would make the same records again.
      return;
    }
    world.count("Kafka restored");
    inject(Kind.KILL_ALL);
    kafkaBackup.run();
    kafkaBackup = null;
    broker.shards.forEach(shard -> lose(shard, Lost.JOURNAL));
  }

  private void lose(Broker.Topics shard, Lost what) {
    excuses.lose(broker.shards.indexOf(shard), what);
  }

  private void strayRead(Placement placement) {
    world.spawn(operator, () -> new StrayReader(simulation, operator, placement).run());
  }

  private void withPlacement(Consumer<Placement> action) {
    if (!broker.placements().isEmpty()) {
      action.accept(world.pick(broker.placements()));
    }
  }

  private void mark(Mark mark) {
    long txid = database.begin();
    database.log(txid, List.of(log -> log.mark(Slice.of(mark.encode()))));
    database.running.remove(txid);
  }
}
