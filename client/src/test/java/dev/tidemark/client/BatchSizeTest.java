package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Script.Table;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How much one poll returns. */
class BatchSizeTest {
  /** The saved record has 300 rows in a few kilobytes, and a fetch brings many. */
  @Test
  void aBatchIsLimitedByWhatItsRecordsOpenTo() throws IOException {
    Script script = new Script();
    script.pos = 9;
    byte[] record = StoredFormatsTest.saved("compressed.arrow");
    for (int index = 0; index < 60; index++) {
      Table table = script.table("s.t" + index);
      Map<String, Object> headers = table.headers(1);
      headers.put("last_seq", 300);
      script.topics.append(table.partition, record, headers);
      table.seq = 300;
    }
    script.report();
    script.open(wanted());
    script.drain();
    assertThat(script.changes).hasSize(60 * 300);
    assertThat(script.largestBatch).isLessThan(20 * 300);
  }
}
