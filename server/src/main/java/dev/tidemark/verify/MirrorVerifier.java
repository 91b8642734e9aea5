package dev.tidemark.verify;

import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Bookmark;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.control.Control;
import dev.tidemark.mirror.MirrorSnapshot;
import dev.tidemark.mirror.TableStatus;
import dev.tidemark.mirror.Target;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.TableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a mirror's tables equal the source's, while both change.
 *
 * <p>The mirror is read first, under one snapshot with its bookmark, and the source after that. Of
 * the changes beyond the bookmark, it adds those that the source's read saw. No older record is
 * needed, and nothing that the mirror says of its rows is taken on trust.
 */
public final class MirrorVerifier {
  private static final int MAX_ROUNDS = 6;
  private static final int TABLES_PER_ROUND = 200;
  private static final Duration NAP = Duration.ofMillis(100);

  /** A mirror that has been away for longer is not waited for. */
  private static final Duration RESTART = Duration.ofSeconds(10);

  private static final String OWN_ROWS =
      "only its own rows were compared; any children by INHERITS are not under it in the mirror";

  /** A table that has no finding yet. */
  private static final class Open {
    final Session.Listing listing;
    final Set<Integer> suspects = new HashSet<>();
    int rounds;

    Open(Session.Listing listing) {
      this.listing = listing;
    }

    String name() {
      return listing.name().toString();
    }
  }

  private final Verifier.Access access;
  private final Target target;
  private final Duration timeout;
  private final long budgetBytes;
  private final Map<TableName, Open> open = new LinkedHashMap<>();
  private final Map<TableName, Finding> findings = new TreeMap<>();
  private List<String> selection = List.of();
  private long sawMirrorNanos = System.nanoTime();

  /** {@code timeout} bounds each wait: for tables to be exact, and for the mirror to catch up. */
  public MirrorVerifier(Verifier.Access access, Target target, Duration timeout, long budgetBytes) {
    this.access = access;
    this.target = target;
    this.timeout = timeout;
    this.budgetBytes = budgetBytes;
  }

  /** Verifies those of the included tables that the mirror was last asked for. */
  public List<Finding> verifyAll(Predicate<TableName> included) {
    return verifyListed(table ->
        included.test(table.name())
            && (selection.isEmpty()
                || selection.contains(table.name().toString())
                || rootOf(table).isPresent()));
  }

  public List<Finding> verify(Collection<TableName> tables) {
    return verifyListed(table -> tables.contains(table.name()));
  }

  private List<Finding> verifyListed(Predicate<Session.Listing> wanted) {
    try (MirrorSnapshot mirror = snapshot(List.of())) {
      selection = mirror.selection();
    }
    try (Session session = access.control().connect()) {
      session.list().stream()
          .filter(wanted)
          .forEach(table -> open.put(table.name(), new Open(table)));
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!open.isEmpty()) {
      List<Open> batch = open.values().stream().limit(TABLES_PER_ROUND).toList();
      boolean isRetry = batch.stream().anyMatch(table -> table.rounds > 0);
      deadlineNanos = isRetry ? System.nanoTime() + timeout.toNanos() : deadlineNanos;
      runRound(batch, deadlineNanos);
    }
    return List.copyOf(findings.values());
  }

  private void runRound(List<Open> batch, long deadlineNanos) {
    Map<String, MirrorAudit> audits = new LinkedHashMap<>();
    try {
      Optional<Bookmark> bookmark = readMirror(batch, deadlineNanos, audits);
      if (audits.isEmpty()) {
        return;
      }
      boolean confirming = batch.stream().anyMatch(table -> !table.suspects.isEmpty());
      long barrier;
      try (Session session = access.control().connect()) {
        barrier = Round.awaitBarrier(session, confirming ? timeout : Verifier.FIRST_PATIENCE);
      }
      readSource(audits.values());
      bookmark.ifPresent(saved -> addChangesSince(saved, audits));
      audits.values().forEach(audit -> judge(audit, barrier, confirming, bookmark.isPresent()));
    } finally {
      audits.values().forEach(MirrorAudit::close);
    }
  }

