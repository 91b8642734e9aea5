package dev.tidemark.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.Halts;
import dev.tidemark.follow.journal.History;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.follow.relay.WrongSourceException;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.shard.BlankShard;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts the halted shards blank, or all of them in a new epoch.
 *
 * <p>The halt stays in the catalog until the last step, so a run that is cut short is simply made
 * again. The catalog is written in a {@link Turn}, and a shard only after it was fenced in that. So
 * of two runs at once, only the later has effect, and none ends well if Kafka loses a part of it.
 */
public final class NewEpoch {
  private static final String OWNER = "new-epoch";
  private static final Halt UNFINISHED = Halt.ofAll("a new epoch has been begun, and not finished");

  private final Remains remains;
  private final Catalog catalog;
  private final Session session;
  private final String address;
  private final Survey survey;
  private final LongSupplier wallMillis;

  /** {@code address} is that of the session's source. */
  public NewEpoch(
      Config config, Remains remains, Session session, String address, LongSupplier wallMillis) {
    this.remains = remains;
    this.session = session;
    this.address = address;
    // After a loss of every record only the time is left, and it does no harm if that is ahead.
    this.wallMillis = () -> Math.max(wallMillis.getAsLong(), session.wallMillis());
    catalog = remains.catalog();
    survey = new Survey(config, remains, session);
  }

  public Optional<Halt> halt() {
    return survey.halt();
  }

  /** The binding, if some run has begun and not finished. Each of its steps changes that. */
  Optional<Binding> underWay() {
    return survey.unfinished();
  }

  public Prospect prospect() {
    return prospect(KafkaFate.UNSAID);
  }

  /** Throws if the session's database is not this pipeline's to take. */
  public Prospect prospect(KafkaFate fate) {
    survey.binding().ifPresent(this::requireAdmitted);
    return survey.prospect(fate);
  }

