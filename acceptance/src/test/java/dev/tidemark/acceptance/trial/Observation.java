package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.consumer.Eavesdropper;
import dev.tidemark.acceptance.consumer.Recorder;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Stretch;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;

/** What every trial has around its faults: writers, consumers, and a calm at the end. */
final class Observation implements AutoCloseable {
  private static final long CALM_MILLIS = 5_000;

  private final Writers writers;
  private final Operator operator;
  private final Database database;
  private final History history;
  private final Recorder recorder;
  private final Eavesdropper eavesdropper;

  /** Kafka must be up, and no node yet. */
  Observation(Operator operator, Database database, Writers writers) {
    this.operator = operator;
    this.database = database;
    this.writers = writers;
    history = operator.history();
    recorder = new Recorder(operator.bootstrap(), history);
    eavesdropper = new Eavesdropper(operator.bootstrap(), history);
    writers.start();
  }

  /** The faults must be over, and every table live. */
  void finish(int sourceCrashes) throws Exception {
    long calmMillis = System.currentTimeMillis();
    Time.sleepMillis(CALM_MILLIS);
    operator.expect(0, "Exact", "verify");
    history.calms.add(new Stretch(calmMillis, System.currentTimeMillis()));
    writers.finish(history, sourceCrashes);
    operator.awaitLive();
    recorder.finish();
    history.burdens.addAll(database.burdens());
    history.writeErrors.addAll(database.harmToOthers());
  }

  /** Leaves the pipeline damaged, so it comes last. */
  void misuse() throws Exception {
    Misuse.whileRunning(operator, database);
    eavesdropper.finish();
  }

  @Override
  public void close() {
    recorder.close();
    eavesdropper.close();
  }
}
