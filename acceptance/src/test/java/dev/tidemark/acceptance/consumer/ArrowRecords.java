package dev.tidemark.acceptance.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Row;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Decodes the arrow format with Arrow's own reader. */
final class ArrowRecords {
  private ArrowRecords() {}

  static List<Event> decode(ConsumerRecord<byte[], byte[]> record) {
    Lane lane = new Headers(record).lane();
    String key = record.key() == null ? null : new String(record.key(), UTF_8);
    List<Event> events = new ArrayList<>();
    try (RootAllocator allocator = new RootAllocator();
        ArrowStreamReader reader =
            new ArrowStreamReader(
                new ByteArrayInputStream(record.value()),
                allocator,
                CommonsCompressionFactory.INSTANCE)) {
      while (reader.loadNextBatch()) {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        for (int i = 0; i < batch.getRowCount(); i++) {
          int index = i;
          Function<String, Object> field = name -> batch.getVector(name).getObject(index);
          events.add(
              new Event(
                  lane,
                  (Long) field.apply("seq"),
                  0,
                  (Long) field.apply("pos"),
                  field.apply("op").toString(),
                  (Long) field.apply("count"),
                  row(field.apply("before")),
                  row(field.apply("after")),
                  (Long) field.apply("txid"),
                  Objects.toString(field.apply("origin"), null),
                  (Boolean) field.apply("last"),
                  (Boolean) field.apply("exact"),
                  key,
                  record.timestamp(),
                  System.currentTimeMillis()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return events;
  }

  private static Row row(Object struct) {
    if (struct == null) {
      return null;
    }
    Map<String, String> cells = new HashMap<>();
    ((Map<?, ?>) struct)
        .forEach((column, cell) -> {
          if (cell != null) {
            cells.put(
                column.toString().intern(),
                cell instanceof Boolean flag ? (flag ? "t" : "f") : cell.toString());
          }
        });
    return new Row(cells);
  }
}