  /** Does what was shown, unless the pipeline's halt has changed since. */
  public void begin(Prospect shown) {
    if (shown.question().isPresent()) {
      if (shown.question().get().equals(Prospect.RUNNING_QUESTION)) {
        stopAll(bindingOf(shown).orElseThrow());
      }
      throw new IllegalStateException(shown.question().get());
    }
    Optional<Binding> last = bindingOf(shown);
    boolean whole = shown.shards().isEmpty();
    if (whole && shown.halt().filter(Halt::isOfAll).isEmpty()) {
      // Only the last step lifts the halt, so no shard is stopped unless all can be taken over.
      fenceAll();
    }
    LeftRowRules leftRows = survey.leftRows();
    // A run that was cut short may have buried the names that it had yet to look for.
    boolean hasRecords = last.filter(bound -> !bound.history().isNew()).isPresent();
    UnfoundPartitions unfound =
        new UnfoundPartitions(leftRows, session.list(), hasRecords ? catalog.tables() : null);
    Binding halted =
        whole
            ? raiseEpoch(last, shown.wentBack() ? Halt.ofAll(Halt.WENT_BACK) : UNFINISHED)
            : requireCompared(last.orElseThrow());
    Turn turn = new Turn(catalog, halted);
    if (whole
        && survey.config().excludesColumns()
        && (last.isEmpty() || shown.wentBack() || catalog.gates().isEmpty())) {
      survey.config().gates().in(turn).noteLoss();
    }
    int count =
        Optional.ofNullable(halted.history().shards())
            .map(Shards::merged)
            .orElseGet(remains::shards);
    List<Integer> shards = whole ? IntStream.range(0, count).boxed().toList() : shown.shards();
    List<ShardProgress> reports = shards.stream().map(this::fence).toList();
    List<LaneProgress> lanes = reports.stream().flatMap(one -> one.lanes().stream()).toList();
    History history = halted.history();
    long stored =
        catalog.tombstones().values().stream()
            .flatMap(dead -> Stream.concat(dead.seqs().stream(), dead.earlySeqs().stream()))
            .reduce(Math.max(history.seqBase(), remains.describedSeq()), Math::max);
    long seqBase = Bases.choose(session::noteSeqBase, lanes, stored, wallMillis.getAsLong());
    Binding based = turn.advance(history.with(seqBase, whole));

    Map<TableName, Shape> shapes = remains.lastShapes();
    Map<TableName, Session.Listing> included = survey.included();
    if (whole && reports.stream().anyMatch(report -> report.epoch() == 0)) {
      exhumeUnended(turn, included.keySet());
    }
    Map<Placement.Id, List<LaneProgress>> allLanes =
        Stream.concat(
                reports.stream(),
                survey.reports().stream().filter(report -> !shards.contains(report.shard())))
            .flatMap(report -> report.lanes().stream())
            .collect(groupingBy(lane -> lane.placement().id()));
    Debts debts =
        new Debts(
            survey.config(),
            catalog.tables(),
            included.keySet(),
            shapes,
            shown.sinks(),
            leftRows,
            allLanes);
    List<ShardProgress> forgotten = catalog.endings();
    List<LaneProgress> unemptied = LostEndings.among(remains, catalog.tables(), reports, forgotten);
    Map<Integer, List<Debt>> byShard = new HashMap<>();
    reports.forEach(report -> byShard.put(report.shard(), debts.of(report, forgotten, unemptied)));
    List<Debt> owed =
        shards.stream().flatMap(shard -> requireNonNull(byShard.get(shard)).stream()).toList();
    Set<TableName> present = new HashSet<>(debts.present());
    owed.forEach(debt -> present.add(debt.capture().name()));
    // A rebuilt catalog takes any table with a last report for buried.
    turn.add(owed.stream().map(debt -> new Catalog.Route(0, debt.capture().placement())).toList());
    LostDealings.restore(turn, lanes, shapes);
    Set<TableName> goingOn = new HashSet<>(debts.present());
    shown.closed().forEach(goingOn::remove);
    owed.forEach(debt -> goingOn.add(debt.capture().name()));
    Endings endings = new Endings(shards, goingOn, shapes, owed);
    turn.confirm();
    if (!shown.absent().isEmpty()) {
      var _ = session.release(shown.absent());
    }
    remains.readoptTopics(
        catalog.tables().values().stream()
            .map(TableRecord::placement)
            .filter(table -> present.contains(table.table()) && shards.containsAll(table.shards()))
            .toList());
    turn.bury(endings.tombstones(catalog.tables().values(), lanes));
    List<LaneProgress> ended =
        Stream.concat(forgotten.stream().flatMap(one -> one.lanes().stream()), lanes.stream())
            .toList();
    recognize(turn, leftRows.ofExistingTables(ended));
    if (whole) {
      unfound.record(turn, ended);
    }
    for (ShardProgress report : reports) {
      try (ShardLog log = remains.openShard(report.shard(), OWNER)) {
        turn.confirm();
        List<Debt> own = requireNonNull(byShard.get(report.shard()));
        log.keepParked(LeftTracks.of(report, forgotten, own));
        BlankShard.commit(
            report,
            log,
            based,
            () -> whole ? 0 : session.heartbeat(),
            endings.lastReports(report),
            own);
      }
    }
    // A Kafka that has this write also has each checkpoint that is found after it.
    turn.confirm();
    for (int shard : shards) {
      try (ShardLog log = remains.openShard(shard, OWNER)) {
        if (!BlankShard.hasBegun(log, seqBase)) {
          throw Turn.overtaken();
        }
      }
    }
    turn.advance(based.history().with(null));
  }

  /**
   * Lifts the halt that was shown, for which nothing is known to be lost. Every table gets a gap.
   * The operator vouches for the source as it is now, though it may have restarted again.
   */
  public void acceptGap(Prospect shown) {
    Halt.Unproved run = shown.unproved();
    Binding binding = bindingOf(shown).orElseThrow();
    new Turn(catalog, binding)
        .bind(binding.with(binding.history().with(null), session.boot(), run.provedPos()));
  }

