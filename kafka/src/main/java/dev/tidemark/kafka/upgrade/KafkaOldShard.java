package dev.tidemark.kafka.upgrade;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.kafka.protocol.read.TailReader;
import dev.tidemark.kafka.shard.LastCommit;
import dev.tidemark.kafka.shard.ShardMirror;
import dev.tidemark.kafka.staging.KafkaStaging;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.CommitScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.upgrade.OldStore;
import dev.tidemark.upgrade.RefusedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import tools.jackson.databind.node.ObjectNode;

/** A shard as an earlier release has left it. */
final class KafkaOldShard implements OldStore.Shard {
  /** From this version on, all output is in transactions, whose commits nodes can read. */
  private static final int FIRST_WITH_PARKING = 5;

  private final int shard;
  private final String transactionalId;
  private final int version;
  private final OldCheckpoint found;
  private final Clients clients;
  private final Topics topics;
  private final CommittedReads reads;
  private final TopicPartition checkpoints;
  private final OldTails tails = new OldTails();
  private final ShardLog.Saved saved;
  private final OldOffsets offsets;
  private final boolean hasManifest;

  KafkaOldShard(
      int shard,
      String transactionalId,
      int version,
      OldCheckpoint found,
      Clients clients,
      Topics topics,
      CommittedReads reads) {
    this.shard = shard;
    this.transactionalId = transactionalId;
    this.version = version;
    this.found = found;
    this.clients = clients;
    this.topics = topics;
    this.reads = reads;
    checkpoints = topics.names().partition(Topic.CHECKPOINTS, shard);
    Optional<LastCommit> last = version < FIRST_WITH_PARKING ? Optional.empty() : lastCommit();
    if (last.filter(LastCommit::isTorn).isPresent()) {
      throw TornCommits.refusal(shard);
    }
    saved = last.map(LastCommit::saved).orElse(found.saved());
    offsets =
        last.map(LastCommit::offsets)
            .map(all -> new OldOffsets(false, all))
            .orElse(found.offsets());
    hasManifest = last.filter(LastCommit::hasManifest).isPresent();
    Uuid journal = last.map(LastCommit::journal).orElse(found.journal());
    requireWhole(topics.id(topics.names().of(Topic.JOURNAL)).equals(journal), "the journal");
    readTails();
  }

  private Optional<LastCommit> lastCommit() {
    long end = found.upgradedAt().stream().findFirst().orElse(topics.extent(checkpoints).end());
    return clients.brokerClients().use(client -> LastCommit.read(client, topics, checkpoints, end));
  }

  @Override
  public ShardLog.Saved saved() {
    return saved;
  }

  @Override
  public List<Slice> reports() {
    List<Slice> values = new ArrayList<>();
    reads.committed(
        topics.names().partition(Topic.PROGRESS, shard),
        0,
        record -> !ForeignRecords.isOwn(record) || values.add(Slice.of(record.value())));
    return values;
  }

  @Override
  public OldStore.Replay replay(ShardLog.Saved upgraded, boolean writes) {
    List<LooseRecord> tornSchemas =
        hasManifest
            ? List.of()
            : new TornCommits(shard, clients, topics).lackingSchemas(upgraded, offsets);
    TailOutlet outlet = new TailOutlet(tails.copy(), writes ? writer() : null);
    tornSchemas.forEach(
        record -> outlet.write(topics.names().partition(Topic.SCHEMAS, shard), record));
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
      public void commit(Optional<ObjectNode> report) {
        if (tails.arePassed()) {
          report.ifPresent(
              tree -> outlet.write(topics.names().partition(Topic.PROGRESS, shard), record(tree)));
        }
        outlet.finish(offsets(outlet.flush()));
      }

      @Override
      public void close() {
        outlet.close();
      }
    };
  }

  private static LooseRecord record(ObjectNode report) {
    Slice pos = Slice.utf8(report.path("pos").asString());
    return new LooseRecord(
        null, Slice.utf8(report.toString()), List.of(Map.entry(Headers.POS, pos)));
  }

  /** Whoever commits after this look has fenced the writer first. */
  private UpgradeWriter writer() {
    var writer = new UpgradeWriter(clients, transactionalId);
    try {
      RefusedException.requireAlone(
          new OldCheckpoint.Reader(reads, checkpoints, version).found().equals(Optional.of(found)));
      return writer;
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  private void readTails() {
    SortedMap<Destination, Offsets.Next> counted = offsets.next();
    Map<Destination, Offsets.Next> ends =
        clients.brokerClients().use(client -> Destinations.ends(client, counted.keySet()));
    ends.forEach((destination, end) -> {
      Offsets.Next from = counted.getOrDefault(destination, end);
      // Nothing has gone outside a transaction to a topic that no commit has named.
      if (from.topicId() == end.topicId() && from.offset() != end.offset()) {
        TopicPartition partition = Destinations.partition(destination);
        requireWhole(from.offset() < end.offset(), partition);
        requireWhole(
            !offsets.plain() || topics.extent(partition).start() <= from.offset(), partition);
        if (version < FIRST_WITH_PARKING) {
          tails.read(reads, partition, from.offset());
        } else if (reads.first(partition, from.offset(), ForeignRecords::isOwn).isPresent()) {
          throw TornCommits.refusal(shard);
        }
      }
    });
  }

  /**
   * Where the output will end after the commit. Nodes would take an end that follows an abort for a
   * loss, so that is left to be found anew.
   */
  private SortedMap<Destination, Offsets.Next> presentEnds(Set<Destination> written) {
    Map<Destination, Offsets.Next> counted = offsets.next();
    Set<Destination> all = new HashSet<>(counted.keySet());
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
                } else if (counted.getOrDefault(one, end).topicId() == end.topicId()) {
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
    boolean hold = !offsets.plain() && tails.arePassed();
    Offsets ends = hold ? offsets.ends() : new Offsets(presentEnds(written), new TreeMap<>());
    return new ProducerRecord<>(
        topics.names().of(Topic.CHECKPOINTS),
        shard,
        Slice.utf8("offsets").toArray(),
        ends.encode());
  }

  private static void requireWhole(boolean whole, Object what) {
    if (!whole) {
      throw new RefusedException(
          "Kafka has lost records of %s; %s".formatted(what, RefusedException.RUN_OLD_NODES));
    }
  }
}
