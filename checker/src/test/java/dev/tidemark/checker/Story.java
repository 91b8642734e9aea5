package dev.tidemark.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.checker.consumer.Deliveries;
import dev.tidemark.checker.consumer.Progress;
import dev.tidemark.checker.consumer.Schemas;
import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Digest;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.SourceChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A small run written out by hand, in which a fault can be planted by editing its text. The table
 * is keyless, and a row is one letter.
 *
 * <pre>
 * source  pos before after       a dash stands for no image; two dashes for a truncate
 * record  seq pos op count before after [origin] [last] [exact]
 * aborted ...                    a record that only read_uncommitted gets
 * early   ...
 * event   ...                    a record of the events topic
 * gap     seq pos from to        a gap record there
 * report  pos state generation seq rows [gap-from gap-to]
 * partial ...                    a report that is not full
 * silent  pos                    a report that is not full, and leaves the table out
 * blank                          the shard starts blank
 * unbegun                        a report with no commit and no lane
 * skip                           Kafka says that reports were deleted unread
 * schema  seq                    a later schema; one from seq 1 is always there
 *   alter   seq pos letter         an alter record and its schema, after which every row is that one
 *   compacted                      the topic was asked to be
 * rewritten pos row              after a truncate in the source, DDL has put this row there
 * debezium                       the format, in which records are only reads and repairs
 * dropped                        the source no longer has the table
 * witness pos                    from here on the history has all DDL
 * disturb pos                    these two are declared causes
 * excuse  kind from to
 * </pre>
 *
 * A line that ends in {@code @1} belongs to the second of two lanes. Words such as {@code
 * early_seq=9} set a field that would otherwise be right.
 */
final class Story {
  private static final String TABLE = "public.t";

  /** Eight of these hold about 200 debezium records. */
  private static final long CHUNK_BYTES = 3000;

  private static final Map<String, Columns> COLUMNS =
      Map.of(TABLE, new Columns(List.of(), Map.of("v", "text")));

  private final Evidence evidence;
  private final Causes causes;
  private final Findings findings = new Findings();
  private final Progress progress;
  private final Deliveries committed;
  private final Deliveries uncommitted;
  private final boolean laned;
  private final String format;
  private boolean compacted;
  private boolean dropped;
  private boolean hasEventsTopic;
  private final Digest[] digests = {Digest.ZERO, Digest.ZERO};
  private final long[] earlySeqs = {0, 0};

  private record Line(List<String> words, Map<String, String> fields, int lane) {
    static Line of(String text) {
      List<String> words = new ArrayList<>();
      Map<String, String> fields = new HashMap<>();
      for (String word : text.replace("@1", "").trim().split(" +", -1)) {
        int equals = word.indexOf('=');
        if (equals < 0) {
          words.add(word);
        } else {
          fields.put(word.substring(0, equals), word.substring(equals + 1));
        }
      }
      return new Line(words, fields, text.endsWith("@1") ? 1 : 0);
    }

    String word(int index) {
      return words.get(index);
    }

    long number(int index) {
      return Long.parseLong(word(index));
    }

    String field(String name, Object otherwise) {
      return fields.getOrDefault(name, otherwise.toString());
    }
  }

  private Story(Evidence evidence, Causes causes, boolean laned, String format) {
    this.format = format;
    this.evidence = evidence;
    this.causes = causes;
    this.laned = laned;
    progress = new Progress(evidence, findings, causes);
    committed = new Deliveries("p", true, () -> COLUMNS, evidence, findings);
    uncommitted = new Deliveries("p", false, Map::of, evidence, findings);
  }

  static List<String> findings(Evidence evidence, String text) {
    return findings(evidence, Causes.unknown(), text);
  }

  static List<String> findings(Evidence evidence, Causes causes, String text) {
    try (evidence) {
      Story story =
          new Story(
              evidence,
              causes,
              text.contains("@1"),
              text.contains("debezium") ? "debezium" : "json");
      ("schema 1\nschema 1 @1\n" + text)
          .lines()
          .filter(line -> !line.isBlank())
          .map(Line::of)
          .forEach(story::tell);
      Map<String, Evidence.Output> outputs =
          Map.of(TABLE, new Evidence.Output("p.public.t", story.format, story.compacted));
      evidence.judge(
          story.progress.tables(story.dropped ? Map.of() : COLUMNS),
          new Evidence.Context(List.of(), causes, outputs, row -> row, CHUNK_BYTES),
          story.findings);
      return story.findings.list();
    }
  }

