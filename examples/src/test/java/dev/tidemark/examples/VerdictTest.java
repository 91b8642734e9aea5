package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class VerdictTest {
  private final Places places = new Places(new HashMap<>());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
                    | 999.99      | pass
          5000      | 5001        | pass
                    |             | pass
          $5,000.00 | $5,001.00   | pass
                    | 1e-05       | pass
          500       | -500        | review
                    | $50,000.00  | review
                    | -$1,000.00  | review
                    | 2.5e+06     | review
                    | NaN         | review
          Infinity  | 1           | review
                    | ten         | review
                    | 1e999999999 | review
          """)
  void anAmountThatIsLargeOrUnreadableIsHeld(String before, String after, String verdict) {
    ObjectNode update = event(1, "update");
    update.putObject("before").put("amount", before);
    update.putObject("after").put("amount", after);

    assertThat(judge(update)).containsExactly(verdict + " 9 7 UPDATE public.t");
  }

  /** Any table may be a partition, and an update across partitions is logged as two halves. */
  @ParameterizedTest
  @CsvSource({"900, review", "-500, review", "499, pass"})
  void whatMayBeHalfOfALargeUpdateIsHeld(long amount, String verdict) {
    ObjectNode delete = event(1, "delete");
    delete.putObject("before").put("amount", amount);
    ObjectNode insert = event(2, "insert");
    insert.putObject("after").put("amount", amount);

    assertThat(judge(delete)).containsExactly(verdict + " 9 7 DELETE public.t");
    assertThat(judge(insert)).containsExactly(verdict + " 9 7 INSERT public.t");
  }

  @Test
  void changesThatGetNoVerdictAreNamed() {
    assertThat(judge(event(1, "gap").put("from", 3).put("to", 9)))
        .containsExactly("unseen 3 9 GAP public.t");
    assertThat(judge(event(5, "insert")))
        .containsExactly("unseen 0 9 GAP public.t", "pass 9 7 INSERT public.t");
  }

  @Test
  void anEventThatComesAgainGetsNoSecondVerdict() {
    assertThat(judge(event(1, "insert"))).hasSize(1);
    assertThat(judge(event(1, "insert"))).isEmpty();
  }

  @Test
  void aTruncateIsHeld() {
    assertThat(judge(event(1, "truncate"))).containsExactly("review 9 7 TRUNCATE public.t");
  }

  private static ObjectNode event(long seq, String op) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("seq", seq)
        .put("pos", 9)
        .put("txid", 7)
        .put("op", op);
  }

  private List<String> judge(ObjectNode event) {
    var record = new ConsumerRecord<>("p.public.t.events", 0, 0, "", event.toString());
    record.headers().add("table", "public.t".getBytes(UTF_8)).add("events", "1".getBytes(UTF_8));
    return FraudConsumer.judge(record, places);
  }
}
