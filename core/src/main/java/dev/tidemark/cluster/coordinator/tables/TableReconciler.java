package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.Halts;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the captured tables the same as the source's included ones. Whatever goes wrong with a
 * table later makes its merger freeze it as pending, so this one path starts every copy and repair.
 * Close it once a step has thrown.
 */
public final class TableReconciler implements AutoCloseable {
  public static final long INTERVAL_MILLIS = 200;
  private static final long LIST_MILLIS = 1000;

  /** Each batch waits for four replicated writes to the catalog, and a dozen reads of it. */
  private static final int BATCH_TABLES = 500;

  /**
   * Of many tables, the first look starts so many of the largest, and each later look four times as
   * many. A large table that is not due at first, as one of its shards has yet to report, then need
   * not wait for thousands of small ones. See journal/bugs/largest-table-started-last.md.
   */
  private static final int FIRST_TABLES = 25;

  /** About how many start in a second beside writers. See journal/writers-tail.md. */
  private static final int STARTS_PER_SECOND = 100;

  /** A look goes through every table, so with thousands it comes less often than the steps. */
  private static final int TABLES_PER_MILLI = 4;

  private final Session session;
  private final Config config;
  private final ProgressView progress;
  private final Catalog catalog;
  private final TableTopics topics;
  private final Placements placements;
  private final CatalogWitness witness;
  private final GateKeeper gateKeeper;
  private final Cooldowns cooldowns;
  private final MarkChooser markChooser;
  private final FingerprintScanner fingerprintScanner;
  private final StartMarkGuard starts;
  private final int shards;
  private final Sightings sightings;
  private final Departures departures;
  private final Moves moves;
  private final DecisionWriter decisionWriter;
  private final DroppedTableCleaner droppedTableCleaner;

  private final Map<TableName, Listing> included = new TreeMap<>();
  private Map<Long, Listing> existing = Map.of();
  private Set<Long> releasedRelations = Set.of();
  private List<TableName> names = List.of();
  private Token listedAfter = new Token(0, List.of());

  /** As of the last look; null if no table is to have an events topic. */
  private @Nullable ParentsEvents parentsEvents;

  private boolean hasListed;
  private boolean evolves;
  private long nextListMillis = Long.MIN_VALUE;
  private long nextLookMillis = Long.MIN_VALUE;
  private int tablesOfNextLook = FIRST_TABLES;

  /** The source must have been set up. */
  public TableReconciler(
      Session session,
      Config config,
      int shards,
      Catalog catalog,
      ProgressView progress,
      TableTopics topics) {
    this.session = session;
    this.config = config;
    this.progress = progress;
    this.catalog = catalog;
    this.topics = topics;
    placements = new Placements(catalog, shards);
    witness = new CatalogWitness(session, catalog);
    cooldowns = new Cooldowns(progress);
    markChooser =
        new MarkChooser(
            config,
            placements::isRouted,
            relation -> existing.containsKey(relation),
            session::tellsPages);
    fingerprintScanner = new FingerprintScanner(session);
    starts = new StartMarkGuard(session, placements::isFirst);
    this.shards = shards;
    sightings = new Sightings(session, progress);
    departures = new Departures(placements, progress, sightings);
    moves = new Moves(placements, progress, sightings, departures, this::retirements, shards);
    decisionWriter =
        new DecisionWriter(
            session,
            placements,
            topics,
            fingerprintScanner,
            cooldowns,
            starts,
            moves,
            this::redirect);
    droppedTableCleaner = new DroppedTableCleaner(session, catalog, progress, shards);

    gateKeeper =
        new GateKeeper(
            session,
            config,
            catalog,
            () -> IntStream.range(0, shards).mapToLong(progress::pos).max().orElseThrow());
  }

  public void step(long nowMillis) {
    step(nowMillis, _ -> {}, _ -> {});
  }

