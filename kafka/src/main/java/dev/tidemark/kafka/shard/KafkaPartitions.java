package dev.tidemark.kafka.shard;

import static dev.tidemark.kafka.protocol.send.Destinations.partition;
import static dev.tidemark.kafka.protocol.send.Destinations.partitions;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.read.TailReader;
import dev.tidemark.kafka.protocol.send.Committer;
import dev.tidemark.kafka.protocol.send.Destinations;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.Transactions;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Scan;
import dev.tidemark.merge.delivery.Takeover;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's partitions of output, for a takeover. It borrows the client and the committer from
 * their senders, which have had no turn yet.
 *
 * @param tables has every partition, with the tables whose rows are in it
 * @param save makes the pending batch that saves offsets with the last commit's place
 */
record KafkaPartitions(
    BrokerClient brokerClient,
    Topics topics,
    Transactions transactions,
    Committer committer,
    Map<TopicPartition, Set<String>> tables,
    Destination early,
    TopicPartition journal,
    Function<Offsets, PendingBatch> save)
    implements Takeover.Partitions {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaPartitions.class);

  @Override
  public long producerId() {
    return transactions.mainProducerId();
  }

  @Override
  public int producerEpoch() {
    return transactions.mainProducerEpoch();
  }

  @Override
  public int epochsLeft() {
    return transactions.epochsLeft();
  }

  @Override
  public Set<Destination> destinations() {
    return destinations(tables.keySet());
  }

  @Override
  public Set<String> tablesIn(Destination destination) {
    return tables.getOrDefault(partition(destination), Set.of());
  }

  @Override
  public Map<Destination, Integer> topicIds(Set<Destination> destinations) {
    brokerClient.leaders(partitions(destinations));
    brokerClient.refresh();
    return destinations.stream()
        .collect(toMap(one -> one, one -> brokerClient.topicId(one.topic())));
  }

  @Override
  public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
    return Destinations.ends(brokerClient, destinations);
  }

  @Override
  public Set<Destination> commitOver(Set<Destination> destinations, @Nullable Offsets offsets) {
    PendingBatch pendingBatch = offsets == null ? null : save.apply(offsets);
    return destinations(committer.commitOver(existing(destinations), pendingBatch));
  }

  @Override
  public void distrust(Destination destination) {
    committer.distrust(partition(destination));
  }

  @Override
  public void read(Map<Destination, ? extends Scan> scans) {
    Map<TopicPartition, Scan> byPartition = new HashMap<>();
    scans.forEach((destination, scan) -> byPartition.put(partition(destination), scan));
    new TailReader(brokerClient, topics, byPartition).read();
  }

  @Override
  public long journalEnd() {
    return topics.fromLeader(journal, fetches -> fetches.end(journal));
  }

  @Override
  public void pause(long millis) {
    LOG.warn(
        "Shard {} has a new producer id, and waits {} s for the last one's batches",
        journal.partition(),
        millis / 1000);
    brokerClient.pause(millis);
  }

  private Set<TopicPartition> existing(Set<Destination> destinations) {
    return brokerClient.existing(partitions(destinations));
  }

  private static Set<Destination> destinations(Set<TopicPartition> partitions) {
    return partitions.stream().map(Destinations::of).collect(toSet());
  }
}