  /**
   * Begins an audit of each table that can have one. Returns the bookmark if the mirror has caught
   * up, and else its tables are judged as they are.
   */
  private Optional<Bookmark> readMirror(
      List<Open> batch, long deadlineNanos, Map<String, MirrorAudit> audits) {
    long present = present();
    try (MirrorSnapshot mirror = awaitMirror(batch, present, deadlineNanos)) {
      Map<TableName, Shape> shapes = shapes(batch);
      Map<String, List<String>> ofRoots = new HashMap<>();
      for (Open table : batch) {
        table.rounds++;
        Optional<List<String>> columns = mirror.columns(table.name());
        Shape shape = shapes.get(table.listing.name());
        if (columns.isEmpty()) {
          conclude(new Finding.Unverified(table.listing.name(), whyNotExact(mirror, table)));
        } else if (shape == null || !Set.copyOf(columns.get()).equals(Set.copyOf(shape.names()))) {
          retry(table, "the source does not have it with the mirror's columns");
        } else {
          int buckets = Verifier.bucketsFor(table.listing.rows());
          MirrorAudit audit =
              new MirrorAudit(
                  shape,
                  new TableDifference(
                      shape,
                      buckets,
                      table.suspects,
                      budgetBytes / batch.size(),
                      access.spillDirectory()));
          audits.put(table.name(), audit);
          audit.readMirror(mirror);
          checkRoot(mirror, table, ofRoots, audit.flaws());
        }
      }
      return mirror.bookmark().filter(_ -> mirror.pos() >= present);
    }
  }

  private MirrorSnapshot awaitMirror(List<Open> batch, long pos, long deadlineNanos) {
    List<String> names = batch.stream().map(Open::name).toList();
    while (true) {
      MirrorSnapshot mirror = snapshot(names);
      Map<String, TableStatus> statuses = mirror.statuses();
      boolean isReady =
          mirror.pos() >= pos
              && names.stream()
                  .allMatch(
                      name -> mirror.columns(name).isPresent() || isStuck(statuses.get(name)));
      long now = System.nanoTime();
      sawMirrorNanos = mirror.isRunning() ? now : sawMirrorNanos;
      if (isReady || now - sawMirrorNanos > RESTART.toNanos() || now - deadlineNanos > 0) {
        return mirror;
      }
      mirror.close();
      LockSupport.parkNanos(NAP.toNanos());
    }
  }

  private boolean isStuck(@Nullable TableStatus status) {
    return status == null ? !selection.isEmpty() : status.error() != null || status.retired();
  }

  private static String whyNotExact(MirrorSnapshot mirror, Open table) {
    TableStatus status = mirror.statuses().get(table.name());
    if (status == null || status.retired()) {
      return "the mirror does not follow it";
    }
    return status.exact()
        ? "the mirror has yet to show all of its rows"
        : "in the mirror it is "
            + status.state()
            + (status.error() == null ? "" : ": " + status.error());
  }

  private Map<TableName, Shape> shapes(List<Open> batch) {
    Map<TableName, Shape> shapes = new TreeMap<>();
    try (Session session = access.control().connect()) {
      session.capture(batch.stream().map(table -> table.listing.name()).toList()).stream()
          .map(Description::usableShape)
          .flatMap(Optional::stream)
          .forEach(shape -> shapes.put(shape.name(), shape));
    }
    return shapes;
  }

  /** The root under which the mirror should have it. */
  private Optional<String> rootOf(Session.Listing table) {
    return table.parents().stream()
        .reduce((_, higher) -> higher)
        .map(TableName::toString)
        .filter(root -> selection.isEmpty() || selection.contains(root));
  }

