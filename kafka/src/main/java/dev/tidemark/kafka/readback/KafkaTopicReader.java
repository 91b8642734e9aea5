package dev.tidemark.kafka.readback;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.RecordSink;
import dev.tidemark.output.SchemasReader;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.DebeziumCodec;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Reads output topics, and picks out the headers that place each record. */
public final class KafkaTopicReader implements TopicReader, SchemasReader {
  private static final String TABLE = Headers.TABLE.text();
  private static final String SEQ = Headers.SEQ.text();
  private static final String PLACEMENT = Headers.PLACEMENT.text();
  private static final String POS = Headers.POS.text();
  private static final String LAST_SEQ = RecordSink.LAST_SEQ.text();
  private static final String FORMER_KEY = DebeziumCodec.FORMER_KEY.text();

  private final CommittedReads reads;
  private final Topics topics;

  public KafkaTopicReader(CommittedReads reads, Topics topics) {
    this.reads = reads;
    this.topics = topics;
  }

  /** See {@link CommittedReads#sparing}. */
  KafkaTopicReader sparing() {
    return new KafkaTopicReader(reads.sparing(), topics);
  }

  @Override
  public void read(Placement table, int lane, long fromOffset, Predicate<Stored> visitor) {
    if (topics.exists(table.topic())) {
      reads.committed(partition(table, lane), fromOffset, record -> visitor.test(stored(record)));
    }
  }

  @Override
  public void readSchemas(Placement table, int lane, Consumer<Slice> visitor) {
    byte[] name = Slice.utf8(table.table().toString()).toArray();
    reads.all(
        topics.names().partition(Topic.SCHEMAS, table.shards().get(lane)),
        record -> {
          if (Arrays.equals(record.key(), name) && ForeignRecords.isOwn(record)) {
            visitor.accept(Slice.of(record.value()));
          }
        });
  }

  /** The topic's partitions from this one on that have a committed record. */
  public List<Integer> filledFrom(String topic, int first) {
    return IntStream.range(first, topics.partitions(topic))
        .filter(index ->
            reads
                .skippingDeleted()
                .first(new TopicPartition(topic, index), 0, _ -> true)
                .isPresent())
        .boxed()
        .toList();
  }

  /** Changes whenever records of the lane's partition are deleted. */
  record Start(Uuid topic, long offset) {}

  Start start(Placement table, int lane) {
    var found = topics.maker().describe(List.of(table.topic())).get(table.topic());
    return found == null
        ? new Start(Uuid.ZERO_UUID, 0)
        : new Start(found.topicId(), topics.extent(partition(table, lane)).start());
  }

  /** Above every record of the lane. */
  long endOffset(Placement table, int lane) {
    return topics.exists(table.topic()) ? topics.extent(partition(table, lane)).end() : 0;
  }

  private static TopicPartition partition(Placement table, int lane) {
    return new TopicPartition(table.topic(), table.partition(lane));
  }

  public static Stored stored(ConsumerRecord<byte[], byte[]> record) {
    Slice lastSeq = Headers.find(record, LAST_SEQ);
    return new Stored(
        record.offset(),
        Headers.find(record, TABLE),
        number(lastSeq != null ? lastSeq : Headers.find(record, SEQ)),
        number(Headers.find(record, POS)),
        record.value() == null ? null : Slice.of(record.value()),
        record.key() == null || Headers.find(record, FORMER_KEY) != null
            ? null
            : Slice.of(record.key()),
        Math.max(0, number(Headers.find(record, PLACEMENT))));
  }

  private static long number(@Nullable Slice text) {
    try {
      return text == null ? -1 : Decimal.parse(text);
    } catch (DamagedDataException e) {
      return -1;
    }
  }
}
