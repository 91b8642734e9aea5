package dev.tidemark.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** One shard whose records and reports a test writes one by one, and a consumer of them. */
final class Script {
  static final TopicPartition EARLY = new TopicPartition("p.early", 0);

  final FakeTopics topics = new FakeTopics(1, new Random(Long.getLong("seed", 1)));
  final List<Change> changes = new ArrayList<>();
  final List<Cut> cuts = new ArrayList<>();
  Subscription subscription;
  int largestBatch;
  int epoch = 1;
  long pos = 10;
  long shardGapPos;
  boolean shared;
  boolean describesNewTables = true;

  /** That of the next records; zero if they have none. */
  long number;

  /** Where the schemas topic ended when the present merger took the shard. */
  long takeoverOffset;

  private final Map<String, Table> tables = new TreeMap<>();

  final class Table {
    final String name;
    final TopicPartition partition;
    String state = "live";
    long seq;
    long earlySeq;
    long firstSeq = 1;
    long gapPos;
    private Runnable held = () -> {};
    String padding = "";

    /** Further members of its reports, each with a comma after it. */
    String members = "";

    private String described = "";
    private String parkedReport;

    private final int lane;
    private final int lanes;
    private final int placement;

    Table(String name) {
      this(name, 0, 1, 0);
    }

    private Table(String name, int lane, int lanes, int placement) {
      this.placement = placement;
      seq = baseSeq();
      earlySeq = seq;
      firstSeq = seq + 1;
      this.name = name;
      this.lane = lane;
      this.lanes = lanes;
      partition =
          shared
              ? new TopicPartition("p.tables", 0)
              : new TopicPartition(placement == 0 ? "p." + name : "p.root", lane);
      if (describesNewTables) {
        describe("n", "json");
      }
    }

    void describe(String column, String format) {
      describe(column, format, described);
    }

    /** Its copy ends here, with no record of its own. */
    void goLive() {
      state = "live";
      describe("n", "json", described + json("'live':true,"));
    }

    /** They count as early records, until it is described again. */
    void writeToAnEventsTopic(int events) {
      describe("n", "json", described + json("'events':true,"));
      earlySeq += events;
    }

    private void describe(String column, String format, String more) {
      topics.append(
          new TopicPartition("p.schemas", 0),
          json(
              "{%s'version':1,'table':'%s','schema':'s','name':'t','placement':%d,'lane':%d,'seq':%d,'early_seq':%d,'pos':%d,'format':'%s','key':[],'columns':[{'name':'%s','type':'bigint'}]}",
              more, name, placement, lane, seq + 1, earlySeq + 1, pos, format, column),
          FakeTopics.OWN);
    }

    /** Describes it with the source's id for it, which releases before 0.8.0 left out. */
    void identify(long relation) {
      described = json("'relation':%d,'lanes':%d,", relation, lanes);
      describe("n", "json");
    }

    /** Describes it with the id that it has in a later epoch. */
    void identify(long relation, int epoch) {
      described = json("'relation':%d,'epoch':%d,", relation, epoch);
      describe("n", "json");
    }

    /** The table's topic keeps the column "n". */
    void describeEarly(String column) {
      topics.append(
          new TopicPartition("p.schemas", 0),
          json(
              "{'version':1,'table':'%s','schema':'s','name':'t','lane':0,'seq':%d,'early_seq':%d,'pos':%d,'format':'json','key':[],'columns':[{'name':'n','type':'bigint'}],'early':{'key':[],'columns':[{'name':'%s','type':'bigint'}]}}",
              name, seq + 1, earlySeq + 1, pos, column),
          FakeTopics.OWN);
    }

    void insert(long value) {
      topics.append(partition, inserted(++seq, value), headers(seq));
    }

    void insertHeldBack(long value) {
      release();
      long id = ++seq;
      Map<String, Object> headers = headers(id);
      held = () -> topics.append(partition, inserted(id, value), headers);
    }

    void release() {
      held.run();
      held = () -> {};
    }

    void early(long value) {
      Map<String, Object> headers = headers(++earlySeq);
      headers.put("after_seq", seq);
      topics.append(EARLY, inserted(earlySeq, value), headers);
    }

    /** As the pipeline does before it copies the table again. */
    void truncate(long skippedSeqs) {
      truncate(skippedSeqs, "recopy");
    }

    void truncate(long skippedSeqs, String origin) {
      seq += skippedSeqs + 1;
      firstSeq = seq + 1;
      topics.append(
          partition,
          json("{'seq':%d,'pos':%d,'op':'truncate','count':1,'origin':'%s'}", seq, pos, origin),
          headers(seq));
    }

    Map<String, Object> headers(long id) {
      Map<String, Object> headers =
          new HashMap<>(
              Map.of(
                  "table",
                  name,
                  "placement",
                  placement,
                  "lane",
                  lane,
                  "seq",
                  id,
                  "pos",
                  pos,
                  "epoch",
                  epoch));
      if (number > 0 && lanes > 1) {
        headers.put("number", number);
      }
      return headers;
    }