  /**
   * If there are many tables to start, it calls {@code rest} as {@link Session#capture(List,
   * Consumer)} does. It first gives {@code starting} the bytes a second at which they are read as
   * fast as they start. A look that finds few to start gives it zero.
   */
  public void step(long nowMillis, Consumer<Duration> rest, LongConsumer starting) {
    if (nowMillis < nextLookMillis) {
      return;
    }
    nextLookMillis = nowMillis + Math.min(included.size() / TABLES_PER_MILLI, LIST_MILLIS);
    cooldowns.release(nowMillis);
    starts.refresh();
    if (nowMillis < nextListMillis
        && !moves.areDue()
        && !gateKeeper.hasNews()
        && pendingTables().isEmpty()) {
      return;
    }
    nextListMillis = nowMillis + LIST_MILLIS;
    // It is read first, so that the source is told of all that it says.
    Optional<Catalog.Binding> binding = requireBoundSource();
    long seqBase = binding.map(bound -> bound.history().seqBase()).orElse(0L);
    evolves = binding.filter(bound -> bound.history().evolves()).isPresent();
    witness.compare();
    included.clear();
    // A table is placed only once it exists. So if the placements are read before the source's
    // list, a placed table that is not in the list must be gone.
    placements.refresh();
    gateKeeper.refresh();
    CatalogSight sight = new CatalogSight(session);
    starts.listsAfter(sight.token());
    listedAfter = sight.token();
    List<Listing> listed = session.list();
    existing = listed.stream().collect(Collectors.toMap(Listing::relation, table -> table));
    names = listed.stream().map(Listing::name).toList();
    for (Listing table : listed) {
      if (config.includes(table.name())) {
        included.put(table.name(), table);
      }
    }
    sightings.listed(included);
    // A pipeline that began with no table is running by the time that one comes.
    boolean first = placements.isNew() && !hasListed;
    placements.place(
        included.values(), table -> first || mayBePlaced(table), config, first, this::isTrusted);
    hasListed = true;
    placements.exhume(progress);
    placements.recognize(
        listed.stream().filter(table -> !included.containsKey(table.name())).toList());
    placements.clearSuspects(progress);
    UpgradedLeaves.confirm(included.values(), placements, session);

    gateKeeper.step(listed, placements::isRouted, this::mayBeJudged, this::firstNames);
    move(listed, seqBase, nowMillis);
    retire(nowMillis);
    releaseRenamed(listed);
    reserveEventsTopics();
    List<PendingTable> pending = pendingTables();
    pending.removeIf(table -> sight.isBehind(table.lanes()));
    starting.accept(pending.size() > BATCH_TABLES ? startingBytesPerSecond() : 0);
    hear(inOrder(pending), binding, sight, rest, nowMillis);
    fingerprintScanner.step(included.values());
    droppedTableCleaner.step(listed, nowMillis).forEach(markChooser::forget);
  }

  /** It goes by all tables, as the largest are the likeliest not to be due yet. */
  private long startingBytesPerSecond() {
    double meanBytes = included.values().stream().mapToLong(Listing::bytes).average().orElse(0);
    return Math.max(1, (long) (meanBytes * STARTS_PER_SECOND));
  }

  /** The relay comes first, as it knows the parents that a table was made with. */
  private boolean mayBePlaced(Listing table) {
    return !config.topics().dependsOnParents()
        || IntStream.range(0, shards)
            .anyMatch(shard -> sightings.isReported(table, List.of(shard)));
  }

  /** Whether a new table's rows may reach the journal before anybody has looked at it. */
  private boolean isTrusted(TableName table) {
    return !gateKeeper.excludesAny() && config.doubt(table, () -> names).isEmpty();
  }

  /** Only a report from after the list shows whether a gap has hidden who took a first name. */
  private boolean mayBeJudged(Listing table) {
    Placement placement = placements.of(table.name());
    return placement == null
        || !placements.isFirst(table.name())
        || placements.isRouted(table.relation())
        || sightings.isReported(table, placement.shards());
  }

  /** After a lost history or a gap, tables only seem to be the first: some may be later ones. */
  private Set<TableName> firstNames() {
    boolean lost =
        catalog.binding().filter(bound -> bound.history().seqBase() > 0).isPresent()
            || progress.reports(shards).anyMatch(report -> report.gap() != null);
    return catalog.tables().values().stream()
        .filter(table -> !lost && table.first())
        .filter(table ->
            progress.lanes(table.placement()).stream().allMatch(lane -> lane.layout() == 0))
        .filter(table -> table.tombstone() == null)
        .map(TableRecord::name)
        .collect(Collectors.toSet());
  }

