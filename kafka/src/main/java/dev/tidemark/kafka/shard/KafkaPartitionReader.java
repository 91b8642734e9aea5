package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.kafka.protocol.read.TailReader;
import dev.tidemark.kafka.protocol.send.Elections;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.CommitScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.PartitionReader;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads the partitions of one shard, through the client that counts its elections. */
record KafkaPartitionReader(Elections elections, Topics topics) implements PartitionReader {
  @Override
  public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
    elections.brokerClient().confirmLeaders(List.of(elections.checkpoints()));
    Map<Destination, Offsets.Next> ends = Destinations.ends(elections.brokerClient(), destinations);
    ends.replaceAll((one, end) -> end.after(elections.of(Destinations.partition(one))));
    return ends;
  }

  @Override
  public void read(Map<Destination, CommitScan> scans) {
    new TailReader<>(elections.brokerClient(), topics, scans, StoredBatch::showOutput).read();
  }
}
