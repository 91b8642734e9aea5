package dev.tidemark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestAuditTest {
  @TempDir Path spills;

  @Test
  void theDigestInProgressStandsInForExpiredRecordsAndCanStillDiffer() {
    Capture capture = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
    Slice row = Slice.utf8("one");
    for (Slice inSource : List.of(row, Slice.utf8("two"))) {
      try (TableDifference balance =
          new TableDifference(capture.shape(), 1, Set.of(), 1 << 20, spills)) {
        balance.add(Digest.EMPTY.plus(row, 1));
        try (TableDifference.Part source = balance.new Part()) {
          source.add(inSource, -1);
        }
        assertThat(balance.unequalBuckets().isEmpty()).isEqualTo(inSource.equals(row));
      }
    }
  }
}