  private void move(List<Listing> listed, long seqBase, long nowMillis) {

    departures.look(listed);
    Families families = families();
    MovePlanner planner = new MovePlanner(config, shards, families, progress, existing);
    moves.plan(included.values(), planner, seqBase);
    decisionWriter.publish(moves.finish(cooldowns), nowMillis);
  }

  private TopicKeys topicKeys() {
    return new TopicKeys(config, catalog.keyedTopics(), placements.records(), progress);
  }

  private Families families() {
    return new Families(config, shards, placements.records());
  }

  /**
   * The catalog's ids are those of the bound database. Either the relay has yet to meet a replaced
   * source, or this session is still on the former one, which only a new session can tell.
   */
  private Optional<Catalog.Binding> requireBoundSource() {
    Optional<Catalog.Binding> binding = catalog.binding();
    binding.ifPresent(bound -> Halts.heed(bound, Halt::isOfAll));
    if (binding.filter(bound -> !bound.identity().equals(session.identity())).isPresent()) {
      throw new SourceException("the relay and the coordinator are on different databases");
    }
    return binding;
  }

  private void reserveEventsTopics() {
    if (config.eventsTopics().areWanted()) {
      ParentsEvents events = new ParentsEvents(config, shards, families());
      parentsEvents = events;
      List<TableRecord> revised = new ArrayList<>();
      for (Listing table : included.values()) {
        TableRecord record = placements.record(table.name());
        if (record != null && placements.of(table.name()) != null) {
          TableRecord own = config.reservingEvents(record, table.parents());
          revised.add(record.leaving() == null ? own : events.reserving(own, table.parents()));
        }
      }
      placements.offer(revised);
    }
  }

  /** For the lanes that a move gives this table. */
  private Optional<Redirect> redirect(Capture table) {
    TableRecord record = placements.record(table.name());
    return parentsEvents == null || record == null
        ? Optional.empty()
        : parentsEvents.ofNewLanes(record, table.shape().parents());
  }

  private List<PendingTable> pendingTables() {
    List<PendingTable> pendingTables = new ArrayList<>();
    for (Listing table : included.values()) {
      TableRecord record = placements.record(table.name());
      Placement placement = placements.of(table.name());
      Optional<List<LaneProgress>> due =
          placement == null ? Optional.empty() : cooldowns.lanesIfDue(placement);
      if (record != null && placement != null && due.isPresent()) {
        List<LaneProgress> lanes = due.get();
        RequiredAction need =
            RequiredAction.of(
                table, lanes, config.settings(table.name(), table.parents(), lanes, evolves));
        if (need == RequiredAction.AUDIT
            && !lanes.stream().allMatch(lane -> config.hasItsEvents(lane, table.parents()))) {
          need = lanes.getFirst().usesItsTopic() ? RequiredAction.REDIRECT : RequiredAction.START;
        }
        if (need == RequiredAction.AUDIT
            && ((lanes.getFirst().usesItsTopic() && topics.refusal(placement).isPresent())
                || gateKeeper.objects(table.relation()))) {
          need = RequiredAction.RETRY;
        }
        if (need != RequiredAction.NOTHING
            && !moves.holds(table.name(), lanes)
            && !gateKeeper.awaits(table.relation())
            && !starts.holds(table.name(), lanes)
            && !(need == RequiredAction.AUDIT && markChooser.audited(table, lanes))) {
          pendingTables.add(new PendingTable(table, record, lanes, need));
        }
      }
    }
    return pendingTables;
  }

  /**
   * Kafka makes only a few hundred topics a second, and the largest tables take the longest.
   * Repairs begin with the smallest, as a shard scans one table at a time.
   */
  private static List<PendingTable> inOrder(List<PendingTable> pendingTables) {
    pendingTables.sort(
        Comparator.comparingLong(
            table -> (PendingTable.written(table.lanes()) ? 1 : -1) * table.listing().bytes()));
    pendingTables.sort(Comparator.comparing(table -> table.need() == RequiredAction.AUDIT));
    return pendingTables;
  }

  private Retirements retirements() {
    return new Retirements(config, existing, listedAfter);
  }

