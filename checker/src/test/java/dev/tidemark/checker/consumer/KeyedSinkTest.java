package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records of one key, each as {@code table op before after [partition]}. */
class KeyedSinkTest {
  private final Causes causes = Causes.unknown();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "p r - a; p u a b; p d b -; p tombstone - -; p c - a",
        "p r - a; p d a -; p tombstone - -; q r - a",
        "p r - a; p t - -; p r - b"
      })
  void aRightOutputPasses(String records) {
    assertThat(findings("root", records)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "p r - a; p r - b; p d a -, p: seq 2 replaces a row in a sink that is not its before",
    "p r - a; p tombstone - -, p: seq 2 replaces a row in a sink that is not its before",
    "p r - a; p d a -; p u a b, p: seq 3 changes a key that a sink lacks",
    "p r - a; q r - a, q: seq 2 takes a key that a sink has from p",
    "p r - a; p d a -; q r - a; p tombstone - -, p: seq 4 takes a key that a sink has from q",
    "p r - a; p d a -; q r - a 1, q: seq 3 has a key that another Kafka partition has had",
    "p r - a; q t - -, q: seq 2 empties a sink of another table's rows"
  })
  void aWrongOneIsCaught(String records, String finding) {
    assertThat(findings("root", records)).containsExactly(finding);
  }

  @Test
  void unrelatedTablesMayHoldOneKey() {
    assertThat(findings("shared", "p r - a; q r - b; p d a -")).isEmpty();
  }

  @Test
  void aRowThatAnIgnoredDropLeftMayBeReplacedButNotDeleted() {
    causes.excuse(Causes.Kind.IGNORED, "p", 1, 1);
    assertThat(findings("root", "p r - a; q c - b; q d b -")).isEmpty();
    assertThat(findings("root", "p r - a; q d a -")).hasSize(1);
  }

  @Test
  void hiddenDdlExcusesOnlyWhatFollowsIt() {
    causes.excuse(Causes.Kind.HIDDEN_DDL, "p", 3, 3);
    assertThat(findings("root", "p r - a; p u a b; p d c -")).isEmpty();
    assertThat(findings("root", "p r - a; p d c -")).hasSize(1);
  }

  private List<String> findings(String topic, String records) {
    KeyedSink sink = new KeyedSink(Set.of("root"), causes);
    long seq = 0;
    for (String line : records.split("; ", -1)) {
      String[] words = line.split(" ", -1);
      seq++;
      String value =
          "{'op':'%s','before':%s,'after':%s,'source':{'seq':%d,'lsn':%4$d,'txId':1,'ts_us':1}}"
              .formatted(words[1], row(words[2]), row(words[3]), seq);
      var record =
          new ConsumerRecord<>(
              topic,
              words.length > 4 ? Integer.parseInt(words[4]) : 0,
              seq,
              words[1].equals("t") ? null : json("{'id':1}"),
              words[1].equals("tombstone") ? null : json(value));
      sink.apply(
          new Delivery(record, new Evidence.LaneName(words[0], 0), seq, 0, seq),
          Decoded.of(record, Columns.UNKNOWN, false));
    }
    Findings findings = new Findings();
    sink.check((_, _, _) -> false, findings);
    return findings.list();
  }

  private static String row(String letter) {
    return letter.equals("-") ? "null" : "{'id':1,'v':'" + letter + "'}";
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