  /**
   * A rebuilt catalog buries a table for any last report, even one of an earlier epoch or table.
   * Without the shards' reports, only the schemas tell that consumers hold later rows.
   */
  private void exhumeUnended(Turn turn, Set<TableName> present) {
    Set<TableName> unended = remains.unendedTables();
    Set<TableName> staying = new HashSet<>();
    catalog.endings().stream()
        .flatMap(last -> last.lanes().stream())
        .filter(lane ->
            lane.ignoresDrops()
                || (lane.state() == TableState.RETIRED && lane.hasRowsInKeyedSinks()))
        .forEach(lane -> staying.add(lane.placement().table()));
    staying.removeAll(present);
    turn.add(
        catalog.allTombstones().values().stream()
            .map(Tombstone::placement)
            .filter(table -> unended.contains(table.table()) && !staying.contains(table.table()))
            .map(table -> new Catalog.Route(0, table))
            .toList());
  }

  /**
   * A new epoch forgets every relation. The coordinator needs these, to stop a table whose copy
   * would be added to the rows that it has left under its former name.
   */
  private static void recognize(Turn turn, Map<TableName, LaneProgress> renamed) {
    turn.update(
        renamed.keySet(),
        (name, record) -> {
          LaneProgress lane = requireNonNull(renamed.get(name));
          return record == null || !record.placement().id().equals(lane.placement().id())
              ? record
              : record
                  .withRelation(lane.relation())
                  .with(new TableRecord.Admission(lane.relation(), null, record.laneColumns()));
        });
  }

  private Optional<Binding> bindingOf(Prospect shown) {
    Optional<Binding> binding = survey.binding();
    if (!shown.halt().equals(binding.isPresent() ? binding.get().halt() : halt())) {
      throw Turn.overtaken();
    }
    return binding;
  }

  /** The source's note of the epoch outlasts Kafka, and shows a backup of an earlier one. */
  private Binding raiseEpoch(Optional<Binding> last, Halt meanwhile) {
    last.ifPresent(this::requireAdmitted);
    session.setUp();
    int highest =
        survey.reports().stream()
            .mapToInt(ShardProgress::epoch)
            .reduce(Catalog.epochOf(session.noteCatalogReach(0)), Math::max);
    Binding next =
        new Binding(
            address,
            session.identity(),
            Bases.epoch(
                Math.max(highest, last.map(Binding::epoch).orElse(0)), wallMillis.getAsLong()),
            last.map(bound -> bound.revision() + 1).orElse(0),
            0,
            "",
            session.boot(),
            0,
            new History(
                last.map(bound -> bound.history().seqBase()).orElse(0L),
                true,
                meanwhile,
                Shards.of(remains.preparedShards()),
                last.filter(bound -> bound.history().sized()).isPresent(),
                0,
                last.filter(bound -> bound.history().evolves()).isPresent()));
    if (last.isPresent()) {
      new Turn(catalog, last.get()).bind(next);
    } else {
      remains.rebuildCatalog(next);
    }
    // Another run may have rebuilt it, and its epoch may have begun and halted since.
    Binding bound =
        catalog
            .binding()
            .filter(now ->
                now.history().isNew() && now.halt().isPresent() && now.epoch() >= next.epoch())
            .orElseThrow(Turn::overtaken);
    var _ = session.noteCatalogReach(catalog.reach());
    return bound;
  }

  /** Only in a run that a relay has accepted is the present position above all that was emitted. */
  private Binding requireCompared(Binding binding) {
    if (session.boot() != binding.boot()) {
      throw new SourceException(
          "the source has restarted, and no node has read its log since; start one, and try again");
    }
    return binding;
  }

  private void requireAdmitted(Binding binding) {
    if (!binding.admits(address, session.identity())) {
      throw new WrongSourceException(binding.address(), address);
    }
  }

  /** Returns once no shard emits any more. */
  private void stopAll(Binding binding) {
    fenceAll();
    var _ = Halts.raise(catalog, binding, Halt.ofAll(Halt.WENT_BACK));
    fenceAll();
  }

  private void fenceAll() {
    var _ = remains.withShards(0, remains.shards(), OWNER, (shard, _) -> shard);
  }

  private ShardProgress fence(int shard) {
    try (ShardLog log = remains.openShard(shard, OWNER)) {
      log.finishCommit();
      return log.lastReport().orElse(ShardProgress.none(shard));
    }
  }
}
