package dev.tidemark.control;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.HaltedException;
import dev.tidemark.follow.journal.Halts;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.recovery.Bases;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.status.StatusReader;
import dev.tidemark.status.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Writes marks on the source's spare connection, and sees them through. */
public final class Control implements AutoCloseable {
  private static final int ATTEMPTS = 3;

  private final Config config;
  private final StatusReader reader;
  private final Source source;

  public Control(Config config) {
    this(config, _ -> {});
  }

  /** {@code blobs} is given those of the rows that are read. */
  public Control(Config config, Consumer<Blob.Piece> blobs) {
    this.config = config;
    this.reader = new StatusReader(config);
    this.source = Sources.open(config, reader.pipeline().catalog(), blobs);
  }

  /** The captured tables with these names; all of them if there are no names. */
  public List<Placement> tables(List<String> names) {
    Map<String, Placement> captured = reader.placements();
    // A lane that fails as the others are retired still needs its resnapshot.
    captured
        .values()
        .removeIf(table ->
            anyLane(table, lane -> lane.state() == TableState.RETIRED)
                && !anyLane(table, lane -> lane.state() == TableState.FAILED));
    return TableChoice.among(config, captured, names);
  }

  /** Whether it has been started under {@code on_drop = "ignore"}, or is to be. */
  public boolean ignoresDrops(Placement table) {
    return anyLane(table, LaneProgress::ignoresDrops)
        || config.ignoresDrops(table.table(), table.parents(), List.of());
  }

  /** Where this table is now, if it has moved. */
  public Placement latest(Placement table) {
    return reader.placements().getOrDefault(table.table().toString(), table);
  }

  /** Pauses or resumes these tables, or all if there are no names. Returns which, in words. */
  public String setPaused(List<String> names, boolean paused, Duration timeout) {
    if (names.isEmpty()) {
      requireEffect(request(List.of(new Mark.PauseAll(paused)), timeout));
      return "all tables";
    }
    List<Placement> tables = tables(names);
    boolean done =
        request(tables.stream().map(table -> new Mark.Pause(table, paused)).toList(), timeout);
    if (!paused && !done) {
      throw new IllegalStateException("all copying is paused; run tidemark resume with no table");
    }
    requireEffect(done);
    return Units.count(tables.size(), "table");
  }

  /** Throws, with nothing written, if one of the tables needs another remedy. */
  public void resnapshot(List<Placement> tables, Remedy remedy, Duration timeout) {
    var losses = new LateLosses(pipeline().progress(), pipeline().topicReader());
    List<Placement> left = tables;
    int attempts = 0;
    do {
      askFor(left, remedy, timeout);
      left = remedy.isFresh() ? losses.among(left, remedy) : List.of();
    } while (!left.isEmpty() && ++attempts < ATTEMPTS);
  }

  private void askFor(List<Placement> tables, Remedy remedy, Duration timeout) {
    ProgressView progress = pipeline().progress();
    long base = remedy.isFresh() ? chooseBase(tables, progress) : 0;
    List<Placement> deleted =
        remedy.isFresh() && reader.cluster().nodes().isEmpty()
            ? pipeline().withoutTheirTopics(tables)
            : List.of();
    List<Mark> marks = new ArrayList<>();
    for (Placement table : tables) {
      Mark mark = remedy.mark(table, progress, base);
      if (mark instanceof Mark.FreshCopy fresh
          && deleted.contains(table)
          && anyLane(table, lane -> lane.seq() > table.baseSeq())) {
        mark = Bases.aheadOfALoss(fresh, base);
      }
      marks.add(mark);
    }
    if (remedy.isFresh()) {
      pipeline().readoptTopics(tables);
    }
    requireEffect(request(Bases.belowAnyMove(marks, pipeline().catalog()), timeout));
  }

  private long chooseBase(List<Placement> tables, ProgressView progress) {
    List<LaneProgress> lanes =
        tables.stream().flatMap(table -> progress.lanes(table).stream()).toList();
    try (Session session = connect()) {
      return Bases.choose(session::noteSeqBase, lanes, 0, System.currentTimeMillis());
    }
  }

  public boolean isStreaming(Placement table) {
    List<LaneProgress> lanes = pipeline().progress().lanes(table);
    return !lanes.isEmpty()
        && lanes.stream().allMatch(lane -> lane.state() == TableState.STREAMING);
  }

  private boolean anyLane(Placement table, Predicate<LaneProgress> test) {
    return reader.pipeline().progress().lanes(table).stream().anyMatch(test);
  }

