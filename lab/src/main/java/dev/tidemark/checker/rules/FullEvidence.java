package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.SourceChange;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Timeline;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Keeps every change and record on disk, and judges every position. */
public final class FullEvidence implements Evidence {
  private static final int JUDGING_THREADS = 4;

  private final Spool sourceSpool;
  private final Spool committedSpool;
  private final Spool uncommittedSpool;
  private final Spool progressSpool;
  private final Map<String, Spool.Tape> histories = new ConcurrentHashMap<>();
  private final Map<Run, Spool.Tape> records = new ConcurrentHashMap<>();
  private final Map<Run, Spool.Tape> committed = new ConcurrentHashMap<>();
  private final Map<Run, Spool.Tape> uncommitted = new ConcurrentHashMap<>();
  private final Map<LaneName, Spool.Tape> claims = new ConcurrentHashMap<>();
  private final Spool.Tape empty;

  private record Run(LaneName lane, Topic topic) {}

  public FullEvidence(Path directory) {
    sourceSpool = new Spool(directory);
    committedSpool = new Spool(directory);
    uncommittedSpool = new Spool(directory);
    progressSpool = new Spool(directory);
    empty = sourceSpool.newTape();
  }

  @Override
  public void source(String table, SourceChange change) {
    change.writeTo(histories.computeIfAbsent(table, _ -> sourceSpool.newTape()));
  }

  @Override
  public void forgetSource() {
    histories.clear();
  }

  @Override
  public void received(LaneName lane, Topic topic, Received record) {
    record.writeTo(records.computeIfAbsent(new Run(lane, topic), _ -> committedSpool.newTape()));
  }

  @Override
  public void delivered(LaneName lane, Topic topic, boolean isCommitted, long id, long bytes) {
    Spool spool = isCommitted ? committedSpool : uncommittedSpool;
    (isCommitted ? committed : uncommitted)
        .computeIfAbsent(new Run(lane, topic), _ -> spool.newTape())
        .add(id)
        .add(bytes);
  }

  @Override
  public void reported(LaneName lane, Report report) {
    ClaimRules.write(report, claims.computeIfAbsent(lane, _ -> progressSpool.newTape()));
  }

  @Override
  public Totals judge(List<Table> tables, Findings findings) {
    sourceSpool.flush();
    committedSpool.flush();
    uncommittedSpool.flush();
    progressSpool.flush();
    return tables.stream()
        .gather(Gatherers.mapConcurrent(JUDGING_THREADS, t -> judge(t, findings)))
        .reduce(Totals.NONE, Totals::plus);
  }

  private Totals judge(Table table, Findings findings) {
    long resends = 0;
    List<Replay.Lane> lanes = new ArrayList<>();
    for (int index = 0; index < table.lanes().size(); index++) {
      LaneName lane = new LaneName(table.name(), index);
      Timeline timeline = table.lanes().get(index);
      long reached = table.reached().get(index);
      Run main = new Run(lane, Topic.TABLE);
      Run early = new Run(lane, Topic.EARLY);
      String where = table.lanes().size() == 1 ? "" : "lane " + index + ": ";
      Consumer<String> inMain = text -> findings.add(table.name(), where + text);
      Consumer<String> inEarly = text -> inMain.accept("early: " + text);
      Set<Long> jumps = LaneRules.checkTable(read(records, main), reached, inMain);
      LaneRules.checkEarly(read(records, early), jumps, timeline.firstOfEpoch() != null, inEarly);
      ClaimRules.check(read(claims, lane), read(records, main), timeline, reached, inMain);
      resends += ResendRules.check(read(committed, main), read(uncommitted, main), inMain);
      resends += ResendRules.check(read(committed, early), read(uncommitted, early), inEarly);
      lanes.add(new Replay.Lane(timeline, read(records, main), read(records, early)));
    }
    Replay replay =
        new Replay(
            table, read(histories, table.name()), lanes, text -> findings.add(table.name(), text));
    return replay.run().plus(new Totals(0, 0, resends));
  }

  private <K> Spool.Reader read(Map<K, Spool.Tape> tapes, K key) {
    return tapes.getOrDefault(key, empty).reader();
  }

  @Override
  public void close() {
    sourceSpool.close();
    committedSpool.close();
    uncommittedSpool.close();
    progressSpool.close();
  }
}
