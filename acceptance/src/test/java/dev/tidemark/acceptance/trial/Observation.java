package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.consumer.Eavesdropper;
import dev.tidemark.acceptance.consumer.Latecomer;
import dev.tidemark.acceptance.consumer.StockArrow;
import dev.tidemark.acceptance.history.Arrival;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Stretch;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Pipeline;
import dev.tidemark.checker.consumer.Decoded;
import dev.tidemark.checker.consumer.Delivery;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Received;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What every trial has around its faults: writers, consumers, and a calm at the end. */
final class Observation implements AutoCloseable {
  private static final long CALM_MILLIS = 5_000;

  private final Writers writers;
  private final Operator operator;
  private final Database database;
  private final History history;
  private final WritersLog log = new WritersLog();
  private final Checker checker;
  private final Eavesdropper eavesdropper;

  /** Kafka must be up, and no node yet. */
  Observation(Operator operator, Database database, Writers writers) {
    this.operator = operator;
    this.database = database;
    this.writers = writers;
    history = operator.history();
    checker =
        Checker.start(pipeline(), operator.installation().folder(), Checker.Mode.EVERY_POSITION);
    checker.observe(this::received);
    checker.sinkByKey();
    checker.followOutput();
    eavesdropper = new Eavesdropper(operator.bootstrap(), history);
    writers.start();
  }

  private Pipeline pipeline() {
    Setup setup = history.setup;
    Map<String, Evidence.Output> outputs = new HashMap<>();
    for (Table table : Table.values()) {
      outputs.put(
          table.toString(),
          new Evidence.Output(
              setup.topicOf(table), setup.formatOf(table), setup.isCompacted(table)));
    }
    return new Pipeline(
        setup.pipeline(),
        Map.of("bootstrap.servers", operator.bootstrap()),
        () -> log,
        history.causes,
        outputs,
        Set.of(),
        Operator.chunkBytes(setup));
  }

  private void received(Delivery delivery, Decoded decoded) {
    Table table = Table.named(delivery.lane().table());
    if (decoded.records().stream().anyMatch(Received::read)) {
      history.lastReadPos.merge(table, delivery.pos(), Math::max);
    }
    if (decoded.records().stream().anyMatch(record -> record.commit() != 0)) {
      history.arrivals.merge(
          delivery.pos(),
          new Arrival(delivery.record().timestamp(), System.currentTimeMillis()),
          Arrival::latest);
    }
    if (decoded.format().equals("arrow")) {
      StockArrow.requireSame(delivery.record().value(), decoded.records());
    }
  }

  /** The faults must be over, and every table live. */
  void finish(int sourceCrashes) throws Exception {
    long calmMillis = System.currentTimeMillis();
    Time.sleepMillis(CALM_MILLIS);
    operator.expect(0, "Exact", "verify");
    history.calms.add(new Stretch(calmMillis, System.currentTimeMillis()));
    writers.finish(history, sourceCrashes);
    operator.awaitLive();
    judgeOutput();
    readCompactedTopics();
    history.burdens.addAll(database.burdens());
    history.writeErrors.addAll(database.harmToOthers());
  }

  private void judgeOutput() {
    log.complete(history.log());
    history.output = checker.check(Time.PATIENCE);
    // Shown at once, as it would be lost if a later step of the trial gave up.
    System.out.println(
        history.setup + " is " + history.output.summary() + " " + history.output.findings());
    history.strikesThatMet =
        history.strikes.entrySet().stream()
            .filter(strike -> !checker.wasLiveAfter(strike.getValue().toString(), strike.getKey()))
            .count();
    history.causes.withdraw();
    history.outputWithoutCauses = checker.check(Time.PATIENCE);
    checker.close();
  }

  private void readCompactedTopics() throws Exception {
    Latecomer latecomer = new Latecomer(operator.bootstrap(), history.setup);
    for (Table table : Table.values()) {
      if (history.setup.isCompacted(table)) {
        history.lastByKey.put(table, latecomer.records(table));
        if (latecomer.seesHoles(table)) {
          history.thinned.add(table);
        }
      }
    }
  }

  /** Leaves the pipeline damaged, so it comes last. */
  void misuse() throws Exception {
    Misuse.whileRunning(operator, database);
    eavesdropper.finish();
  }

  @Override
  public void close() {
    checker.close();
    eavesdropper.close();
  }
}