  private void retire(long nowMillis) {
    List<Decision> decisions = new ArrayList<>();
    List<TableName> released = new ArrayList<>();
    Retirements retirements = retirements();
    for (Placement placement : placements.all()) {
      TableName name = placement.table();
      if (included.containsKey(name) || cooldowns.held(placement) || departures.holds(placement)) {
        continue;
      }
      List<LaneProgress> lanes = progress.lanes(placement);
      TableRecord record = placements.record(name);
      if (record != null && !moves.holds(name, lanes)) {
        retirements
            .choose(record, lanes)
            .ifPresent(mark -> {
              decisions.add(new Decision(placement, mark, LIST_MILLIS));
              if (!config.includes(name)) {
                released.add(name);
              }
            });
      }
    }
    // A successor would take a retired lane for one whose table has been released. So the tables
    // are released before the marks that retire them are written.
    if (!released.isEmpty()) {
      session.release(released);
    }
    decisionWriter.publish(decisions, nowMillis);
  }

  /** A captured table that has gone to a name which is not included must not be logged either. */
  private void releaseRenamed(List<Listing> listed) {
    List<Listing> outside =
        listed.stream()
            .filter(table -> !included.containsKey(table.name()))
            .filter(table -> placements.hadOtherName(table.relation(), table.name()))
            .toList();
    List<TableName> fresh =
        outside.stream()
            .filter(table -> !releasedRelations.contains(table.relation()))
            .map(Listing::name)
            .toList();
    if (!fresh.isEmpty()) {
      session.release(fresh);
    }
    releasedRelations = outside.stream().map(Listing::relation).collect(Collectors.toSet());
  }

  /** Describes one batch while Kafka creates the topics of the batches before it. */
  private void hear(
      List<PendingTable> pendingTables,
      Optional<Catalog.Binding> binding,
      CatalogSight sight,
      Consumer<Duration> rest,
      long nowMillis) {
    // Until the journal has begun its epoch, mergers pass over the log. The source is told of that
    // beginning before any start, so a Kafka that goes back to before it cannot pass for new.
    if (pendingTables.isEmpty() || binding.isEmpty() || binding.get().history().isNew()) {
      return;
    }
    int pending = pendingTables.size();
    int count = pending > BATCH_TABLES ? Math.min(pending, tablesOfNextLook) : pending;
    tablesOfNextLook = count < pending ? 4 * count : FIRST_TABLES;
    for (int from = 0; from < count; from += BATCH_TABLES) {
      List<PendingTable> batch = pendingTables.subList(from, Math.min(count, from + BATCH_TABLES));
      topics.expect(batch.stream().map(PendingTable::listing).toList());
      decisionWriter.file(choose(batch, sight, binding.get(), rest), nowMillis);
    }
    decisionWriter.finish(nowMillis);
  }

  private List<Decision> choose(
      List<PendingTable> batch,
      CatalogSight sight,
      Catalog.Binding binding,
      Consumer<Duration> rest) {
    ToldShapes told = new ToldShapes(topics);
    Dealings dealings =
        new Dealings(
            config, placements, session, told, topicKeys(), binding.history().seqBase() > 0, batch);

    Map<TableName, Description> descriptions =
        StartMarkGuard.byName(
            session.capture(batch.stream().map(PendingTable::name).toList(), rest));

    Families families = families();
    FamilyBarrier barrier =
        new FamilyBarrier(placements, families, departures, progress, sightings, sight);
    List<PendingTable> steady = dealings.record(descriptions);
    TopicKeys keys = topicKeys();
    LeftRows leftRows = new LeftRows(placements, progress);
    return steady.stream()
        .map(table -> {
          Description description =
              gateKeeper.review(
                  table.listing().relation(),
                  descriptions.getOrDefault(table.name(), new Description.Dropped()));
          if (table.streams(config)) {
            // The other reviews guard its own topic.
            return markChooser.choose(table, description, binding, () -> names);
          }
          Decision decision =
              markChooser.choose(
                  table,
                  leftRows.review(
                      table, keys.review(table, families.review(table, description)), config),
                  binding,
                  () -> names);
          return barrier.review(table, decision);
        })
        .toList();
  }

  @Override
  public void close() {
    session.close();
  }
}
