package dev.tidemark.checker;

import dev.tidemark.checker.consumer.Consumers;
import dev.tidemark.checker.consumer.Decoded;
import dev.tidemark.checker.consumer.Delivery;
import dev.tidemark.checker.consumer.KeyedSink;
import dev.tidemark.checker.consumer.Progress;
import dev.tidemark.checker.evidence.Acknowledgements;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Hold;
import dev.tidemark.checker.evidence.Stretch;
import dev.tidemark.checker.evidence.Timeline;
import dev.tidemark.checker.rules.DigestEvidence;
import dev.tidemark.checker.rules.FullEvidence;
import dev.tidemark.checker.source.Recorder;
import dev.tidemark.checker.source.SourceLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;

/**
 * Records a source's own log and holds a pipeline's output to it. It may start before or after the
 * pipeline; output from before its start is checked for order, and counts as rows, but is not
 * compared with the source. Only {@link #acknowledged} may be called from other threads.
 */
public final class Checker implements AutoCloseable {
  private static final Duration SOURCE_PATIENCE = Duration.ofMinutes(2);

  /** How much is checked. */
  public enum Mode {
    /** Every promise at every position. Spools about 150 bytes for each row and change. */
    EVERY_POSITION,
    /** The order of records, and each table's digest once writes have stopped. Needs no disk. */
    DIGEST
  }

  private final Pipeline pipeline;
  private final Evidence evidence;
  private final Findings foundWhileReading = new Findings();
  private final Acknowledgements acknowledgements = new Acknowledgements();
  private final List<Stretch> unrecorded = new ArrayList<>();
  private final Progress progress;
  private final Consumers consumers;
  private final KeyedSink sink;
  private volatile Map<String, Columns> columns = Map.of();
  private Recorder recorder;
  private long earlierChanges;
  private int leastEpoch;

  private Checker(Pipeline pipeline, Path directory, Mode mode) {
    this.pipeline = pipeline;
    evidence = mode == Mode.DIGEST ? new DigestEvidence() : new FullEvidence(directory);
    progress = new Progress(evidence, foundWhileReading, pipeline.causes());
    consumers =
        new Consumers(
            pipeline.name(),
            pipeline.kafka(),
            pipeline::shares,
            progress,
            () -> columns,
            evidence,
            foundWhileReading);
    sink = new KeyedSink(pipeline.rootTopics(), pipeline.causes());
    recorder = record(Long.MIN_VALUE, Set.of());
    if (mode == Mode.EVERY_POSITION) {
      // The progress topic is trimmed as it goes, so its claims cannot be read afterwards.
      consumers.progress().start();
    }
  }

  /** Reads a baseline of every captured table, while writes go on, and follows the log from it. */
  public static Checker start(Pipeline pipeline, Path directory, Mode mode) {
    return new Checker(pipeline, directory, mode);
  }

  /** Consumes the output from now on. Otherwise that waits for the first {@link #check}. */
  public void followOutput() {
    consumers.start();
  }

  /**
   * Shows each committed record of a table's topic to {@code observer} as it arrives, on any
   * thread. If that throws, the record is a finding.
   */
  public void observe(BiConsumer<Delivery, Decoded> observer) {
    consumers.observe(observer);
  }

  /** Also judges what a sink that goes by key would hold. Call it before any output is read. */
  public void sinkByKey() {
    consumers.feed(sink);
  }

  /** The source told a writer that this transaction, which changed rows, had committed. */
  public void acknowledged(long txid) {
    acknowledgements.acknowledged(txid);
  }

