package dev.tidemark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import dev.tidemark.output.TopicReader.Stored;
import dev.tidemark.output.encoding.FormerShapes;
import dev.tidemark.output.encoding.LatestByKey;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactedAuditTest {
  @TempDir Path spills;

  @Test
  void aKeyThatStandsFromBeforeTheLatestCopyGetsANote() {
    Capture capture = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
    Slice table = Slice.utf8("public.t");
    Slice value = Slice.utf8("{}");
    try (LatestByKey rows = new LatestByKey(1 << 20, spills);
        TableDifference difference =
            new TableDifference(capture.shape(), 1, Set.of(), 1 << 20, spills)) {
      CompactedAudit audit = new CompactedAudit(capture, rows, false);
      // This lane's copy begins at seq 1.
      CompactedAudit.Lane lane =
          audit.new Lane(FormerShapes.none(capture), Samples.live(capture, 1), _ -> true);
      lane.accept(new Stored(0, table, 0, 1, value, Slice.utf8("stands")));
      lane.accept(new Stored(1, table, 0, 1, value, Slice.utf8("removed")));
      lane.accept(new Stored(2, table, 0, 1, null, Slice.utf8("removed")));
      audit.addTo(difference);

      assertThat(difference.unequalBuckets()).isEmpty();
      assertThat(audit.notes())
          .singleElement()
          .asString()
          .contains("still has 1 key from before", "fresh_seq");
    }
  }
}
