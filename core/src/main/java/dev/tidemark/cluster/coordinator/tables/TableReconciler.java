package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps the captured tables the same as the source's included ones. Whatever goes wrong with a
 * table later makes its merger freeze it as pending, so this one path starts every copy and repair.
 * Close it once a step has thrown.
 */
public final class TableReconciler implements AutoCloseable {
  public static final long INTERVAL_MILLIS = 200;
  private static final long LIST_MILLIS = 1000;
  private static final int BATCH_TABLES = 200;

  private final Session session;
  private final Config config;
  private final ProgressView progress;
  private final Catalog catalog;
  private final TableTopics topics;
  private final Placements placements;
  private final Cooldowns cooldowns;
  private final MarkChooser markChooser;
  private final FingerprintScanner fingerprintScanner;
  private final StartMarkGuard starts;
  private final DecisionWriter decisionWriter;
  private final DroppedTableCleaner droppedTableCleaner;
  private final boolean forgetsDroppedTables;
  private final Map<TableName, Listing> included = new TreeMap<>();
  private ExclusionGuard exclusions;
  private long nextListMillis = Long.MIN_VALUE;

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
    cooldowns = new Cooldowns(progress);
    markChooser = new MarkChooser(config, placements::isRouted);
    fingerprintScanner = new FingerprintScanner(session);
    starts = new StartMarkGuard(session);
    decisionWriter =
        new DecisionWriter(session, placements, topics, fingerprintScanner, cooldowns, starts);
    droppedTableCleaner = new DroppedTableCleaner(session, catalog, progress, shards);
    // A consumer that was written before 0.4.0 knows of a table only while the reports list it.
    forgetsDroppedTables =
        config.output().forgetDroppedTables().orElseGet(() -> !catalog.predatesTombstones());
    exclusions = ExclusionGuard.among(config, List.of());
  }

  public void step(long nowMillis) {
    cooldowns.release(nowMillis);
    if (nowMillis < nextListMillis && cases().isEmpty()) {
      return;
    }
    nextListMillis = nowMillis + LIST_MILLIS;
    included.clear();
    // Before the list, so that a placed table which is not in it must be gone.
    placements.refresh();
    List<Listing> listed = session.list();
    exclusions = ExclusionGuard.among(config, listed);
    for (Listing table : listed) {
      if (config.includes(table.name())) {
        included.put(table.name(), table);
      }
    }
    boolean firstTables = placements.isNew();
    starts.listed(firstTables ? included.keySet() : List.of(), placements.all(), progress);
    placements.place(included.values(), config, exclusions.trusts(firstTables));
    retire(listed, nowMillis);
    hear(inOrder(cases()), nowMillis);
    fingerprintScanner.step(included.values(), nowMillis);
    if (forgetsDroppedTables) {
      droppedTableCleaner.step(listed, nowMillis).forEach(markChooser::forget);
    }
  }

  private List<PendingTable> cases() {
    List<PendingTable> cases = new ArrayList<>();
    for (Listing table : included.values()) {
      Placement placement = placements.of(table.name());
      if (placement != null && !cooldowns.held(table.name())) {
        List<LaneProgress> lanes = progress.lanes(placement);
        RequiredAction need =
            RequiredAction.of(table, lanes, config.settings(table.name(), table.parents(), lanes));
        if (need == RequiredAction.AUDIT && topics.refusal(placement).isPresent()) {
          need = RequiredAction.RETRY;
        }
        if (need != RequiredAction.NOTHING
            && !(need == RequiredAction.AUDIT && markChooser.audited(table.name()))) {
          cases.add(new PendingTable(table, placement, lanes, need));
        }
      }
    }
    return cases;
  }

  /** Kafka makes only a few hundred topics a second, and the largest tables take the longest. */
  private static List<PendingTable> inOrder(List<PendingTable> cases) {
    cases.sort(Comparator.comparingLong(table -> -table.listing().bytes()));
    cases.sort(Comparator.comparing(table -> table.need() == RequiredAction.AUDIT));
    return cases;
  }

  private void retire(List<Listing> listed, long nowMillis) {
    List<Decision> decisions = new ArrayList<>();
    List<TableName> released = new ArrayList<>();
    for (Placement placement : placements.all()) {
      TableName name = placement.table();
      if (!included.containsKey(name) && !cooldowns.held(name)) {
        List<LaneProgress> lanes = progress.lanes(placement);
        boolean dropped = config.includes(name);
        if (RequiredAction.mustRetire(lanes)
            || (!dropped && lanes.stream().anyMatch(lane -> lane.state() == TableState.FAILED))) {
          Mark mark =
              new Mark.Retire(
                  placement,
                  PendingTable.basis(lanes),
                  PendingTable.written(lanes),
                  dropped && !keepsRows(lanes, listed));
          decisions.add(new Decision(placement, mark, LIST_MILLIS));
          if (!dropped) {
            released.add(name);
          }
        }
      }
    }
    // First, so that a successor, which goes by the lanes, cannot miss it.
    if (!released.isEmpty()) {
      session.release(released);
    }
    decisionWriter.publish(decisions, nowMillis);
  }

  /** A table that was only renamed emits its rows again under the new name, so it keeps none. */
  private static boolean keepsRows(List<LaneProgress> lanes, List<Listing> listed) {
    return lanes.stream()
        .filter(LaneProgress::keepsOnDrop)
        .anyMatch(lane -> listed.stream().noneMatch(table -> table.relation() == lane.relation()));
  }

  /** Describes one batch while Kafka creates the topics of the batches before it. */
  private void hear(List<PendingTable> cases, long nowMillis) {
    // Until a relay has bound the source, nothing reads its log.
    Optional<Catalog.Binding> binding = cases.isEmpty() ? Optional.empty() : catalog.binding();
    if (binding.isEmpty()) {
      return;
    }
    for (int from = 0; from < cases.size(); from += BATCH_TABLES) {
      List<PendingTable> batch = cases.subList(from, Math.min(cases.size(), from + BATCH_TABLES));
      topics.expect(batch.stream().map(PendingTable::listing).toList());
      decisionWriter.file(rule(batch, binding.get().epoch()), nowMillis);
    }
    decisionWriter.finish(nowMillis);
  }

  private List<Decision> rule(List<PendingTable> batch, int epoch) {
    Map<TableName, Description> descriptions =
        StartMarkGuard.describe(session, batch.stream().map(PendingTable::name).toList());
    return batch.stream()
        .map(table ->
            markChooser.rule(
                table,
                descriptions.getOrDefault(table.name(), new Description.Dropped()),
                epoch,
                exclusions))
        .toList();
  }

  @Override
  public void close() {
    session.close();
  }
}
