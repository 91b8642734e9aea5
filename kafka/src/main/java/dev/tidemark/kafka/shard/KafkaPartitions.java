package dev.tidemark.kafka.shard;

import static dev.tidemark.kafka.protocol.send.Destinations.partition;
import static dev.tidemark.kafka.protocol.send.Destinations.partitions;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.kafka.protocol.read.TailReader;
import dev.tidemark.kafka.protocol.send.Destinations;
import dev.tidemark.kafka.protocol.send.Elections;
import dev.tidemark.kafka.protocol.send.OpenTransaction;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.CommitScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Takeover;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * A shard's partitions of output, for a takeover. It borrows the client and the transaction from
 * their sender, which has had no turn yet or is the caller.
 *
 * @param tables has every partition, with the tables whose rows are in it
 * @param save makes the pending batch that saves offsets with the last commit's place
 */
record KafkaPartitions(
    BrokerClient brokerClient,
    Topics topics,
    OpenTransaction transaction,
    Elections elections,
    Map<TopicPartition, Set<String>> tables,
    TopicPartition parked,
    TopicPartition journal,
    Function<Offsets, PendingBatch> save)
    implements Takeover.Partitions {

  @Override
  public Set<Destination> destinations() {
    return destinations(tables.keySet());
  }

  @Override
  public Set<String> tablesIn(Destination destination) {
    return tables.getOrDefault(partition(destination), Set.of());
  }

  @Override
  public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
    brokerClient.confirmLeaders(List.of(elections.checkpoints()));
    Map<Destination, Offsets.Next> ends = Destinations.ends(brokerClient, destinations);
    ends.replaceAll((one, end) -> end.after(elections.of(partition(one))));
    return ends;
  }

  @Override
  public void save(Offsets offsets) {
    transaction.commitAlone(save.apply(offsets));
  }

  @Override
  public void trust(Destination destination) {
    transaction.trust(partition(destination));
  }

  @Override
  public void read(Map<Destination, CommitScan> scans) {
    new TailReader<>(brokerClient, topics, scans, StoredBatch::showOutput).read();
  }

  @Override
  public long parkedStart() {
    topics.id(parked.topic());
    return topics.extent(parked).start();
  }

  @Override
  public long journalEnd() {
    return topics.fromLeader(journal, fetches -> fetches.end(journal));
  }

  private static Set<Destination> destinations(Set<TopicPartition> partitions) {
    return partitions.stream().map(Destinations::of).collect(toSet());
  }
}
