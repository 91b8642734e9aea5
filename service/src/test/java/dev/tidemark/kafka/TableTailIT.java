package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class TableTailIT extends OnOneBroker {
  @Test
  void theLastRecordsAreAsManyAsAskedForThoughMoreArrive() {
    Placement table = lane("t", Format.JSON).capture().placement();
    try (var producer = producer()) {
      IntConsumer write = number -> write(producer, table, number);
      IntStream.rangeClosed(1, 5).forEach(write);
      TableTail tail = pipeline.tail(List.of(table));
      List<String> last = new ArrayList<>();
      List<String> later = new ArrayList<>();

      tail.keepLast(2);
      tail.read(line -> {
        last.add(line);
        write.accept(5 + last.size());
      });
      tail.follow(List::of, later::add);

      assertThat(last).containsExactly("{4}", "{5}");
      assertThat(later).containsExactly("{6}", "{7}");
    }
  }

  @Test
  void itFollowsATableToItsNextPlacement() {
    Placement table = lane("t", Format.JSON).capture().placement();
    Placement moved =
        table.withTopic(lane("u", Format.JSON).capture().placement().topic()).withVersion(1, 100);
    try (var producer = producer()) {
      TableTail tail = pipeline.tail(List.of(table));
      List<String> lines = new ArrayList<>();

      write(producer, table, 1);
      tail.follow(() -> List.of(moved.withTopic("not-made-yet")), lines::add);
      write(producer, moved, 2);
      tail.follow(() -> List.of(moved), lines::add);

      assertThat(lines).containsExactly("{1}", "{2}");
    }
  }

  private KafkaProducer<String, String> producer() {
    return new KafkaProducer<>(
        pipeline.clientProperties(), new StringSerializer(), new StringSerializer());
  }

  private static void write(KafkaProducer<String, String> producer, Placement table, int number) {
    var record = new ProducerRecord<String, String>(table.topic(), "{" + number + "}");
    record.headers().add("table", table.table().toString().getBytes(UTF_8));
    var _ = producer.send(record);
    producer.flush();
  }
}