  private void tell(Line line) {
    switch (line.word(0)) {
      case "source" -> source(line.number(1), row(line.word(2)), row(line.word(3)));
      case "report", "partial" -> report(line);
      case "silent" ->
          progress.add(
              json("{'shard':0,'epoch':0,'pos':" + line.word(1) + ",'full':false,'lanes':[]}"));
      case "blank" ->
          progress.add(
              json("{'shard':0,'epoch':0,'pos':0,'ts':0,'lanes':[{'table':'public.t','lane':0}]}"));
      case "unbegun" ->
          progress.add(json("{'shard':0,'epoch':0,'pos':0,'ts':0,'full':true,'lanes':[]}"));
      case "skip" -> progress.skipped(line.lane());
      case "compacted" -> compacted = true;
      case "debezium" -> {}
      case "dropped" -> dropped = true;
      case "witness" -> causes.witnessDdlFrom(line.number(1));
      case "rewritten" ->
          evidence.source(
              TABLE,
              new SourceChange(
                  line.number(1),
                  SourceChange.Kind.EXISTING,
                  RowIdentity.NONE,
                  row(line.word(2)),
                  0));
      case "schema" -> schema(line);
      case "alter" -> alter(line);
      case "disturb" -> causes.disturb(TABLE, line.number(1));
      case "excuse" ->
          causes.excuse(Causes.Kind.valueOf(line.word(1)), TABLE, line.number(2), line.number(3));
      case "aborted" -> uncommitted.add(List.of(record("p.public.t", line)));
      case "event" -> {
        hasEventsTopic = true;
        earlySeqs[0] = line.number(1);
        var event = record("p.public.t.events", line);
        event.headers().add("events", json("1"));
        commit(event);
      }
      case "gap" -> gap(line);
      case "early" -> {
        earlySeqs[line.lane()] = line.number(1);
        commit(record("p.early", line));
      }
      default -> {
        Digest before = line.word(3).equals("truncate") ? Digest.ZERO : digests[line.lane()];
        digests[line.lane()] =
            before
                .plus(digest(line.word(6)), line.number(4))
                .plus(digest(line.word(5)), -line.number(4));
        commit(record("p.public.t", line));
      }
    }
  }

  private void gap(Line line) {
    earlySeqs[0] = line.number(1);
    var record = new ConsumerRecord<byte[], byte[]>("p.public.t.events", 0, 0, null, null);
    record.headers().add("table", json(TABLE)).add("events", json("1"));
    List<String> names = List.of("seq", "pos", "gap_from", "gap_to");
    names.forEach(name -> record.headers().add(name, json(line.word(1 + names.indexOf(name)))));
    commit(record);
  }

  private void commit(ConsumerRecord<byte[], byte[]> record) {
    uncommitted.add(List.of(record));
    committed.add(List.of(record));
  }

  private void source(long pos, long before, long after) {
    SourceChange.Kind kind = pos == 0 ? SourceChange.Kind.EXISTING : SourceChange.Kind.WRITE;
    if (before == RowIdentity.NONE && after == RowIdentity.NONE) {
      kind = SourceChange.Kind.TRUNCATE;
    }
    evidence.source(
        TABLE, new SourceChange(pos, kind, before, after, RowIdentity.commit(pos, pos)));
  }

  private static long row(String letter) {
    return letter.equals("-")
        ? RowIdentity.NONE
        : RowIdentity.row(RowIdentity.cell(RowIdentity.column("v"), letter));
  }