  /** Waits until the source's log has been recorded up to now, so that it may expire. */
  public long awaitLog() {
    try {
      return recorder.catchUp(new Deadline(SOURCE_PATIENCE));
    } catch (TimeoutException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /**
   * Makes a change that the log does not spell out, such as a rewrite or a rename, and takes a new
   * baseline. The output is not compared with the source in between.
   */
  public void rebase(Runnable change) {
    Set<String> known = tablesNow(recorder.log()).keySet();
    long recordedPos = stopRecording();
    change.run();
    recorder = record(recordedPos, known);
  }

  /**
   * Makes a change that gives the source another history, such as a restore. Call {@link #check}
   * first, as the old history is forgotten. The pipeline must then announce a new epoch.
   */
  public void replaceHistory(Runnable change) {
    stopRecording();
    leastEpoch = progress.epoch() + 1;
    evidence.forgetSource();
    unrecorded.clear();
    change.run();
    recorder = record(Long.MIN_VALUE, Set.of());
  }

  /**
   * Waits until every captured table is live beyond the source's present position, and judges all
   * the output so far. Running out of patience is a finding too. It may be called again.
   */
  public Verdict check(Duration patience) {
    Deadline deadline = new Deadline(patience);
    consumers.start();
    try {
      columns = deadline.retry(recorder.log()::tables);
      BitSet due = acknowledgements.due();
      long target = recorder.catchUp(deadline);
      // Progress stops first, so that all it claims must be among the output that is read next.
      try (Hold _ = holdOnceLive(target, deadline)) {
        recorder.catchUp(deadline);
        return consumers.drained(deadline, () -> judge(due));
      }
    } catch (TimeoutException e) {
      List<String> findings = foundWhileReading.list();
      findings.add("not finished after " + patience.toSeconds() + " s: " + e.getMessage());
      return new Verdict(
          findings, columns.size(), 0, earlierChanges + recorder.changes(), 0, 0, 0, 0, 0, 0, 0, 0);
    }
  }

  /** Whether the first report beyond this position calls the table's first lane live. */
  public boolean wasLiveAfter(String table, long pos) {
    return progress.wasLiveAfter(table, pos);
  }

  private Hold holdOnceLive(long target, Deadline deadline) throws TimeoutException {
    while (true) {
      consumers.progress().requireAlive();
      Hold hold = consumers.progress().hold();
      Optional<String> unfinished = progress.unfinished(columns.keySet(), leastEpoch, target);
      if (unfinished.isEmpty()) {
        return hold;
      }
      hold.close();
      deadline.pause(unfinished::get);
    }
  }

  private Verdict judge(BitSet due) {
    try (Hold _ = recorder.hold()) {
      Findings findings = new Findings();
      acknowledgements.check(due, findings);
      sink.check(evidence::altersBetween, findings);
      List<Evidence.Table> tables = progress.tables(columns);
      Evidence.Context context =
          new Evidence.Context(
              unrecorded,
              pipeline.causes(),
              pipeline.outputs(),
              recorder.log()::keyOf,
              pipeline.chunkBytes());
      Evidence.Totals totals = evidence.judge(tables, context, findings);
      List<String> all = foundWhileReading.list();
      all.addAll(findings.list());
      return new Verdict(
          all,
          columns.size(),
          totals.rows(),
          earlierChanges + recorder.changes(),
          consumers.records(),
          totals.positions(),
          totals.events(),
          consumers.earlyRecords(),
          totals.resends(),
          (int) tables.stream().filter(Evidence.Table::hadGap).count(),
          tables.stream()
              .flatMap(table -> table.lanes().stream())
              .mapToInt(Timeline::recopies)
              .sum(),
          progress.skips());
    }
  }

  private long stopRecording() {
    BitSet due = acknowledgements.due();
    awaitLog();
    acknowledgements.check(due, foundWhileReading);
    recorder.close();
    earlierChanges += recorder.changes();
    return recorder.recordedPos();
  }

  private Recorder record(long recordedPos, Set<String> known) {

    try {
      SourceLog log = pipeline.source().run();
      try {
        columns = tablesNow(log);
        unrecorded.add(new Stretch(recordedPos, log.start() - 1));
        return new Recorder(log, evidence, acknowledgements, known);
      } catch (RuntimeException e) {
        log.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private static Map<String, Columns> tablesNow(SourceLog log) {
    try {
      return log.tables();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    recorder.close();
    consumers.close();
    evidence.close();
  }
}
