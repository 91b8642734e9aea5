package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.kafka.protocol.read.TailReader;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.BatchScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Finisher;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.shard.ShardLog;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A shard's last commit as its next owner would find it, for one who has fenced the last and writes
 * nothing.
 *
 * @param isTorn whether a manifest shows that Kafka has made a commit in part
 */
public record LastCommit(
    ShardLog.Saved saved,
    Uuid journal,
    @Nullable Offsets offsets,
    boolean hasManifest,
    boolean isTorn) {

  /** Goes by the checkpoints below {@code end}. */
  public static Optional<LastCommit> read(
      BrokerClient client, Topics topics, TopicPartition checkpoints, long end) {
    CheckpointScan scan = new CheckpointScan(end);
    new TailReader<>(
            client,
            topics,
            Map.of(Destinations.of(checkpoints), scan),
            (batch, _) -> scan.take(batch))
        .read();
    boolean hasManifest = !scan.attempts().isEmpty();
    boolean isTorn = Finisher.findsATear(new Partitions(client, topics), scan.attempts());
    return scan.found()
        .map(last ->
            new LastCommit(last.saved(), last.journal(), last.offsets(), hasManifest, isTorn));
  }

  private record Partitions(BrokerClient client, Topics topics) implements Finisher.Reader {
    @Override
    public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
      return Destinations.ends(client, destinations);
    }

    @Override
    public void find(Map<Destination, ? extends BatchScan> scans) {
      new TailReader<>(client, topics, scans, StoredBatch::showHeader).read();
    }

    @Override
    public void requireReadable(Set<Destination> destinations) {
      new Fetches(client, () -> {}).requireReadable(Destinations.partitions(destinations));
    }
  }
}
