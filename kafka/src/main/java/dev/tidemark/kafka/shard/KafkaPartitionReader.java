package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.common.Topic;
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
import java.util.function.BiConsumer;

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
  public Map<Destination, Long> starts(Set<Destination> destinations) {
    return Destinations.starts(elections.brokerClient(), destinations);
  }

  @Override
  public void read(Map<Destination, CommitScan> scans) {
    CommitScan parked =
        scans.get(
            new Destination(topics.names().of(Topic.PARKED), elections.checkpoints().partition()));
    BiConsumer<StoredBatch, CommitScan> show =
        (batch, scan) -> {
          if (scan.equals(parked)) {
            batch.showParked(scan);
          } else {
            batch.showOutput(scan);
          }
        };
    new TailReader<>(elections.brokerClient(), topics, scans, show).read();
  }
}
