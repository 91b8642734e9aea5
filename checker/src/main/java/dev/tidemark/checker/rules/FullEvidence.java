package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Alter;
import dev.tidemark.checker.evidence.Appearance;
import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.Schema;
import dev.tidemark.checker.evidence.SourceChange;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import dev.tidemark.checker.evidence.Timeline;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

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
  private final Map<LaneName, List<Schema>> schemas = new ConcurrentHashMap<>();
  private final Map<Run, Appearance> appearances = new ConcurrentHashMap<>();
  private final Map<LaneName, Spool.Tape> cells = new ConcurrentHashMap<>();
  private final Map<LaneName, Map<Long, Alter>> alters = new ConcurrentHashMap<>();
  private final Path directory;
  private final Spool.Tape empty;

  private record Run(LaneName lane, Topic topic) {}

  public FullEvidence(Path directory) {
    this.directory = directory;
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
  public void spelt(LaneName lane, Longs images) {
    Spool.Tape tape = cells.computeIfAbsent(lane, _ -> committedSpool.newTape());
    for (int index = 0; index < images.size(); index++) {
      tape.add(images.get(index));
    }
  }

  @Override
  public void altered(LaneName lane, long seq, Alter alter) {
    alters.computeIfAbsent(lane, _ -> new HashMap<>()).put(seq, alter);
  }

  @Override
  public boolean altersBetween(LaneName lane, long seq, long laterSeq) {
    return schemas.getOrDefault(lane, List.of()).stream()
        .anyMatch(one -> one.alter() != null && seq < one.seq() && one.seq() <= laterSeq);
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
  public void described(LaneName lane, Schema schema) {
    schemas.computeIfAbsent(lane, _ -> new ArrayList<>()).add(schema);
  }

  @Override
  public void appeared(LaneName lane, Topic topic, Appearance.Feature feature, long seq) {
    appearance(new Run(lane, topic)).add(feature, seq);
  }

  private Appearance appearance(Run run) {
    return appearances.computeIfAbsent(run, _ -> new Appearance());
  }

  @Override
  public boolean detailed() {
    return true;
  }

  @Override
  public Totals judge(List<Table> tables, Context context, Findings findings) {
    sourceSpool.flush();
    committedSpool.flush();
    uncommittedSpool.flush();
    progressSpool.flush();
    if (context.causes().witnessesDdl()) {
      Set<String> unreported = new HashSet<>(histories.keySet());
      tables.forEach(table -> unreported.remove(table.name()));
      for (String name : unreported) {
        new DepartureRules(name, context.causes(), text -> findings.add(name, text))
            .checkUnreported(read(histories, name));
      }
    }
    return tables.stream()
        .gather(Gatherers.mapConcurrent(JUDGING_THREADS, t -> judge(t, context, findings)))
        .reduce(Totals.NONE, Totals::plus);
  }

  private Totals judge(Table table, Context context, Findings findings) {
    try (Spool spool = new Spool(directory)) {
      List<Spool.Tape> rows =
          IntStream.range(0, table.lanes().size())
              .mapToObj(index -> withSteps(table.lane(index), spool))
              .toList();
      spool.flush();
      return judge(table, rows, context, findings);
    }
  }

  /** The lane's records, with its alterations spelt out. */
  private Spool.Tape withSteps(LaneName lane, Spool spool) {
    Spool.Tape own = records.getOrDefault(new Run(lane, Topic.TABLE), empty);
    if (!altersBetween(lane, 0, Long.MAX_VALUE)) {
      return own;
    }
    Spool.Tape tape = spool.newTape();
    new AlteredRows(read(cells, lane), tape)
        .spellOut(own.reader(), schemas.getOrDefault(lane, List.of()));
    return tape;
  }

  private Totals judge(Table table, List<Spool.Tape> rows, Context context, Findings findings) {
    long resends = 0;
    Consumer<String> inTable = text -> findings.add(table.name(), text);
    RowLanes rowLanes = new RowLanes(table.lanes().size(), context);
    List<LaneCursor> cursors = new ArrayList<>();
    for (int index = 0; index < table.lanes().size(); index++) {
      LaneName lane = table.lane(index);
      String where = table.lanes().size() == 1 ? "" : "lane " + index + ": ";
      resends += judgeLane(table, lane, context, text -> inTable.accept(where + text));
      rowLanes.learn(index, rows.get(index).reader(), inTable);
      boolean debezium =
          schemas.getOrDefault(lane, List.of()).stream()
              .anyMatch(schema -> schema.format().equals("debezium"));
      cursors.add(
          new LaneCursor(
              table.lanes().get(index),
              rows.get(index).reader(),
              read(records, new Run(lane, Topic.EARLY)),
              debezium));
    }
    for (int index = 0; index < cursors.size() && context.causes().witnessesDdl(); index++) {
      new LabelRules(table.name(), index, rowLanes, context.causes(), inTable)
          .check(rows.get(index).reader(), read(histories, table.name()), tenure(table));
    }
    if (context.causes().witnessesDdl() && (table.left() || !table.exists())) {
      List<Spool.Reader> lanes = rows.stream().map(Spool.Tape::reader).toList();
      new DepartureRules(table.name(), context.causes(), inTable)
          .checkRowsLeft(lanes, read(histories, table.name()), tenure(table));
    }
    Replay replay =
        new Replay(
            table,
            tenure(table),
            context,
            read(histories, table.name()),
            cursors,
            rowLanes,
            table.hasEventsTopic() ? eventsRules(table, inTable) : null,
            inTable);
    return replay.run().plus(new Totals(0, 0, 0, resends));
  }

  private EventsTopicRules eventsRules(Table table, Consumer<String> inTable) {
    Run events = new Run(table.lane(0), Topic.EVENTS);
    return new EventsTopicRules(
        read(records, events),
        read(records, events),
        table.baseSeq(),
        text -> inTable.accept("events: " + text));
  }

  /** The positions whose changes belong to this placement. A first schema tells of each move. */
  private Stretch tenure(Table table) {
    return new Stretch(
        table.placement() == 0 ? Long.MIN_VALUE : beginning(table.name(), table.placement()),
        table.left() ? beginning(table.name(), table.placement() + 1) : Long.MAX_VALUE);
  }

  private long beginning(String table, int placement) {
    return schemas.entrySet().stream()
        .filter(
            lane -> lane.getKey().table().equals(table) && lane.getKey().placement() >= placement)
        .mapToLong(lane -> lane.getValue().getFirst().pos())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The rules that need no other lane. Returns the number of resends. */
  private long judgeLane(Table table, LaneName lane, Context context, Consumer<String> inMain) {
    Timeline timeline = table.lanes().get(lane.lane());
    long reached = table.reached().get(lane.lane());
    Causes causes = context.causes();
    Run main = new Run(lane, Topic.TABLE);
    Run early = new Run(lane, Topic.EARLY);
    Consumer<String> inEarly = text -> inMain.accept("early: " + text);

    List<Stretch> skipped =
        LaneRules.checkTable(read(records, main), table.baseSeq(), reached, inMain);
    List<Stretch> earlySkipped =
        LaneRules.checkEarly(
            read(records, early),
            table.baseSeq(),
            skipped,
            timeline.firstOfEpoch() != null,
            inEarly);
    Run events = new Run(lane, Topic.EVENTS);
    new ClaimRules(
            read(records, main),
            read(records, early),
            read(records, events),
            table.baseSeq(),
            skipped,
            causes,
            inMain)
        .check(read(claims, lane), timeline, reached);
    SchemaRules described = new SchemaRules(schemas.getOrDefault(lane, List.of()), causes, inMain);
    described.checkRecords(appearance(main));
    described.checkEarly(appearance(early));
    described.checkAlters(alters.getOrDefault(lane, Map.of()), reached);
    described.checkLast(table.left() ? null : table.columns(), context.outputs().get(table.name()));
    if (causes.complete()) {
      CauseRules caused = new CauseRules(table.name(), tenure(table).to(), causes, inMain);
      caused.checkReports(timeline, reached);
      caused.checkRecords(read(records, main), read(histories, table.name()));
    }
    // A record that was sent ahead stays uncommitted only while writes go on, or if a topic is
    // lost.
    boolean mayRunAhead = causes.mayHaveLostATopicSince(0);
    return ResendRules.check(
            read(committed, main), read(uncommitted, main), skipped, mayRunAhead, inMain)
        + ResendRules.check(
            read(committed, early), read(uncommitted, early), earlySkipped, mayRunAhead, inEarly)
        + ResendRules.check(
            read(committed, events),
            read(uncommitted, events),
            EventsTopicRules.skipped(read(records, events)),
            mayRunAhead,
            text -> inMain.accept("events: " + text));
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
