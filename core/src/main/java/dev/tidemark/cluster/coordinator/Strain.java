package dev.tidemark.cluster.coordinator;

import dev.tidemark.source.Protection.Writing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Turns samples of a server into a reading of each {@link Gauge} for each round.
 *
 * <p>The fine sign is how long the application's writes take. By Little's law, that is the number
 * of writers in a transaction over the rate of transactions, whether the application keeps its pace
 * or waits for each commit. Two coarse signs hold on any source and with any margin: the time that
 * a mark takes to commit, and the number of the application's connections that are at work.
 */
public final class Strain {
  private static final long COMMIT_SLACK_MICROS = 10_000;
  private static final long REPLAY_SLACK_MICROS = 250_000;
  private static final long WORKING_SLACK = 8;
  private static final int WORKING_SAMPLES = 3;

  private static final int QUIET_COMMITS = 200;

  /** In mean writes. One bad moment among so few commits must not free the copy altogether. */
  private static final double LONGEST_TAIL = 3;

  private final double margin;
  private final StallFilter stallFilter = new StallFilter();
  private final Gauge writes;
  private final Gauge commits;
  private final Gauge working = new Gauge(2, WORKING_SLACK);
  private final List<Long> commitMicros = new ArrayList<>();
  private final Deque<Integer> workingCounts = new ArrayDeque<>();
  private final Deque<Long> quietCommitMicros = new ArrayDeque<>();
  private Writing writing = Writing.NONE;
  private int quietRounds;
  private boolean behind;

  public Strain(int slowdownPercent) {
    this(slowdownPercent, COMMIT_SLACK_MICROS);
  }

  /** The slowest writes lose about twice what the mean does, so the mean may lose half as much. */
  private Strain(int slowdownPercent, long commitSlackMicros) {
    margin = slowdownPercent / 100.0;
    writes = new Gauge(1 + margin / 2, 0);
    commits = new Gauge(2, commitSlackMicros);
  }

  /** A standby has no writers, and a commit's time there is how long it waits for replay. */
  static Strain ofStandby() {
    return new Strain(0, REPLAY_SLACK_MICROS);
  }

  void addWriting(Writing sample) {
    writing = margin > 0 ? writing.plus(stallFilter.add(sample)) : Writing.NONE;
  }

  boolean stalled() {
    return stallFilter.stalled();
  }

  void addCommit(long micros) {
    commitMicros.add(micros);
  }

  void addWorking(int connections) {
    workingCounts.add(connections);
    if (workingCounts.size() > WORKING_SAMPLES) {
      workingCounts.removeFirst();
    }
  }

  /** Whether this round has met a writer whose margin is to be kept. */
  boolean hasWriters() {
    return writing.writerSeconds() > 0;
  }

  /** Whether this round has met a checkpoint that is forcing its files to disk. */
  boolean syncing() {
    return writing.syncing();
  }

  /** Ends a round that says nothing of the copy or of the usual, but only of the source's tail. */
  void skipRound(boolean copying) {
    if (!copying) {
      learnTail();
    }
    writing = Writing.NONE;
    commitMicros.clear();
  }

  void endRound(boolean copying) {
    quietRounds = copying ? 0 : quietRounds + 1;
    if (writing.transactions() > 0) {
      writes.setResolution(SourceGuard.INTERVAL_MILLIS / 1000.0 / writing.transactions());
      writes.read(writing.secondsEach(), copying);
    }
    behind = writing.transactions() > 0 && writes.doubled();
    if (!commitMicros.isEmpty()) {
      Collections.sort(commitMicros);
      commits.read(commitMicros.get(commitMicros.size() / 2).doubleValue(), copying);
    }
    if (!workingCounts.isEmpty()) {
      // Commits in groups make writers come in bursts. They pile up only if they never drain.
      working.read(Collections.min(workingCounts), copying);
    }
    skipRound(copying);
  }

  void doubtUsual() {
    writes.doubtUsual();
  }

  boolean rising() {
    return any(Gauge::rising);
  }

  /** Whether a sign has left the usual, so that only a control period can tell why. */
  boolean changed() {
    return any(Gauge::high) || writes.low();
  }

  boolean gross() {
    return writes.gross();
  }

  boolean writersBehind() {
    return behind;
  }

  boolean recovered() {
    return writes.recovered();
  }

  /** Writers that have fallen behind stay busy until they have caught up, with no copy too. */
  boolean controlSuffices() {
    return recovered() || (quietRounds >= Gauge.CONTROL_ROUNDS && !writes.staysHigh());
  }

  boolean lenient() {
    return commits.lenient() || working.lenient();
  }

  /** Whether a sign that was high fell while the copy stood still. */
  boolean endControl() {
    quietRounds = 0;
    return any(Gauge::endControl);
  }

  @Override
  public String toString() {
    return "writes take " + writes;
  }

  /**
   * The margin is on the writers' p99. Where commits are sometimes slow without the copy, that lies
   * far above the mean, and a delay to every write is a smaller part of it.
   */
  private void learnTail() {
    quietCommitMicros.addAll(commitMicros);
    while (quietCommitMicros.size() > QUIET_COMMITS) {
      quietCommitMicros.removeFirst();
    }
    List<Long> sorted = quietCommitMicros.stream().sorted().toList();
    if (!sorted.isEmpty()) {
      // The difference leaves out the round trip. So few samples would not bear a higher
      // percentile.
      int last = sorted.size() - 1;
      double tailSeconds = (sorted.get(last * 95 / 100) - sorted.get(last / 2)) / 1e6;
      writes.setSlack(margin * Math.min(tailSeconds, LONGEST_TAIL * writes.usual()));
    }
  }

  /** Asks every gauge, as {@link Gauge#endControl} must reach them all. */
  private boolean any(Predicate<Gauge> test) {
    boolean found = false;
    for (Gauge gauge : List.of(writes, commits, working)) {
      found |= test.test(gauge);
    }
    return found;
  }
}
