package dev.tidemark.verify;

import static java.util.Objects.requireNonNull;

import dev.tidemark.cluster.coordinator.tables.ChunkColumns;
import dev.tidemark.control.Control;
import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Carry;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.encoding.FormerShapes;
import dev.tidemark.output.encoding.LatestByKey;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies tables in rounds, until each has a finding. */
public final class Verifier {
  private static final int MAX_ROUNDS = 4;

  /** With many buckets, naming a few wrong rows of a huge table takes little disk. */
  private static final int ROWS_PER_BUCKET = 10_000;

  private static final int MAX_BUCKETS = 1024;

  /** Open transactions seldom matter, so only a round that follows a difference waits them out. */
  static final Duration FIRST_PATIENCE = Duration.ofMillis(500);

  static final String OPEN_TRANSACTION =
      "it seems to differ, but a transaction that is still open in the source may be why";

  private static final int MAX_TALLIES = 64;

  /** A smaller table is read in about a second, and best with no help from an index. */
  private static final int RANGES_FROM_CHUNKS = 32;

  private static final Duration NAP = Duration.ofMillis(250);

  /**
   * All that verifying needs from outside.
   *
   * @param expires whether Kafka is set to delete old records of a table's topic
   * @param strays the partitions of a table's topic that have records and belong to no lane
   * @param pace is told of the bytes read from the source, and may block
   */
  public record Access(
      Control control,
      ProgressView progress,
      TopicReader topics,
      Predicate<Placement> expires,
      Function<Placement, List<Integer>> strays,
      LongConsumer pace,
      Path spillDirectory) {}

  /** A table that has no finding yet. */
  private static final class Open {
    Placement placement;
    final Set<Integer> suspects = new HashSet<>();
    int buckets;
    int rounds;
    long bytes;

    /** Whether ranges have failed for one of its values. */
    boolean mustBeReadWhole;

    /** Whether the digest in progress stands in for records that have expired. */
    boolean byDigest;

    /** What that digest lacks since the table was altered; null unless it is on record. */
    @Nullable Carry carry;

    Open(Placement placement) {
      this.placement = placement;
    }
  }

  private final Access access;
  private final Carries carries;
  private final Duration timeout;
  private final long budgetBytes;
  private final Map<TableName, Open> open = new LinkedHashMap<>();
  private final Map<TableName, Finding> findings = new TreeMap<>();

  /** {@code timeout} bounds each wait: for tables to go live, and for the output to catch up. */
  public Verifier(Access access, Duration timeout, long budgetBytes) {
    this.access = access;
    carries = new Carries(access);
    this.timeout = timeout;
    this.budgetBytes = budgetBytes;
  }

