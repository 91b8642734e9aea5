package dev.tidemark.recovery;

import static java.util.Objects.requireNonNull;

import dev.tidemark.cluster.coordinator.tables.NewTablePlacer;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.History;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.follow.relay.WrongSourceException;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.Verdict;
import dev.tidemark.merge.shard.BlankShard;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Question;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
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
    if (shown.asksAboutKafka()) {
      throw new IllegalStateException(Prospect.KAFKA_QUESTION);
    }
    Optional<Binding> last = bindingOf(shown);
    Doubts doubts = survey.doubts();
    boolean whole = shown.shards().isEmpty();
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
    List<ShardProgress> fenced = shards.stream().map(this::fence).toList();
    Undone undone = survey.undone(doubts);
    List<ShardProgress> reports = fenced.stream().map(undone::in).toList();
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
    if (whole && fenced.stream().anyMatch(report -> report.epoch() == 0)) {
      exhumeUnended(turn, included.keySet());
    }
    if (shown.wentBack() && whole) {
      placeForgotten(turn);
    }
    if (whole && !doubts.hasItsSource()) {
      exhume(turn, included.keySet(), Set.copyOf(undone.tables()));
    }
    Debts debts =
        new Debts(
            survey.config(), catalog.tables(), included.keySet(), shapes, shown.wentBack(), doubts);
    List<ShardProgress> forgotten = catalog.endings();
    List<Debt> owed =
        reports.stream().flatMap(report -> debts.of(report, forgotten).stream()).toList();
    Set<TableName> present = new HashSet<>(debts.present());
    owed.forEach(debt -> present.add(debt.capture().name()));
    // A rebuilt catalog takes any table with a last report for buried.
    turn.add(owed.stream().map(debt -> new Catalog.Route(0, debt.capture().placement())).toList());
    recordQuestions(turn, owed, seqBase);
    LostDealings.restore(turn, lanes, shapes);
    Endings endings = new Endings(shards, present, shapes, owed);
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
    Leftovers leftovers =
        new Leftovers(
            doubts, last.map(Binding::epoch).orElse(fenced.getFirst().epoch()), catalog.tables());
    for (ShardProgress report : reports) {
      List<Lane> ended = endings.lastReports(report);
      List<ShardProgress> past =
          Stream.concat(
                  forgotten.stream().filter(one -> one.shard() == report.shard()),
                  ended.stream().map(lane -> requireNonNull(lane.lastReport())))
              .toList();
      try (ShardLog log = remains.openShard(report.shard(), OWNER)) {
        turn.confirm();
        log.keepParked(Leftovers.keptTracks(past, report));
        BlankShard.commit(
            report,
            log,
            based,
            () -> whole ? 0 : session.heartbeat(),
            ended,
            debts.of(report, forgotten),
            leftovers.among(past, owed));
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
   * A sink may hold keys of a table that Kafka has wholly forgotten, so that needs a debt too. One
   * that is left out now may have been captured then, if it is still fit for that.
   */
  private void placeForgotten(Turn turn) {
    Config config = survey.config();
    List<Session.Listing> keyed =
        session.list().stream()
            .filter(table -> !config.table(table.name()).format().hasTruncate())
            .toList();
    List<Long> leftOut =
        keyed.stream()
            .filter(table -> !config.includes(table.name()))
            .map(Session.Listing::relation)
            .toList();
    Set<TableName> fit =
        session.shapes(leftOut).stream().map(Shape::name).collect(Collectors.toSet());
    new NewTablePlacer(config, turn, remains.shards())
        .place(
            keyed.stream()
                .filter(table -> config.includes(table.name()) || fit.contains(table.name()))
                .toList());
  }

  /**
   * A rebuilt catalog buries a table for any last report, even one of an earlier epoch or table.
   * Without the shards' reports, only the schemas tell that consumers hold later rows.
   */
  private void exhumeUnended(Turn turn, Set<TableName> present) {
    Set<TableName> unended = remains.unendedTables();
    Set<TableName> kept = new HashSet<>();
    catalog.endings().stream()
        .flatMap(last -> last.lanes().stream())
        .filter(LaneProgress::keepsOnDrop)
        .forEach(lane -> kept.add(lane.placement().table()));
    kept.removeAll(present);
    turn.add(
        catalog.allTombstones().values().stream()
            .map(Tombstone::placement)
            .filter(table -> unended.contains(table.table()) && !kept.contains(table.table()))
            .map(table -> new Catalog.Route(0, table))
            .toList());
  }

  /** A restore can undo a kept table, or bring back one whose rows no truncate would take away. */
  private void exhume(Turn turn, Set<TableName> present, Set<TableName> undone) {
    turn.add(
        catalog.allTombstones().values().stream()
            .filter(dead -> {
              TableName name = dead.placement().table();
              return undone.contains(name)
                  || (dead.leavesRows()
                      && present.contains(name)
                      && !survey.config().table(name).format().hasTruncate());
            })
            .map(dead -> new Catalog.Route(0, dead.placement()))
            .toList());
  }

  private static void recordQuestions(Turn turn, List<Debt> owed, long seqBase) {
    Map<TableName, List<Question>> questions = new TreeMap<>();
    for (Debt debt : owed) {
      if (debt.verdict() == Verdict.VANISHED || debt.verdict() == Verdict.REPLACED) {
        questions
            .computeIfAbsent(debt.capture().name(), _ -> new ArrayList<>())
            .add(
                new Question(
                    debt.capture().placement(), seqBase, debt.verdict() == Verdict.REPLACED));
      }
    }
    turn.update(
        questions.keySet(),
        (name, last) ->
            last == null
                ? null
                : requireNonNull(questions.get(name)).stream()
                    .reduce(last, TableRecord::asking, (_, later) -> later));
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
                null));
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

  private ShardProgress fence(int shard) {
    try (ShardLog log = remains.openShard(shard, OWNER)) {
      log.finishCommit();
      return log.lastReport().orElse(ShardProgress.none(shard));
    }
  }
}
