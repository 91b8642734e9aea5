package dev.tidemark.kafka.shard;

import static dev.tidemark.kafka.protocol.connection.Destinations.partition;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.kafka.protocol.read.TailReader;
import dev.tidemark.kafka.protocol.send.OpenTransaction;
import dev.tidemark.merge.delivery.Attempt;
import dev.tidemark.merge.delivery.BatchScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Finisher;
import dev.tidemark.merge.delivery.HoleException;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Scan;
import dev.tidemark.merge.delivery.Written;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * A shard's partitions, for a {@link Finisher}. It borrows the client and the transaction from
 * their sender, which has had no turn yet.
 */
final class KafkaTornLog implements Finisher.Log {
  private final BrokerClient brokerClient;
  private final KafkaOutlet outlet;
  private final TopicPartition checkpoints;

  /** Where the checkpoints end with the marker of this owner's repair. */
  private long repairedEnd;

  KafkaTornLog(BrokerClient brokerClient, KafkaOutlet outlet, TopicPartition checkpoints) {
    this.brokerClient = brokerClient;
    this.outlet = outlet;
    this.checkpoints = checkpoints;
  }

  CheckpointScan readBelow(long end) {
    CheckpointScan scan = new CheckpointScan(end);
    read(Map.of(Destinations.of(checkpoints), scan), (batch, _) -> scan.take(batch));
    return scan;
  }

  /** Returns the checkpoints as they are once their last commit is whole. */
  CheckpointScan finish(CheckpointScan scan) {
    return Finisher.run(this, scan.attempts()) ? readBelow(repairedEnd) : scan;
  }

  @Override
  public void requireReadable(Set<Destination> destinations) {
    new Fetches(brokerClient, () -> {}).requireReadable(Destinations.partitions(destinations));
  }

  @Override
  public Destination parked() {
    return outlet.parked();
  }

  @Override
  public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
    return Destinations.ends(brokerClient, destinations);
  }

  @Override
  public void find(Map<Destination, ? extends BatchScan> scans) {
    read(scans, StoredBatch::showHeader);
  }

  @Override
  public Written copy(Destination in, Manifest.Producer producer, Manifest.Part part, long end) {
    outlet.transaction().trust(partition(in));
    var copy =
        new PartCopy(
            producer,
            part,
            end,
            outlet.clients().buffers().looseBytes(),
            records -> outlet.store(partition(in), records));
    read(Map.of(in, copy), (batch, _) -> copy.take(batch));
    return copy.written().orElseThrow(() -> new HoleException(in));
  }

  @Override
  public void commit(Offsets offsets, Attempt torn) {
    OpenTransaction transaction = outlet.transaction();
    Written stored =
        outlet.store(
            checkpoints,
            Checkpoints.again(torn, offsets, transaction.manifest(Map.of(), /* finishes= */ true)));
    transaction.commit();
    repairedEnd = stored.end() + 1;
  }

  private <S extends Scan> void read(Map<Destination, S> scans, BiConsumer<StoredBatch, S> take) {
    new TailReader<>(brokerClient, outlet.topics(), scans, take).read();
  }
}