  private void checkRoot(
      MirrorSnapshot mirror, Open table, Map<String, List<String>> ofRoots, List<String> flaws) {
    mirror
        .lostAncestors(table.name())
        .forEach(parent -> flaws.add("it no longer inherits from " + parent + " in the mirror"));
    Optional<String> root = rootOf(table.listing);
    Optional<String> found = mirror.root(table.name());
    if (!found.equals(root)) {
      flaws.add(
          "the source has it under %s, and the mirror under %s"
              .formatted(root.orElse("no root"), found.orElse("no root")));
    } else if (root.isPresent()) {
      flaws.addAll(ofRoots.computeIfAbsent(root.get(), mirror::flawsOfRoot));
    }
  }

  /** A table that fails on the one connection that commands may use fails alone. */
  private void readSource(Collection<MirrorAudit> audits) {
    List<MirrorAudit> left = new ArrayList<>(audits);
    while (!left.isEmpty()) {
      try (Session session = access.control().connect()) {
        for (boolean sound = true; sound && !left.isEmpty(); ) {
          MirrorAudit audit = left.removeLast();
          try {
            audit.readSource(session, access.pace());
          } catch (SourceException | ShapeChangedException | TableException e) {
            audit.obstruct(String.valueOf(e.getMessage()));
            sound = false;
          }
        }
      }
    }
  }

  private void addChangesSince(Bookmark bookmark, Map<String, MirrorAudit> audits) {
    long end = present();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (Subscription changes =
        Subscription.to(pipeline(), access.control().pipeline().clientProperties())
            .tables(audits.keySet())
            .resumeFrom(bookmark)
            .open()) {
      while (System.nanoTime() - deadlineNanos < 0) {
        Batch batch = changes.poll(NAP);
        batch.changes().forEach(change -> requireNonNull(audits.get(change.table())).add(change));
        Optional<Cut> cut = batch.cut().filter(reached -> reached.pos() >= end);
        if (cut.isPresent()) {
          cut.get()
              .tables()
              .forEach((name, position) -> {
                if (!position.exact()) {
                  requireNonNull(audits.get(name))
                      .obstruct("it was not live while it was being verified");
                }
              });
          return;
        }
        deadlineNanos =
            batch.changes().isEmpty() ? deadlineNanos : System.nanoTime() + timeout.toNanos();
      }
    }
    throw new IllegalStateException(
        "the nodes have not caught up with the source; see tidemark status");
  }

  private void judge(MirrorAudit audit, long barrier, boolean waitedInFull, boolean caughtUp) {
    TableName name = audit.shape().name();
    Open table = requireNonNull(open.get(name));
    TableDifference balance = audit.finish();
    Set<Integer> unequal = balance.unequalBuckets();
    if (audit.obstacle().isPresent()) {
      retry(table, audit.obstacle().get());
    } else if (unequal.isEmpty() && audit.flaws().isEmpty()) {
      conclude(
          new Finding.Exact(
              name,
              audit.sourceRows(),
              false,
              table.listing.hasChildren() ? List.of(OWN_ROWS) : List.of()));
    } else if (unequal.isEmpty()
        || (audit.sawAllBelow(barrier)
            && (table.suspects.containsAll(unequal)
                || table.rounds >= (caughtUp ? MAX_ROUNDS : 2)))) {
      if (!caughtUp) {
        audit.flaws().add("the mirror is behind the source; is tidemark mirror running?");
      }
      conclude(balance.differences(audit.flaws()));
    } else if (waitedInFull && !audit.sawAllBelow(barrier)) {
      conclude(new Finding.Unverified(name, Verifier.OPEN_TRANSACTION));
    } else {
      table.suspects.addAll(unequal);
    }
  }

  private void retry(Open table, String reason) {
    if (table.rounds >= MAX_ROUNDS) {
      conclude(new Finding.Unverified(table.listing.name(), reason));
    }
  }

  private void conclude(Finding finding) {
    open.remove(finding.table());
    findings.put(finding.table(), finding);
  }

  private long present() {
    try (Session session = access.control().connect()) {
      return Control.present(session);
    }
  }

  private MirrorSnapshot snapshot(List<String> names) {
    return new MirrorSnapshot(target, pipeline(), names);
  }

  private String pipeline() {
    return access.control().pipeline().name();
  }
}
