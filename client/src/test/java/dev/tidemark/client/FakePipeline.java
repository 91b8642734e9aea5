package dev.tidemark.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * A source and three shards that follow it at their own pace, and write as docs/formats.md says.
 */
final class FakePipeline {
  static final int SHARDS = 3;
  static final Map<String, List<Integer>> LANES =
      new TreeMap<>(Map.of("s.busy", List.of(0), "s.idle", List.of(0), "s.wide", List.of(1, 2, 0)));

  final FakeTopics topics;

  /** Each table's rows after each commit. */
  final Map<SourcePosition, Map<String, List<Long>>> history = new HashMap<>();

  /** The table, op and value of each change to a row that the source has made. */
  final List<String> events = new ArrayList<>();

  boolean reportsLanes = true;

  private final Random random;
  private final boolean shared;
  private final List<Commit> log = new ArrayList<>();
  private final Map<String, List<Long>> rows = new TreeMap<>();
  private final List<Lane> lanes = new ArrayList<>();
  private final int[] merged = new int[SHARDS];
  private final long[] lastFullOffset = new long[SHARDS];
  private SourcePosition place = SourcePosition.START;

  private record Step(String table, String op, long value, boolean restore) {}

  private record Commit(SourcePosition place, List<Step> steps) {}

  private static final class Lane {
    String table;
    int index;
    int shard;
    TopicPartition partition;
    long seq;
    long firstSeq = 1;
    long generation;
    boolean unreported;
  }

  /** The records of 0.4.0 do not. */
  boolean namesEpochs = true;

  FakePipeline(Random random) {
    this.random = random;
    topics = new FakeTopics(SHARDS, random);
    shared = random.nextBoolean();
    LANES.forEach((table, shards) -> {
      rows.put(table, new ArrayList<>());
      shards.forEach(shard -> addLane(table, shards.indexOf(shard), shard));
    });
    commit(place, List.of());
    IntStream.range(0, SHARDS).forEach(shard -> merge(shard, 1, true));
  }

  SourcePosition place() {
    return place;
  }

  void write() {
    List<Step> steps = new ArrayList<>();
    for (int left = random.nextInt(4); left > 0; left--) {
      String table =
          random.nextInt(20) == 0 ? "s.idle" : random.nextBoolean() ? "s.busy" : "s.wide";
      long value = random.nextInt(6);
      String op =
          random.nextInt(60) == 0
              ? "truncate"
              : rows.get(table).contains(value) && random.nextBoolean() ? "delete" : "insert";
      steps.add(new Step(table, op, value, false));
    }
    commit(new SourcePosition(place.epoch(), place.pos() + 1), steps);
  }

  void idle() {
    commit(new SourcePosition(place.epoch(), place.pos() + 1), List.of());
  }

  void insert(String table, long value) {
    commit(
        new SourcePosition(place.epoch(), place.pos() + 1),
        List.of(new Step(table, "insert", value, false)));
  }

  void mergeAll() {
    IntStream.range(0, SHARDS).forEach(shard -> merge(shard, Integer.MAX_VALUE / 2, true));
  }

  /** The source goes back in time, and comes up empty. */
  void restore() {
    commit(
        new SourcePosition(place.epoch() + 1, place.pos() / 2),
        LANES.keySet().stream().map(table -> new Step(table, "truncate", 0, true)).toList());
  }

  void merge(int shard, int commits, boolean full) {
    List<Lane> own = lanes.stream().filter(lane -> lane.shard == shard).toList();
    for (int end = Math.min(log.size(), merged[shard] + commits);
        merged[shard] < end;
        merged[shard]++) {
      Commit commit = log.get(merged[shard]);
      commit.steps.forEach(step -> own.forEach(lane -> emit(lane, step, commit.place)));
    }
    SourcePosition reached = log.get(merged[shard] - 1).place;
    String laneReports =
        own.stream()
            .filter(lane -> reportsLanes && (full || lane.unreported))
            .map(this::laneReport)
            .collect(Collectors.joining(","));
    TopicPartition progress = new TopicPartition("p.progress", shard);
    if (full) {
      topics.trim(progress, lastFullOffset[shard] - random.nextInt(3));
      lastFullOffset[shard] = topics.end(progress);
    }
    topics.append(
        progress,
        json(
            "{'version':1,'epoch':%d,'pos':%d,'ts':0,'full':%b,'lanes':[%s]}",
            reached.epoch(), reached.pos(), full, laneReports),
        FakeTopics.OWN);
  }

