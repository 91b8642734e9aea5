package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Carries decisions out. A table's record and topic come first, and only then its start mark. */
final class DecisionWriter {
  /** Each holds a batch of tables' shapes, and two are enough to keep Kafka busy. */
  private static final int MOST_WAITING = 2;

  private final Session session;
  private final Placements placements;
  private final TableTopics topics;
  private final FingerprintScanner fingerprintScanner;
  private final Cooldowns cooldowns;
  private final StartMarkGuard starts;
  private final Moves moves;
  private final Function<Capture, Optional<Redirect>> redirects;
  private final Deque<PendingDecisions> waiting = new ArrayDeque<>();

  /** Decisions whose marks wait for their topics. */
  private record PendingDecisions(
      List<Decision> decisions, CompletableFuture<Void> topicsCreated) {}

  DecisionWriter(
      Session session,
      Placements placements,
      TableTopics topics,
      FingerprintScanner fingerprintScanner,
      Cooldowns cooldowns,
      StartMarkGuard starts,
      Moves moves,
      Function<Capture, Optional<Redirect>> redirects) {
    this.redirects = redirects;
    this.moves = moves;
    this.session = session;
    this.placements = placements;
    this.topics = topics;
    this.fingerprintScanner = fingerprintScanner;
    this.cooldowns = cooldowns;
    this.starts = starts;
  }

  /** Waits for Kafka to create topics only if earlier decisions have piled up. */
  void file(List<Decision> chosen, long nowMillis) {
    List<Decision> decisions = new ArrayList<>(chosen);
    decisions.removeIf(this::isOutdated);
    Set<TableName> overtaken =
        placements.admit(captures(decisions).stream().filter(Capture::isCopied).toList());
    decisions.removeIf(decision -> overtaken.contains(decision.placement().table()));
    decisions.removeIf(decision -> !isRouted(decision));
    List<Capture> captures = captures(decisions);
    topics.expectStarts(captures);
    List<Placement> needed = captures.stream().flatMap(Capture::topics).toList();
    waiting.add(
        new PendingDecisions(
            decisions,
            needed.isEmpty() ? CompletableFuture.completedFuture(null) : topics.create(needed)));
    while (waiting.size() > MOST_WAITING
        || (!waiting.isEmpty() && waiting.getFirst().topicsCreated().isDone())) {
      conclude(waiting.removeFirst(), nowMillis);
    }
  }

  /** Returns once all that was filed has been carried out. */
  void finish(long nowMillis) {
    while (!waiting.isEmpty()) {
      conclude(waiting.removeFirst(), nowMillis);
    }
  }

  /**
   * A table that moves, or is not copied, is not admitted, and a new epoch may have forgotten its
   * relation.
   */
  private boolean isRouted(Decision decision) {
    return !(decision.mark() instanceof Mark.Start start)
        || (start.capture().isCopied() && !placements.isLeaving(start.capture().name()))
        || (placements.relate(start.capture().name(), start.relation())
            && !placements.hasLeft(start.placement()));
  }

  private boolean isOutdated(Decision decision) {
    return decision.mark() instanceof Mark.Start start
        && cooldowns.isOutdated(start.placement(), start.epoch());
  }

  /** Of the starts that will be written as such. */
  private List<Capture> captures(List<Decision> decisions) {
    List<Capture> captures = new ArrayList<>();
    for (Decision decision : decisions) {
      if (decision.mark() instanceof Mark.Start start
          && !placements.isLeaving(start.capture().name())) {
        captures.add(start.capture());
      }
    }
    return captures;
  }

  private void conclude(PendingDecisions pending, long nowMillis) {
    try {
      pending.topicsCreated().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    List<Decision> decisions = pending.decisions().stream().map(this::refuseWithoutTopic).toList();

    publish(
        starts.confirm(decisions, revivals(decisions)).stream()
            .map(one -> moves.review(one, redirects))
            .toList(),
        nowMillis);
  }

  /** A topic that cannot be had fails its own table, and not the rest of its batch. */
  private Decision refuseWithoutTopic(Decision decision) {
    if (decision.mark() instanceof Mark.Start start && !decision.isParked()) {
      Optional<String> reason =
          start.capture().topics().flatMap(one -> topics.refusal(one).stream()).findFirst();
      if (reason.isPresent()) {
        Mark refusal = new Mark.Refuse(start.placement(), start.basis(), reason.get(), true);
        return new Decision(start.placement(), refusal, decision.restMillis());
      }
    }
    return decision;
  }

  private List<byte[]> revivals(List<Decision> decisions) {
    return placements.revivals(marked(decisions)).stream().map(Mark::encode).toList();
  }

  private static List<Placement> marked(List<Decision> decisions) {
    return decisions.stream()
        .filter(decision -> decision.mark() != null)
        .map(Decision::placement)
        .toList();
  }

  /** For decisions that need no topic, or whose topics exist. */
  void publish(List<Decision> decisions, long nowMillis) {
    if (decisions.isEmpty()) {
      return;
    }
    // Asked after the watch: a lane that is forgotten later than that voids its start.
    List<byte[]> marks = new ArrayList<>(revivals(decisions));
    moves.retirements(marked(decisions)).forEach(mark -> marks.add(mark.encode()));
    decisions.forEach(
        decision -> Optional.ofNullable(decision.mark()).map(Mark::encode).ifPresent(marks::add));
    marks.addAll(
        fingerprintScanner.baselines(
            captures(decisions).stream().map(capture -> capture.shape().relation()).toList()));
    if (!marks.isEmpty()) {
      session.mark(marks);
    }
    // A mark's own position is unknown, but the result of the next one lies above it.
    long pos = session.heartbeat();
    decisions.forEach(
        decision -> cooldowns.hold(decision.placement(), pos, nowMillis + decision.restMillis()));
  }
}