  private static Digest digest(String letter) {
    HashValue128 hash =
        Hashing.xxh3_128()
            .hashBytesTo128Bits(((char) (letter.length() + 1) + letter).getBytes(UTF_8));
    return letter.equals("-")
        ? Digest.ZERO
        : new Digest(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  private void schema(Line line) {
    Schemas.add(
        json(
            "{'table':'public.t','lane':%d,'partition':%1$d,'seq':%s,'topic':'%s','format':'%s','columns':[{'name':'%s','type':'text','kind':'%s'}],'key':[%s],'placement':%s,'pos':%s}"
                .formatted(
                    line.lane(),
                    line.word(1),
                    line.field("topic", "p.public.t"),
                    line.field("format", format),
                    line.field("name", "v"),
                    line.field("kind", "text"),
                    line.field("key", ""),
                    line.field("placement", 0),
                    line.field("pos", 0))),
        evidence);
  }

  /**
   * The only column is dropped and added again. With {@code told=…}, the schema has another value.
   */
  private void alter(Line line) {
    UnaryOperator<String> members = letter -> "'drop':['v'],'add':{'v':'" + letter + "'}";
    Schemas.add(
        json(
            "{'table':'public.t','lane':0,'partition':0,'seq':%s,'pos':%s,'topic':'p.public.t','format':'json','columns':[{'name':'v','type':'text','kind':'text'}],'key':[],'alter':{%s}}"
                .formatted(
                    line.word(1), line.word(2), members.apply(line.field("told", line.word(3))))),
        evidence);
    String value =
        "{'seq':%s,'pos':%s,'op':'alter','count':0,'before':null,'after':null,%s,'last':true,'exact':true}"
            .formatted(line.word(1), line.word(2), members.apply(line.word(3)));
    var record = new ConsumerRecord<byte[], byte[]>("p.public.t", 0, 0, null, json(value));
    record
        .headers()
        .add("table", json(TABLE))
        .add("seq", json(line.word(1)))
        .add("pos", json(line.word(2)));
    commit(record);
  }

  private void report(Line line) {
    Digest digest = line.number(4) == 0 ? Digest.ZERO : digests[line.lane()];
    String lane =
        "'table':'public.t','topic':'p.public.t','lane':%d,'shards':%s,'state':'%s','generation':%s,'seq':%s,'rows':%s"
                .formatted(
                    line.lane(),
                    laned ? "[0,1]" : "[0]",
                    line.word(2),
                    line.word(3),
                    line.word(4),
                    line.word(5))
            + ",'first_seq':%s,'early_seq':%s,'digest':'%016x%016x','events_to':%s,'waiting':%s"
                .formatted(
                    line.field("first_seq", 1),
                    line.field("early_seq", earlySeqs[line.lane()]),
                    Long.valueOf(line.field("digest", digest.high())),
                    digest.low(),
                    line.field("events_to", Long.MAX_VALUE),
                    line.field("waiting", false))
            + (hasEventsTopic ? ",'events':{'topic':'p.public.t.events'}" : "")
            + ",'by_page':"
            + line.field("by_page", false)
            + ",'format':'"
            + format
            + "','placement':"
            + line.field("placement", 0)
            + (line.words().size() > 6
                ? ",'gap':{'from':" + line.word(6) + ",'to':" + line.word(7) + "}"
                : "");
    progress.add(
        json(
            "{'shard':%d,'epoch':%s,'pos':%s,'full':%s,'lanes':[{%s}]}"
                .formatted(
                    line.lane(),
                    line.field("epoch", 0),
                    line.word(1),
                    line.word(0).equals("report"),
                    lane)));
  }

  private ConsumerRecord<byte[], byte[]> record(String topic, Line line) {
    List<String> words = line.words();
    String origin =
        words.stream()
            .filter(Set.of("boundary", "repair", "dropped", "incomplete", "recopy")::contains)
            .map(word -> ",'origin':'" + word + "'")
            .findFirst()
            .orElse("");
    String value =
        "{'seq':%s,'pos':%s,'op':'%s','count':%s,'before':%s,'after':%s,'txid':%s,'ts':%2$s%s,'last':%s,'exact':%s}"
            .formatted(
                line.word(1),
                line.word(2),
                line.word(3),
                line.word(4),
                image(line.word(5)),
                image(line.word(6)),
                line.field("txid", line.word(2)),
                origin,
                words.contains("last"),
                words.contains("exact"));
    if (format.equals("debezium")) {
      value =
          "{'before':%s,'after':%s,'op':'%s','source':{'seq':%s,'lsn':%s%s,'last':%s,'exact':%s}}"
              .formatted(
                  image(line.word(5)),
                  image(line.word(6)),
                  line.word(3).charAt(0),
                  line.word(1),
                  line.word(2),
                  origin.replace("origin", "tidemark_origin"),
                  words.contains("last"),
                  words.contains("exact"));
    }
    byte[] key = words.contains("keyed") ? json("{'v':'a'}") : null;
    var record =
        new ConsumerRecord<>(
            topic, words.contains("astray") ? 9 : line.lane(), 0, key, json(value));
    record.headers().add("table", json(TABLE)).add("seq", json(line.word(1)));
    if (!words.contains("headless")) {
      record.headers().add("pos", json(words.contains("mislabelled") ? "1" : line.word(2)));
    }
    if (laned) {
      record.headers().add("lane", json(Integer.toString(line.lane())));
      record.headers().add("number", json(line.field("number", 2 * line.number(1) + line.lane())));
    }
    if (line.fields().containsKey("part")) {
      record.headers().add("part", json(line.field("part", 0)));
    }
    return record;
  }

  /** A row that is a digit is written as JSON's own number. */
  private static String image(String letter) {
    String value = Character.isDigit(letter.charAt(0)) ? letter : "'" + letter + "'";
    return letter.equals("-") ? "null" : "{'v':" + value + ",'absent':null}";
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