  /** As retention would. */
  void deleteOldRecords() {
    TopicPartition partition = lanes.get(random.nextInt(lanes.size())).partition;
    topics.trim(partition, random.nextLong(topics.end(partition) + 1));
  }

  void deleteAllRecords() {
    lanes.forEach(lane -> topics.trim(lane.partition, topics.end(lane.partition)));
  }

  void recreateTopics() {
    lanes.forEach(lane -> topics.recreate(lane.partition));
  }

  private void addLane(String table, int index, int shard) {
    Lane lane = new Lane();
    lane.table = table;
    lane.index = index;
    lane.shard = shard;
    lane.partition =
        shared ? new TopicPartition("p.tables", shard) : new TopicPartition("p." + table, index);
    lanes.add(lane);
    topics.append(
        new TopicPartition("p.schemas", shard),
        json(
            "{'version':1,'table':'%s','schema':'s','name':'t','lane':%d,'seq':1,'pos':0,'key':[],'columns':[{'name':'n','type':'bigint'}]}",
            table, index),
        FakeTopics.OWN);
  }

  private void commit(SourcePosition at, List<Step> steps) {
    place = at;
    List<Step> made = new ArrayList<>();
    for (Step step : steps) {
      List<Long> table = rows.get(step.table);
      if (step.op.equals("truncate")) {
        table.clear();
        made.add(step);
      } else if (step.op.equals("insert")
          ? table.add(step.value)
          : table.remove((Long) step.value)) {
        events.add(step.table + " " + step.op + " " + step.value);
        made.add(step);
      }
    }
    log.add(new Commit(at, made));
    history.put(
        at,
        rows.keySet().stream()
            .collect(
                Collectors.toMap(
                    table -> table, table -> rows.get(table).stream().sorted().toList())));
  }

  private void emit(Lane lane, Step step, SourcePosition at) {
    long pos = at.pos();
    boolean truncate = step.op.equals("truncate");
    if (!lane.table.equals(step.table)
        || !(truncate || step.value % LANES.get(step.table).size() == lane.index)) {
      return;
    }
    lane.seq += step.restore ? 1 + random.nextInt(2) * 1_000_000 : 1;
    lane.unreported = true;
    if (truncate) {
      lane.firstSeq = lane.seq + 1;
      lane.generation++;
    }
    String row = json("{'n':%d}", step.value);
    String value =
        json(
            "{'seq':%d,'pos':%d,'op':'%s','count':1,'before':%s,'after':%s,'origin':%s}",
            lane.seq,
            pos,
            step.op,
            step.op.equals("delete") ? row : null,
            step.op.equals("insert") ? row : null,
            step.restore ? "'repair'" : null);
    for (int sends = random.nextInt(10) == 0 ? 2 : 1; sends > 0; sends--) {
      Map<String, Object> headers =
          new HashMap<>(
              Map.of("table", lane.table, "lane", lane.index, "seq", lane.seq, "pos", pos));
      if (namesEpochs) {
        headers.put("epoch", at.epoch());
      }
      topics.append(lane.partition, value, headers);
    }
  }

  private String laneReport(Lane lane) {
    lane.unreported = false;
    return json(
        "{'table':'%s','lane':%d,'topic':'%s','partition':%d,'shards':%s,'state':'live','generation':%d,'seq':%d,'first_seq':%d,'early_seq':0}",
        lane.table,
        lane.index,
        lane.partition.topic(),
        lane.partition.partition(),
        LANES.get(lane.table),
        lane.generation,
        lane.seq,
        lane.firstSeq);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String json(String template, Object... values) {
    return template.formatted(values).replace('\'', '"');
  }
}