  /** Writes those marks again that were lost with the log. Returns whether all have had effect. */
  private boolean request(List<? extends Mark> marks, Duration timeout) {
    List<? extends Mark> left = marks;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      RequestEffects before = effects();
      apply(left, timeout);
      RequestEffects after = effects();
      left = left.stream().filter(mark -> after.lack(mark, before)).toList();
      if (left.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private RequestEffects effects() {
    binding(); // Without a pipeline there is no progress to wait for.
    return new RequestEffects(pipeline().progress(), pipeline().shards());
  }

  private static void requireEffect(boolean done) {
    if (!done) {
      throw new IllegalStateException(
          "the request has had no effect, as the source keeps losing its log or another command undoes it; see tidemark status");
    }
  }

  /** Writes the marks, and returns once every merger is beyond them. */
  public void apply(List<? extends Mark> marks, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (Session session = connect()) {
      if (!marks.isEmpty()) {
        session.request(marks.stream().map(Mark::encode).toList());
      }
    }
    if (reader.cluster().nodes().isEmpty()) {
      throw new IllegalStateException(
          marks.isEmpty()
              ? "no node is running; start one"
              : "no node is running; the request is in the source's log, and takes effect when one starts");
    }
    if (!catchUp(deadlineNanos)) {
      throw new IllegalStateException(
          (marks.isEmpty()
                  ? "the nodes have not caught up with the source"
                  : "the request is in the source's log, but the nodes have not reached it")
              + " after "
              + timeout.toSeconds()
              + " s; see tidemark status");
    }
  }

  public Pipeline pipeline() {
    return reader.pipeline();
  }

  /** How many commands the coordinator last saw reading the source. */
  public int readingCommands() {
    return reader.cluster().assignment().map(Assignment::commands).orElse(0);
  }

  StatusReader reader() {
    return reader;
  }

  /** Refuses a source other than the pipeline's, whose positions would mean nothing to it. */
  public long chunkBytes() {
    return config.copy().chunkBytes();
  }

  public Session connect() {
    Catalog.Binding binding = binding();
    Halts.heed(binding, Halt::isOfAll);
    source.expect(binding.primary());
    Session session = source.connect(Source.COMMAND);
    try {
      if (!binding.identity().equals(session.identity())) {
        throw new IllegalStateException(
            "the database at %s is not the one that this pipeline follows, at %s"
                .formatted(source.address(), binding.address()));
      }
      return session;
    } catch (RuntimeException e) {
      session.close();
      throw e;
    }
  }

  /** A position above every commit so far. */
  public static long present(Session session) {
    return session.heartbeat();
  }

  /**
   * Whether the output came to hold every commit so far in time. A position means something only in
   * a run of the source that a relay has accepted, and only in that relay's history.
   */
  boolean catchUp(long deadlineNanos) {
    do {
      Catalog.Binding binding = binding();
      Halts.heed(binding, _ -> true);
      OptionalLong pos;
      try (Session session = connect()) {
        pos =
            session.boot() == binding.boot()
                ? OptionalLong.of(present(session))
                : OptionalLong.empty();
      }
      if (pos.isEmpty()) {
        LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
      } else if (awaitPosition(binding, pos.getAsLong(), deadlineNanos)) {
        return true;
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    return false;
  }

  /** Gives up early if the source has restarted since, as it may have lost that position. */
  private boolean awaitPosition(Catalog.Binding bound, long pos, long deadlineNanos) {
    int epoch = bound.epoch();
    ProgressView progress = reader.pipeline().progress();
    long lookedNanos = System.nanoTime();
    for (int shard = 0; shard < reader.pipeline().shards(); shard++) {
      while (true) {
        ShardProgress report = progress.shard(shard).orElse(ShardProgress.none(shard));
        if (report.epoch() == epoch && report.pos() >= pos) {
          break;
        }
        if (report.epoch() > epoch || System.nanoTime() - deadlineNanos > 0) {
          return false;
        }
        if (System.nanoTime() - lookedNanos > Duration.ofSeconds(1).toNanos()) {
          lookedNanos = System.nanoTime();
          Catalog.Binding now = binding();
          Halts.heed(now, _ -> true);
          if (now.boot() != bound.boot()) {
            return false;
          }
        }
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
    return true;
  }

  private Catalog.Binding binding() {
    Pipeline pipeline = reader.pipeline();
    if (pipeline.catalogLoss().isPresent()) {
      throw new HaltedException(Halt.LOST_CATALOG);
    }
    return pipeline
        .binding()
        .orElseThrow(() -> new IllegalStateException("no node has read the source's log yet"));
  }

  @Override
  public void close() {
    reader.close();
  }
}
