package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.batch.Headers;
import dev.tidemark.kafka.connection.BrokerClient;
import dev.tidemark.kafka.connection.Clients;
import dev.tidemark.kafka.connection.Fetches;
import dev.tidemark.kafka.connection.Futures;
import dev.tidemark.kafka.connection.StoredRecords;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * Tells by their records whether topics are another program's. Every record of Tidemark's has a
 * {@code pos} header or is an {@link Envelope}. A topic can hold terabytes, so only its ends are
 * read.
 */
final class ForeignTopicCheck {
  /** Each partition takes a round trip, and an upgrade waits for thousands of them. */
  private static final int LINKS = 4;

  /** Transactions' markers take offsets too, so the last record may be a few from the end. */
  private static final int TAIL_OFFSETS = 4;

  /** How long every broker may take to hear of a new topic. */
  private static final Duration SPREAD = Duration.ofSeconds(5);

  private final Clients clients;

  ForeignTopicCheck(Clients clients) {
    this.clients = clients;
  }

  /** Those that have ever held a record. */
  Set<String> written(Collection<TopicDescription> topics) {
    return offsets(partitions(topics), OffsetSpec.latest()).entrySet().stream()
        .filter(end -> end.getValue() > 0)
        .map(end -> end.getKey().topic())
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Those in which a partition's oldest record is another program's. */
  Set<String> begunByOthers(Collection<TopicDescription> topics) {
    return sample(topics, Long.MAX_VALUE, 1);
  }

  /** Those in which one of a partition's latest records is another program's. */
  Set<String> continuedByOthers(Collection<TopicDescription> topics) {
    return sample(topics, TAIL_OFFSETS, TAIL_OFFSETS);
  }

  private Set<String> sample(Collection<TopicDescription> topics, long beforeEnd, int batches) {
    List<TopicPartition> partitions = partitions(topics);
    Map<TopicPartition, Long> starts = offsets(partitions, OffsetSpec.earliest());
    Map<TopicPartition, Topics.Extent> wanted = new HashMap<>();
    offsets(partitions, OffsetSpec.latest())
        .forEach((partition, end) ->
            wanted.put(
                partition,
                new Topics.Extent(
                    Math.max(requireNonNull(starts.get(partition)), end - beforeEnd), end)));
    wanted.values().removeIf(extent -> extent.start() >= extent.end());
    return wanted.keySet().stream()
        .gather(Gatherers.windowFixed(wanted.size() / LINKS + 1))
        .gather(Gatherers.mapConcurrent(LINKS, some -> foreignAmong(some, wanted, batches)))
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  /** On a link of its own, as a shared one would ask after all these topics from then on. */
  private List<String> foreignAmong(
      List<TopicPartition> partitions, Map<TopicPartition, Topics.Extent> extents, int batches) {
    try (BrokerClient brokerClient = clients.brokerClient("authorship")) {
      brokerClient.leaders(partitions);
      Fetches fetches = new Fetches(brokerClient, () -> {});
      return partitions.stream()
          .filter(one -> hasForeign(fetches, one, requireNonNull(extents.get(one)), batches))
          .map(TopicPartition::topic)
          .toList();
    }
  }

  /** A batch has one author, so its first record speaks for it. */
  private static boolean hasForeign(
      Fetches fetches, TopicPartition partition, Topics.Extent extent, int batches) {
    boolean[] foreign = {false};
    long offset = extent.start();
    for (int seen = 0; seen < batches && offset < extent.end() && !foreign[0]; ) {
      RecordBatch batch =
          fetches
              .settled(partition, offset, 1)
              .map(answer -> FetchResponse.recordsOrFail(answer).batchIterator())
              .filter(Iterator::hasNext)
              .map(Iterator::next)
              .orElse(null);
      if (batch == null) {
        // The rest has just been trimmed, or is in an open transaction.
        return false;
      }
      if (!batch.isControlBatch()) {
        seen++;
        StoredRecords.visit(
            batch,
            first -> {
              foreign[0] = !isTidemarks(first);
              return false;
            });
      }
      offset = batch.nextOffset();
    }
    return foreign[0];
  }

  private static boolean isTidemarks(Record record) {
    // An empty value is what a merger writes to staging to find its leader.
    return Stream.of(record.headers()).anyMatch(header -> header.key().equals(Headers.POS.text()))
        || record.valueSize() == 0
        || (record.hasValue() && Envelope.isIntact(Slice.of(Utils.toArray(record.value()))));
  }

  private Map<TopicPartition, Long> offsets(List<TopicPartition> partitions, OffsetSpec which) {
    Map<TopicPartition, OffsetSpec> wanted = new HashMap<>();
    partitions.forEach(partition -> wanted.put(partition, which));
    String what = "read the ends of topics";
    long startNanos = System.nanoTime();
    var answer = clients.admin().listOffsets(wanted).all();
    // The broker that is asked may not yet know a topic that another has just described.
    while (Futures.failsWith(UnknownTopicOrPartitionException.class, what, answer)
        && System.nanoTime() - startNanos < SPREAD.toNanos()) {
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      answer = clients.admin().listOffsets(wanted).all();
    }
    Map<TopicPartition, Long> offsets = new HashMap<>();
    Futures.await(what, answer)
        .forEach((partition, found) -> offsets.put(partition, found.offset()));
    return offsets;
  }

  private static List<TopicPartition> partitions(Collection<TopicDescription> topics) {
    return topics.stream()
        .flatMap(topic ->
            topic.partitions().stream()
                .map(one -> new TopicPartition(topic.name(), one.partition())))
        .toList();
  }
}
