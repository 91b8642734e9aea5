package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
      tail.follow(Map::of, later::add);

      assertThat(last).containsExactly("{4}", "{5}");
      assertThat(later).containsExactly("{6}", "{7}");
    }
  }

  @Test
  void theLeavesOfATableWaitForTheirSlowestShard() {
    Placement fast = lane("t", Format.JSON).capture().placement();
    Placement slow = lane("u", Format.JSON).capture().placement();
    try (var producer = producer()) {
      write(producer, slow, 1);
      write(producer, fast, 3);
      TableTail tail = pipeline.tail(List.of(fast, slow));
      List<String> lines = new ArrayList<>();

      tail.follow(Map::of, lines::add);
      write(producer, slow, 2);
      tail.extend();
      tail.read(lines::add);

      assertThat(lines).containsExactly("{1}", "{2}", "{3}");
    }
  }

  @Test
  void tailFollowsATableToItsNextPlacement() {
    Placement table = lane("t", Format.JSON).capture().placement();
    TableRecord moved = moved(TableRecord.of(table, false), topicOf("u"));
    try (var producer = producer()) {
      TableTail tail = pipeline.tail(List.of(table));
      List<String> lines = new ArrayList<>();

      write(producer, table, 1);
      tail.follow(() -> Map.of(table.table(), moved.withTopic("not-made-yet")), lines::add);
      write(producer, moved.placement(), 2);
      tail.follow(() -> Map.of(table.table(), moved), lines::add);

      assertThat(lines).containsExactly("{1}", "{2}");
    }
  }

  @Test
  void tailFollowsATableThroughSeveralPlacementsThoughTheFirstTopicIsDeleted() {
    Placement table = lane("t", Format.JSON).capture().placement();
    TableRecord once = moved(TableRecord.of(table, false), topicOf("u"));
    TableRecord twice = moved(once, topicOf("v"));
    try (var producer = producer()) {
      TableTail tail = pipeline.tail(List.of(table));
      List<String> lines = new ArrayList<>();

      write(producer, table, 1);
      tail.follow(Map::of, lines::add);
      write(producer, once.placement(), 2);
      write(producer, twice.placement(), 3);
      tail.follow(() -> Map.of(table.table(), twice), lines::add);
      assertThat(lines).containsExactlyInAnyOrder("{1}", "{2}", "{3}");

      pipeline.topics().delete(List.of(table.topic()));
      write(producer, twice.placement(), 4);
      tail.follow(() -> Map.of(table.table(), twice), lines::add);
      assertThat(lines).hasSize(4).endsWith("{4}");
    }
  }

  private String topicOf(String table) {
    return lane(table, Format.JSON).capture().placement().topic();
  }

  private static TableRecord moved(TableRecord table, String topic) {
    return table.movedTo(table.placement().withTopic(topic), TableRecord.Leaving.DELETE, 100);
  }

  private KafkaProducer<String, String> producer() {
    return new KafkaProducer<>(
        pipeline.clientProperties(), new StringSerializer(), new StringSerializer());
  }

  private static void write(KafkaProducer<String, String> producer, Placement table, int number) {
    var record = new ProducerRecord<String, String>(table.topic(), "{" + number + "}");
    record.headers().add("table", table.table().toString().getBytes(UTF_8));
    record.headers().add("pos", Integer.toString(number).getBytes(UTF_8));
    var _ = producer.send(record);
    producer.flush();
  }
}
