package dev.tidemark.kafka.upgrade;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.kafka.protocol.read.TailReader;
import dev.tidemark.kafka.shard.ShardMirror;
import dev.tidemark.kafka.staging.KafkaStaging;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.CommitScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.upgrade.OldStore;
import dev.tidemark.upgrade.RefusedException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** A shard as an earlier release has left it. */
final class KafkaOldShard implements OldStore.Shard {
  private final int shard;
  private final OldCheckpoint checkpoint;
  private final Clients clients;
  private final Topics topics;
  private final CommittedReads reads;
  private final OldTails tails = new OldTails();

  KafkaOldShard(
      int shard, OldCheckpoint checkpoint, Clients clients, Topics topics, CommittedReads reads) {
    this.shard = shard;
    this.checkpoint = checkpoint;
    this.clients = clients;
    this.topics = topics;
    this.reads = reads;
    if (!checkpoint.isUpgraded()) {
      requireWhole(
          topics.id(topics.names().of(Topic.JOURNAL)).equals(checkpoint.journal()), "the journal");
      readTails();
    }
  }

  @Override
  public ShardLog.Saved saved() {
    return checkpoint.saved();
  }

  @Override
  public boolean isUpgraded() {
    return checkpoint.isUpgraded();
  }

  @Override
  public OldStore.Replay replay(ShardLog.Saved upgraded, boolean writes) {
    TailOutlet outlet = new TailOutlet(tails.copy(), writes ? writer() : null);
    KafkaStaging staging = new KafkaStaging(clients.brokerClients(), topics);
    ShardMirror mirror =
        new ShardMirror(shard, clients, topics, staging, () -> Optional.of(upgraded), outlet);
    mirror.commit(upgraded.place().toArray(), upgraded.state().toArray(), null);
    return new OldStore.Replay() {
      @Override
      public ShardLog log() {
        return mirror;
      }

      @Override
      public long batchesRead() {
        return mirror.batchesRead();
      }

      @Override
      public boolean isPastTails() {
        return outlet.isPastTails();
      }

      @Override
      public void commit() {
        outlet.finish(offsets(outlet.flush()));
      }

      @Override
      public void close() {
        outlet.close();
      }
    };
  }

  /** Whoever commits after this look has fenced the writer first. */
  private UpgradeWriter writer() {
    var writer = new UpgradeWriter(clients, topics.names().transactionalId(shard));
    try {
      TopicPartition checkpoints = topics.names().partition(Topic.CHECKPOINTS, shard);
      RefusedException.requireAlone(
          OldCheckpoint.read(reads, checkpoints).equals(Optional.of(checkpoint)));
      return writer;
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  private void readTails() {
    SortedMap<Destination, Offsets.Next> saved = checkpoint.offsets().next();
    Map<Destination, Offsets.Next> ends =
        clients.brokerClients().use(client -> Destinations.ends(client, saved.keySet()));
    ends.forEach((destination, end) -> {
      Offsets.Next from = saved.getOrDefault(destination, end);
      // Nothing has gone outside a transaction to a topic that no commit has named.
      if (from.topicId() == end.topicId() && from.offset() != end.offset()) {
        TopicPartition partition = Destinations.partition(destination);
        requireWhole(from.offset() < end.offset(), partition);
        requireWhole(
            !checkpoint.offsets().plain() || topics.extent(partition).start() <= from.offset(),
            partition);
        tails.read(reads, partition, from.offset());
      }
    });
  }

  /**
   * Where the output will end after the commit. Nodes would take an end that follows an abort for a
   * loss, so that is left to be found anew.
   */
  private SortedMap<Destination, Offsets.Next> presentEnds(Set<Destination> written) {
    Map<Destination, Offsets.Next> saved = checkpoint.offsets().next();
    Set<Destination> all = new HashSet<>(saved.keySet());
    all.addAll(written);
    Stream.of(Topic.CHECKPOINTS, Topic.PROGRESS, Topic.SCHEMAS)
        .forEach(topic -> all.remove(Destinations.of(topics.names().partition(topic, shard))));
    return clients
        .brokerClients()
        .use(client -> {
          SortedMap<Destination, Offsets.Next> ends = new TreeMap<>();
          Map<Destination, Offsets.Next> idle = new TreeMap<>();
          Destinations.ends(client, all)
              .forEach((one, end) -> {
                if (written.contains(one)) {
                  ends.put(one, new Offsets.Next(end.topicId(), end.offset() + 1));
                } else if (saved.getOrDefault(one, end).topicId() == end.topicId()) {
                  idle.put(one, end);
                }
              });
          ends.putAll(
              CommitScan.soundAmong(
                  idle,
                  scans ->
                      new TailReader<>(client, topics, scans, StoredBatch::showOutput).read()));
          return ends;
        });
  }

  private ProducerRecord<byte[], byte[]> offsets(Set<Destination> written) {
    boolean hold = !checkpoint.offsets().plain() && tails.arePassed();
    Offsets offsets =
        new Offsets(hold ? checkpoint.offsets().next() : presentEnds(written), new TreeMap<>());
    return new ProducerRecord<>(
        topics.names().of(Topic.CHECKPOINTS),
        shard,
        Slice.utf8("offsets").toArray(),
        offsets.encode());
  }

  private static void requireWhole(boolean whole, Object what) {
    if (!whole) {
      throw new RefusedException(
          "Kafka has lost records of %s; %s".formatted(what, RefusedException.RUN_OLD_NODES));
    }
  }
}
