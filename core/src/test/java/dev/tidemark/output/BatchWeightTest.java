package dev.tidemark.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.encoding.OutputSplitter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A Kafka batch weighs up to 8 MiB, and a stock librdkafka consumer is sure to open only 33 MB. */
class BatchWeightTest {
  @ParameterizedTest
  @CsvSource({
    "JSON, false, 1",
    "JSON, false, 200",
    "DEBEZIUM, false, 1",
    "DEBEZIUM, false, 200",
    "DEBEZIUM, true, 1",
    "DEBEZIUM, true, 200"
  })
  void recordsOpenToLessThanFourTimesTheirWeight(Format format, boolean schemas, int columns) {
    assertWeighsEnough(
        Fixtures.settings(format, false, schemas, false, false),
        IntStream.range(0, columns)
            .mapToObj(index -> Samples.column("legacy_field_" + index, "text"))
            .toList());
  }

  private static void assertWeighsEnough(Settings settings, List<Column> columns) {
    Capture capture = Samples.capture(Samples.placement("p", "t", 0), settings, columns, List.of());
    Recorder out = new Recorder(capture);
    long[] weight = {0};
    OutputSplitter splitter =
        new OutputSplitter(
            capture,
            (bytes, piece) -> {
              weight[0] += bytes;
              piece.accept(out);
            });
    Slice row = Samples.image("x");

    splitter.rows(
        new CopiedRows(1, 9, 0, Samples.segments(1, List.of(row)).getFirst(), false),
        RecordFlags.LAST);
    assertThat(opened(out)).isLessThan(4 * weight[0]);

    weight[0] = 0;
    out.records.clear();
    splitter.change(new Change(2, 10, row, row, 7, 8, null), RecordFlags.EXACT);
    assertThat(opened(out)).isLessThan(4 * weight[0]);
  }

  @Test
  void anEnumsLabelsCountWhereEachRecordListsThem() {
    List<String> labels = IntStream.range(0, 2000).mapToObj(index -> "zone " + index).toList();
    Column zone = new Column("zone", "zone", Column.Kind.TEXT, Column.Order.LABELS, true, labels);

    assertWeighsEnough(
        Fixtures.settings(Format.DEBEZIUM, false, true, false, false), List.of(zone));
  }

  private static long opened(Recorder out) {
    return out.records.stream().mapToLong(record -> record.value().length()).sum();
  }
}
