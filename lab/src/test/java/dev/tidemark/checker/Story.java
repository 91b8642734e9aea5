package dev.tidemark.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.checker.consumer.Deliveries;
import dev.tidemark.checker.consumer.Progress;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.SourceChange;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * report  pos state generation seq rows [gap-from gap-to]
 * partial ...                    a report that is not full
 * silent  pos                    a report that is not full, and leaves the table out
 * skip                           Kafka says that reports were deleted unread
 * </pre>
 *
 * A line that ends in {@code @1} belongs to the second of two lanes.
 */
final class Story {
  private static final String TABLE = "public.t";

  private final Evidence evidence;
  private final Findings findings = new Findings();
  private final Progress progress;
  private final Deliveries committed;
  private final Deliveries uncommitted;
  private final boolean laned;

  private Story(Evidence evidence, boolean laned) {
    this.evidence = evidence;
    this.laned = laned;
    progress = new Progress(evidence, findings);
    committed = new Deliveries("p", true, () -> Map.of(TABLE, Columns.UNKNOWN), evidence, findings);
    uncommitted = new Deliveries("p", false, Map::of, evidence, findings);
  }

  static List<String> findings(Evidence evidence, String text) {
    try (evidence) {
      Story story = new Story(evidence, text.contains("@1"));
      text.lines().filter(line -> !line.isBlank()).forEach(story::tell);
      evidence.judge(story.progress.tables(Set.of(TABLE), List.of()), story.findings);
      return story.findings.list();
    }
  }

  private void tell(String line) {
    int lane = line.endsWith("@1") ? 1 : 0;
    List<String> words = List.of(line.replace("@1", "").trim().split(" +"));
    switch (words.getFirst()) {
      case "source" -> source(Long.parseLong(words.get(1)), row(words.get(2)), row(words.get(3)));
      case "report", "partial" -> report(words, lane);
      case "silent" ->
          progress.add(
              json("{'shard':0,'epoch':0,'pos':" + words.get(1) + ",'full':false,'lanes':[]}"));
      case "skip" -> progress.skipped(lane);
      case "aborted" -> uncommitted.add(List.of(record("p.public.t", words, lane)));
      default -> {
        var record =
            record(words.getFirst().equals("early") ? "p.early" : "p.public.t", words, lane);
        uncommitted.add(List.of(record));
        committed.add(List.of(record));
      }
    }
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

  private void report(List<String> words, int lane) {
    String gap =
        words.size() > 6 ? ",'gap':{'from':" + words.get(6) + ",'to':" + words.get(7) + "}" : "";
    progress.add(
        json(
            "{'shard':%d,'epoch':0,'pos':%s,'full':%s,'lanes':[{'table':'public.t','lane':%1$d,'shards':%s,'state':'%s','generation':%s,'seq':%s,'early_seq':0,'rows':%s%s}]}"
                .formatted(
                    lane,
                    words.get(1),
                    words.getFirst().equals("report"),
                    laned ? "[0,1]" : "[0]",
                    words.get(2),
                    words.get(3),
                    words.get(4),
                    words.get(5),
                    gap)));
  }

  private ConsumerRecord<byte[], byte[]> record(String topic, List<String> words, int lane) {
    String origin =
        words.stream()
            .filter(Set.of("boundary", "repair")::contains)
            .map(word -> ",'origin':'" + word + "'")
            .findFirst()
            .orElse("");
    String value =
        "{'seq':%s,'pos':%s,'op':'%s','count':%s,'before':%s,'after':%s,'txid':%2$s,'ts':%2$s%s,'last':%s,'exact':%s}"
            .formatted(
                words.get(1),
                words.get(2),
                words.get(3),
                words.get(4),
                image(words.get(5)),
                image(words.get(6)),
                origin,
                words.contains("last"),
                words.contains("exact"));
    byte[] key = words.contains("keyed") ? json("{'v':'a'}") : null;
    var record =
        new ConsumerRecord<>(topic, words.contains("astray") ? 9 : lane, 0, key, json(value));
    record.headers().add("table", json(TABLE)).add("seq", json(words.get(1)));
    if (!words.contains("headless")) {
      record.headers().add("pos", json(words.contains("mislabelled") ? "1" : words.get(2)));
    }
    if (laned) {
      record.headers().add("lane", json(Integer.toString(lane)));
    }
    return record;
  }

  private static String image(String letter) {
    return letter.equals("-") ? "null" : "{'v':'" + letter + "','absent':null}";
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
