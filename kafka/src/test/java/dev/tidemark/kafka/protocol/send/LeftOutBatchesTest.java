package dev.tidemark.kafka.protocol.send;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Outlet.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class LeftOutBatchesTest {
  private static final int RECORDS = 10_000;
  private static final long PORTION_BYTES = 100_000;

  private long heldBytes;

  @Test
  void recordsAreOpenedAPortionAtATimeAndTheSenderHoldsTheirBatchMeanwhile() {
    LeftOutBatches rest = new LeftOutBatches(bytes -> heldBytes -= bytes, PORTION_BYTES);
    rest.add(new Destination("t", 0), List.of(batch(0), batch(RECORDS)));
    List<Integer> values = new ArrayList<>();

    rest.take(portion -> {
      assertThat(portion.stream().skip(1).mapToLong(Item::bytes).sum()).isLessThan(PORTION_BYTES);
      portion.forEach(item -> values.add(Integer.valueOf(item.record().value().text())));
      assertThat(heldBytes > 0).isEqualTo(values.size() < 2 * RECORDS);
    });

    assertThat(values).isEqualTo(IntStream.range(0, 2 * RECORDS).boxed().toList());
    assertThat(heldBytes).isZero();
  }

  private static MemoryRecords batch(int first) {
    BatchBuilder batch = new BatchBuilder(Compression.zstd().build(), 1 << 20);
    for (int value = first; value < first + RECORDS; value++) {
      batch.header(Headers.TABLE, Slice.utf8("public.t"));
      batch.add(null, Slice.utf8("" + value));
    }
    return batch.build().seal();
  }
}
