package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.kafka.batch.Headers;
import dev.tidemark.kafka.connection.Clients;
import dev.tidemark.kafka.connection.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells by their records whether topics are another program's. Every record of Tidemark's has a
 * {@code pos} header or is an {@link Envelope}. A topic can hold terabytes, so only its ends are
 * read.
 */
final class Authorship {
  private static final int FETCH_BYTES = 256 << 10;
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Transactions' markers take offsets too, so the last record may be a few from the end. */
  private static final int TAIL_OFFSETS = 4;

  private final Clients clients;

  Authorship(Clients clients) {
    this.clients = clients;
  }

  /** Those that have ever held a record. */
  Set<String> written(Collection<TopicDescription> topics) {
    Map<TopicPartition, OffsetSpec> wanted = new HashMap<>();
    partitions(topics).forEach(partition -> wanted.put(partition, OffsetSpec.latest()));
    Set<String> written = new HashSet<>();
    Futures.await("read the ends of topics", clients.admin().listOffsets(wanted).all())
        .forEach((partition, end) -> {
          if (end.offset() > 0) {
            written.add(partition.topic());
          }
        });
    return written;
  }

  /** Those in which a partition's oldest record is another program's. */
  Set<String> begunByOthers(Collection<TopicDescription> topics) {
    return sample(topics, Long.MAX_VALUE, 1);
  }

  /** Those in which one of a partition's latest records is another program's. */
  Set<String> continuedByOthers(Collection<TopicDescription> topics) {
    return sample(topics, TAIL_OFFSETS, TAIL_OFFSETS);
  }

  private Set<String> sample(Collection<TopicDescription> topics, long beforeEnd, int records) {
    Set<String> foreign = new HashSet<>();
    if (topics.isEmpty()) {
      return foreign;
    }
    var consumer = clients.consumer("authorship", FETCH_BYTES, POLL);
    try {
      Map<TopicPartition, Long> starts = consumer.beginningOffsets(partitions(topics));
      Map<TopicPartition, Long> ends = consumer.endOffsets(starts.keySet());
      for (TopicPartition partition : starts.keySet()) {
        long end = requireNonNull(ends.get(partition));
        long from = Math.max(requireNonNull(starts.get(partition)), end - beforeEnd);
        if (from < end && hasForeign(consumer, partition, new Topics.Extent(from, end), records)) {
          foreign.add(partition.topic());
        }
      }
      return foreign;
    } catch (KafkaException e) {
      throw PipelineException.of("read what topics hold", e);
    } finally {
      Clients.close(consumer);
    }
  }

  private static boolean hasForeign(
      KafkaConsumer<byte[], byte[]> consumer,
      TopicPartition partition,
      Topics.Extent extent,
      int records) {
    consumer.assign(List.of(partition));
    consumer.seek(partition, extent.start());
    long startNanos = System.nanoTime();
    for (int seen = 0; seen < records && consumer.position(partition) < extent.end(); ) {
      for (var record : consumer.poll(POLL)) {
        if (!isTidemarks(record)) {
          return true;
        }
        seen++;
      }

      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        throw new PipelineException("cannot read " + partition + ": Kafka does not answer");
      }
    }
    return false;
  }

  private static boolean isTidemarks(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    // An empty value is what a merger writes to staging to find its leader.
    return record.headers().lastHeader(Headers.POS.text()) != null
        || (value != null && (value.length == 0 || Envelope.isIntact(Slice.of(value))));
  }

  private static List<TopicPartition> partitions(Collection<TopicDescription> topics) {
    return topics.stream()
        .flatMap(topic ->
            topic.partitions().stream()
                .map(one -> new TopicPartition(topic.name(), one.partition())))
        .toList();
  }
}