    /** Its reports count no further record, until it is unparked. */
    void park() {
      parkedReport =
          report()
              .replace(
                  json("'state':'%s'", state),
                  json(
                      "'state':'failed','error':'too large','parked':{'bytes':1},'events_to':%d",
                      pos - 1));
    }

    void unpark() {
      parkedReport = null;
    }

    /** As the pipeline forgets a dropped table. */
    void forget() {
      end("retired");
    }

    /** The lane leaves the reports, and this is its last. */
    void end(String lastState) {
      state = lastState;
      topics.append(
          new TopicPartition("p.schemas", 0),
          json(
              "{'version':1,'last_report':{'shard':0,'epoch':%d,'pos':%d,'lanes':[%s]}}",
              epoch, pos, report()),
          FakeTopics.OWN);
      loseReports();
    }

    /** Both seqs go on above the base, and the table is described there. */
    void jump(long base) {
      seq = base;
      earlySeq = base;
      firstSeq = base + 1;
      revive();
      describe("n", "json");
    }

    /** Returns its next lane, which is pending in another topic. */
    Table move() {
      state = "retired";
      Table next = new Table(name, lane, lanes, placement + 1);
      next.state = "pending";
      tables.put(name + "@" + next.placement, next);
      return next;
    }

    private long baseSeq() {
      return placement * 5_000_000_000L;
    }

    void revive() {
      state = "live";
      tables.put(name, this);
    }

    void loseReports() {
      tables.values().remove(this);
    }

    private String inserted(long id, long value) {
      return json(
          "{%s'seq':%d,'pos':%d,'op':'insert','count':1,'after':{'n':%d}}",
          padding, id, pos, value);
    }

    private String report() {
      if (parkedReport != null) {
        return parkedReport;
      }
      return json(
          "{%s'table':'%s','placement':%d,'base_seq':%d,'lane':%d,'topic':'%s','partition':%d,'shards':%s,'state':'%s','generation':%d,'seq':%d,'first_seq':%d,'early_seq':%d,'gap':{'to':%d}}",
          members,
          name,
          placement,
          baseSeq(),
          lane,
          partition.topic(),
          partition.partition(),
          Collections.nCopies(lanes, 0),
          state,
          firstSeq,
          seq,
          firstSeq,
          earlySeq,
          gapPos);
    }
  }

  Table table(String name) {
    return tables.computeIfAbsent(name, Table::new);
  }

  /** One lane of a table that has several. */
  Table lane(String name, int lane, int lanes) {
    return tables.computeIfAbsent(name + "/" + lane, _ -> new Table(name, lane, lanes, 0));
  }

  /** Writes records of an earlier transaction. */
  void at(long earlierPos, Runnable writes) {
    long present = pos;
    pos = earlierPos;
    writes.run();
    pos = present;
  }

  /** Ends the present transaction. */
  void report() {
    report(pos);
  }

  /** Ends the present transaction, in which no table has changed. */
  void reportNoLane() {
    topics.append(
        new TopicPartition("p.progress", 0),
        json("{'version':2,'epoch':%d,'pos':%d,'ts':0,'lanes':[]}", epoch, pos++),
        FakeTopics.OWN);
  }

  void report(long rollCallPos, String... absent) {
    topics.append(
        new TopicPartition("p.progress", 0),
        json(
            "{'version':2,'epoch':%d,'pos':%d,'ts':0,'full':true,'gap':{'to':%d},'schemas':{'offset':%d,'records':%d},'roll_call':{'pos':%d,'ts':0,'absent':[%s]},'lanes':[%s]}",
            epoch,
            pos++,
            shardGapPos,
            takeoverOffset,
            topics.end(new TopicPartition("p.schemas", 0)) - takeoverOffset,
            rollCallPos,
            List.of(absent).stream().map(name -> "'" + name + "'").collect(Collectors.joining(",")),
            tables.values().stream().map(Table::report).collect(Collectors.joining(","))),
        FakeTopics.OWN);
  }

  static SubscriptionBuilder wanted() {
    return Subscription.to("p", Map.of());
  }

  void open(SubscriptionBuilder wanted) {
    subscription = wanted.open(topics.connect());
  }

  void resume(SubscriptionBuilder wanted) {
    open(wanted.resumeFrom(Bookmark.fromBytes(subscription.bookmark().toBytes())));
  }

  /** Polls far more often than it takes to fetch what there is. */
  void drain() {
    for (int poll = 0; poll < 300; poll++) {
      Batch batch = subscription.poll(Duration.ZERO);
      changes.addAll(batch.changes());
      largestBatch = Math.max(largestBatch, batch.changes().size());
      batch.cut().ifPresent(cuts::add);
    }
  }

  /** Each change's value, and zero for a truncate. */
  List<Long> values() {
    return changes.stream()
        .map(change -> change.after() == null ? 0L : (Long) change.after().get("n"))
        .toList();
  }

  TablePosition position(String table) {
    return cuts.getLast().tables().get(table);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String json(String template, Object... values) {
    return template.formatted(values).replace('\'', '"');
  }
}