  /**
   * Verifies every captured table that has rows to compare, and names any included one that is not
   * captured in time.
   */
  public List<Finding> verifyAll(
      Predicate<TableName> included, Predicate<TableName> hasOnlyEvents) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Set<TableName> absent = new HashSet<>();
      try (Session session = access.control().connect()) {
        session.list().stream().map(Session.Listing::name).filter(included).forEach(absent::add);
      }
      List<Placement> tables = new ArrayList<>(access.control().tables(List.of()));
      tables.forEach(table -> absent.remove(table.table()));
      tables.removeIf(table -> hasOnlyEvents.test(table.table()));
      if (absent.isEmpty() || System.nanoTime() > deadlineNanos) {
        absent.forEach(name -> conclude(new Finding.Unverified(name, whyNotLive(List.of()))));
        return verify(tables);
      }
      LockSupport.parkNanos(NAP.toNanos());
    }
  }

  /** In order of name. */
  public List<Finding> verify(List<Placement> tables) {
    tables.forEach(table -> open.put(table.table(), new Open(table)));
    while (!open.isEmpty()) {
      awaitLive();
      // Tables that keep rows share the budget, so they go in batches.
      List<Open> batch = new ArrayList<>(open.values());
      batch.removeIf(table -> !table.suspects.isEmpty());
      if (batch.isEmpty()) {
        open.values().stream().limit(MAX_TALLIES).forEach(batch::add);
      }
      if (!batch.isEmpty()) {
        runRound(batch);
      }
    }
    return List.copyOf(findings.values());
  }

  private void awaitLive() {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Open table : List.copyOf(open.values())) {
      List<LaneProgress> lanes = follow(table);
      while (!isLive(table, lanes)
          && !hasStopped(lanes)
          && !isForgotten(table, lanes)
          && System.nanoTime() < deadlineNanos) {
        LockSupport.parkNanos(NAP.toNanos());
        lanes = follow(table);
      }
      if (isForgotten(table, lanes)
          || (failure(lanes).isEmpty()
              && lanes.stream()
                  .anyMatch(lane -> lane.state() == TableState.RETIRED && !lane.leavesRows()))) {
        // It was dropped, and would not have been chosen a moment later.
        open.remove(table.placement.table());
      } else if (!isLive(table, lanes)) {
        conclude(new Finding.Unverified(table.placement.table(), whyNotLive(lanes)));
      }
    }
  }

  private boolean isForgotten(Open table, List<LaneProgress> lanes) {
    return lanes.isEmpty()
        && access.control().tables(List.of()).stream()
            .noneMatch(other -> other.table().equals(table.placement.table()));
  }

  /** Its lanes, which are others once it has moved. */
  private List<LaneProgress> follow(Open table) {
    List<LaneProgress> lanes = access.progress().lanes(table.placement);
    if (isLive(table, lanes)) {
      return lanes;
    }
    Placement latest = access.control().latest(table.placement);
    if (latest.id().equals(table.placement.id())) {
      return lanes;
    }
    table.placement = latest;
    return access.progress().lanes(latest);
  }

  private void runRound(List<Open> batch) {
    Map<TableName, Description> descriptions = describe(batch);
    List<TableAudit> audits = new ArrayList<>();
    try {
      for (Open table : batch) {
        table.rounds++;
        audit(table, descriptions.get(table.placement.table()), budgetBytes / batch.size())
            .ifPresent(audits::add);
      }
      if (audits.isEmpty()) {
        // The next round must see what the nodes have made of the change.
        access.control().apply(List.of(), timeout);
        return;
      }
      boolean confirming = !batch.getFirst().suspects.isEmpty();
      long barrier = new Round(access, timeout).run(audits, confirming ? timeout : FIRST_PATIENCE);
      noteStrays(audits);
      audits.forEach(audit -> judge(audit, barrier, confirming));
    } finally {
      audits.forEach(TableAudit::close);
    }
  }

  /** A consumer that subscribes to the topic gets those records too. */
  private void noteStrays(List<TableAudit> audits) {
    Map<String, List<Integer>> byTopic = new HashMap<>();
    for (TableAudit audit : audits) {
      Placement table = audit.placement();
      for (int partition :
          byTopic.computeIfAbsent(table.topic(), _ -> access.strays().apply(table))) {
        audit
            .flaws()
            .add(
                "partition %d of %s has records that Tidemark did not write; delete them"
                    .formatted(partition, table.topic()));
      }
    }
  }

  private Map<TableName, Description> describe(List<Open> batch) {
    Map<TableName, Description> descriptions = new HashMap<>();
    try (Session session = access.control().connect()) {
      for (Session.Listing listing : session.list()) {
        Optional.ofNullable(open.get(listing.name()))
            .ifPresent(table -> table.bytes = listing.bytes());
      }
      for (Description found :
          session.capture(batch.stream().map(table -> table.placement.table()).toList())) {
        if (found instanceof Description.Usable(Shape shape)) {
          descriptions.put(shape.name(), found);
        }
      }
    }
    return descriptions;
  }

  private Optional<TableAudit> audit(
      Open table, @Nullable Description description, long shareBytes) {
    List<LaneProgress> lanes = access.progress().lanes(table.placement);
    if (!(description instanceof Description.Usable(Shape shape))
        || !isLive(table, lanes)
        || lanes.stream()
            .anyMatch(
                lane -> lane.relation() != shape.relation() || lane.layout() != shape.layout())) {
      retry(table, "the source does not have it as it was captured");
      return Optional.empty();
    }
    long rows = lanes.stream().mapToLong(lane -> lane.digest().rows()).sum();
    if (table.buckets == 0) {
      table.buckets = bucketsFor(rows);
    }
    Capture capture =
        new Capture(shape, table.placement, requireNonNull(lanes.getFirst().settings()), List.of());
    List<FormerShapes> shapes =
        lanes.stream().flatMap(lane -> formerShapes(capture, lane).stream()).toList();
    if (shapes.size() < lanes.size()) {
      retry(
          table, "the schemas topic lacks some of its changes of columns; run tidemark resnapshot");
      return Optional.empty();
    }

    Set<Integer> kept = table.byDigest ? Set.of() : Set.copyOf(table.suspects);
    TableDifference balance =
        new TableDifference(shape, table.buckets, kept, shareBytes, access.spillDirectory());
    CompactedAudit compacted =
        capture.isCompacted() && !table.byDigest
            ? new CompactedAudit(
                capture,
                new LatestByKey(shareBytes / 2, access.spillDirectory()),
                access.expires().test(table.placement))
            : null;
    TableAudit audit =
        new TableAudit(
            capture, lanes, shapes, plan(table, capture, rows), balance, table.byDigest, compacted);
    table.carry = table.byDigest && audit.hasCarry() ? carries.of(audit).orElse(null) : null;
    if (table.carry != null) {
      balance.add(table.carry.digest());
    }
    return Optional.of(audit);
  }

  private SourceRanges.Plan plan(Open table, Capture capture, long rows) {
    long chunks = table.bytes / access.control().chunkBytes();
    List<Integer> columns = ChunkColumns.choose(capture.shape(), Optional.empty());
    // A compacted topic is compared key by key, so a key must stay in its range.
    boolean movesKeys = capture.isCompacted() && !capture.shape().key().containsAll(columns);
    return chunks < RANGES_FROM_CHUNKS || table.mustBeReadWhole || movesKeys
        ? SourceRanges.Plan.WHOLE
        : new SourceRanges.Plan(columns, 1 + rows / chunks, rows);
  }

  private Optional<FormerShapes> formerShapes(Capture capture, LaneProgress lane) {
    return FormerShapes.read(
        access.control().pipeline().schemasReader(),
        new Lane(capture, lane.lane()),
        lane.firstSeq(),
        lane.digest().alterations());
  }

  static int bucketsFor(long rows) {
    return Math.clamp(rows / ROWS_PER_BUCKET, 1, MAX_BUCKETS);
  }

  private void judge(TableAudit audit, long barrier, boolean waitedInFull) {
    TableName name = audit.placement().table();
    Open table = requireNonNull(open.get(name));
    Set<Integer> unequal = audit.balance().unequalBuckets();
    table.mustBeReadWhole |= audit.hasUnplacedValue();
    if (audit.obstacle().isPresent()) {
      retry(table, audit.obstacle().get());
    } else if (!table.byDigest && audit.lacksRecords() && access.expires().test(table.placement)) {
      table.byDigest = true;
      table.buckets = 1;
      table.suspects.clear();
    } else if (audit.isExact()) {
      if (!table.byDigest && audit.hasCarry() && access.expires().test(table.placement)) {
        audit.provedCarry().ifPresent(carry -> carries.store(audit, carry));
      }
      concludeExact(audit, table, Carries.note(table.carry));
    } else if (table.byDigest && table.carry == null && Carries.mayTrust(audit, barrier)) {
      concludeExact(audit, table, Optional.of(carries.trust(audit)));
    } else if (unequal.isEmpty()
        || (audit.sawAllBelow(barrier)
            && (table.suspects.containsAll(unequal) || table.rounds >= MAX_ROUNDS))) {
      if (table.byDigest && !unequal.isEmpty()) {
        audit
            .flaws()
            .add(
                "the digest in progress is not the source's; the rows cannot be named, as old records have expired");
      }
      conclude(audit.balance().differences(audit.flaws()));
    } else if (waitedInFull && !audit.sawAllBelow(barrier)) {
      conclude(new Finding.Unverified(name, OPEN_TRANSACTION));
    } else {
      table.suspects.addAll(unequal);
    }
  }

  private void concludeExact(TableAudit audit, Open table, Optional<String> note) {
    List<String> notes = Stream.concat(audit.notes().stream(), note.stream()).toList();
    conclude(new Finding.Exact(table.placement.table(), audit.sourceRows(), table.byDigest, notes));
  }

  private void retry(Open table, String reason) {
    if (table.rounds >= MAX_ROUNDS) {
      conclude(new Finding.Unverified(table.placement.table(), reason));
    }
  }

  private void conclude(Finding finding) {
    open.remove(finding.table());
    findings.put(finding.table(), finding);
  }

  private static boolean isLive(Open table, List<LaneProgress> lanes) {
    return lanes.size() == table.placement.lanes()
        && lanes.stream().allMatch(lane -> lane.state() == TableState.LIVE);
  }

  private static boolean hasStopped(List<LaneProgress> lanes) {
    return lanes.stream()
        .anyMatch(lane ->
            lane.state() == TableState.FAILED
                || lane.state() == TableState.RETIRED
                || lane.state() == TableState.STREAMING);
  }

  private static Optional<LaneProgress> failure(List<LaneProgress> lanes) {
    return lanes.stream().filter(lane -> lane.state() == TableState.FAILED).findFirst();
  }

  private static String whyNotLive(List<LaneProgress> lanes) {
    if (Ask.awaitsAStop(lanes)) {
      return "it has failed, and tidemark status will say why once all its lanes have stopped";
    }
    if (lanes.stream().anyMatch(lane -> lane.state() == TableState.STREAMING)) {
      return "it has copy = false, so there are no rows to compare";
    }
    return failure(lanes)
        .or(() -> lanes.stream().filter(lane -> lane.state() != TableState.LIVE).findFirst())
        .map(lane ->
            lane.state() == TableState.FAILED
                ? "it has failed: " + lane.error()
                : "it is " + lane.state().name().toLowerCase(Locale.ROOT) + ", not live")
        .orElse("it has not been started");
  }
}
