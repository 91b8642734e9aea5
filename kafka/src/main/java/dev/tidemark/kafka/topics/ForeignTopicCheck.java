package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.connection.ForeignRecords.Sample;
import dev.tidemark.kafka.protocol.connection.Futures;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Tells by their records whether topics are another program's. */
final class ForeignTopicCheck {
  /** Each partition takes a round trip, and an upgrade waits for thousands of them. */
  private static final int CLIENTS = 4;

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
    return sample(topics, 1, Sample::isForeign);
  }

  /** Those in which any record is another program's. It reads them whole. */
  Set<String> writtenByOthers(Collection<TopicDescription> topics) {
    return sample(topics, Long.MAX_VALUE, Sample::isForeign);
  }

  /**
   * Those in which a partition's oldest record is from a producer that has written to none of the
   * pipeline's {@code own} topics. Records do not name their pipeline, but Kafka gives no two
   * transactional ids the same producer id.
   */
  Set<String> begunByOtherProducers(
      Collection<TopicDescription> topics, Collection<TopicDescription> own) {
    Set<Long> producers = ConcurrentHashMap.newKeySet();
    sample(
        topics.isEmpty() ? List.of() : own,
        Long.MAX_VALUE,
        batch -> {
          producers.add(batch.producerId());
          return false;
        });
    return sample(topics, 1, batch -> !producers.contains(batch.producerId()));
  }

  private Set<String> sample(
      Collection<TopicDescription> topics, long batches, Predicate<Sample> foreign) {
    List<TopicPartition> partitions = partitions(topics);
    Map<TopicPartition, Long> starts = offsets(partitions, OffsetSpec.earliest());
    Map<TopicPartition, Topics.Extent> wanted = new HashMap<>();
    offsets(partitions, OffsetSpec.latest())
        .forEach((partition, end) ->
            wanted.put(partition, new Topics.Extent(requireNonNull(starts.get(partition)), end)));
    wanted.values().removeIf(extent -> extent.start() >= extent.end());
    return wanted.keySet().stream()
        .gather(Gatherers.windowFixed(wanted.size() / CLIENTS + 1))
        .gather(
            Gatherers.mapConcurrent(CLIENTS, some -> foreignAmong(some, wanted, batches, foreign)))
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  /** On a client of its own, as a shared one would ask after all these topics from then on. */
  private List<String> foreignAmong(
      List<TopicPartition> partitions,
      Map<TopicPartition, Topics.Extent> extents,
      long batches,
      Predicate<Sample> foreign) {
    try (BrokerClient brokerClient = clients.brokerClient("topic-check")) {
      brokerClient.leaders(partitions);
      Fetches fetches = new Fetches(brokerClient, () -> {});
      return partitions.stream()
          .filter(one -> {
            Topics.Extent extent = requireNonNull(extents.get(one));
            return ForeignRecords.isIn(
                fetches, one, extent.start(), extent.end(), batches, foreign);
          })
          .map(TopicPartition::topic)
          .toList();
    } catch (KafkaException e) {
      throw PipelineException.of("read the ends of topics", e);
    }
  }

  private Map<TopicPartition, Long> offsets(List<TopicPartition> partitions, OffsetSpec which) {
    Map<TopicPartition, OffsetSpec> wanted = new HashMap<>();
    partitions.forEach(partition -> wanted.put(partition, which));
    String what = "read the ends of topics";
    var answer =
        TopicMaker.awaitBrokers(() ->
                Optional.of(clients.admin().listOffsets(wanted).all())
                    .filter(one ->
                        !Futures.failsWith(UnknownTopicOrPartitionException.class, what, one)))
            .orElseThrow(
                () -> new PipelineException("cannot " + what + ": Kafka no longer has one"));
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
