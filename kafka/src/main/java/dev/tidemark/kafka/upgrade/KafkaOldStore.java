package dev.tidemark.kafka.upgrade;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.readback.KafkaTopicReader;
import dev.tidemark.kafka.topics.CatalogSnapshots;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.output.TopicReader;
import dev.tidemark.upgrade.OldStore;
import dev.tidemark.upgrade.RefusedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.databind.node.ObjectNode;

/** The topics of a pipeline whose nodes are stopped. */
public final class KafkaOldStore implements OldStore, AutoCloseable {
  private final Clients clients;
  private final Topics topics;
  private final CommittedReads reads;
  private final TopicPartition catalog;

  public KafkaOldStore(Config config) {
    KafkaOptions options = KafkaOptions.of(config);
    clients = new Clients(options);
    topics = new Topics(options, clients);
    reads = new CommittedReads(clients.brokerClients(), topics);
    catalog = topics.names().partition(Topic.CATALOG, 0);
  }

  @Override
  public SortedMap<Long, Slice> catalog() {
    SortedMap<Long, Slice> records = new TreeMap<>();
    reads.committed(
        catalog,
        0,
        record -> {
          records.put(record.offset(), Slice.of(record.value()));
          return true;
        });
    return records;
  }

  @Override
  public Optional<Slice> snapshot(UnaryOperator<Slice> convert) {
    return CatalogSnapshots.of(clients.brokerClients(), topics, convert);
  }

  @Override
  public List<ObjectNode> receipts() {
    List<ObjectNode> receipts = new ArrayList<>();
    if (topics.exists(topics.names().of(Topic.RECEIPTS))) {
      topics.readAll(
          Topic.RECEIPTS,
          0,
          value -> {
            if (Envelope.isIntact(value)) {
              receipts.add(Envelope.openJson("a receipt", 1, value, ObjectNode.class));
            }
          });
    }
    String id = topics.id(catalog.topic()).toString();
    receipts.removeIf(receipt -> !receipt.path("topicId").asString().equals(id));
    return receipts;
  }

  @Override
  public long appendToCatalog(Slice record) {
    return clients.brokerClients().append(catalog, EncodedBatch.of(record), () -> {});
  }

  @Override
  public void trimCatalog(long offset) {
    var below = Map.of(catalog, RecordsToDelete.beforeOffset(offset));
    SegmentIndexes.holds(clients.admin().deleteRecords(below).all().thenApply(_ -> true));
  }

  @Override
  public void tune(Collection<String> tableTopics) {
    SegmentIndexes.enlarge(clients.admin(), tableTopics);
    SegmentIndexes.enlarge(clients.admin(), List.of(topics.names().of(Topic.EARLY)));
  }

  @Override
  public int shards() {
    return topics.shards();
  }

  @Override
  public Optional<Shard> open(int shard, int version) {
    String id = UpgradeWriter.fence(clients, topics.names().transactionalId(shard));
    TopicPartition checkpoints = topics.names().partition(Topic.CHECKPOINTS, shard);
    Optional<OldCheckpoint> found = Optional.empty();
    if (topics.exists(checkpoints.topic())) {
      var stored = new OldCheckpoint.Reader(reads, checkpoints, version);
      if (stored.isInUse()) {
        return Optional.empty();
      }
      found = stored.found();
    }
    if (found.isEmpty() && !schemas(shard).isEmpty()) {
      throw new RefusedException(
          "Kafka has lost the checkpoints of shard %d; %s"
              .formatted(shard, RefusedException.RUN_OLD_NODES));
    }
    return found.map(
        checkpoint -> new KafkaOldShard(shard, id, version, checkpoint, clients, topics, reads));
  }

  /** The last batch may be a late repeat, so all are read. */
  @Override
  public long journaledPos() {
    TreeMap<Integer, Long> byEpoch = new TreeMap<>();
    for (int shard = 0; shard < shards(); shard++) {
      reads.all(
          topics.names().partition(Topic.JOURNAL, shard),
          record ->
              Optional.ofNullable(record.value())
                  .flatMap(value -> BatchParser.parseIfIntact(Slice.of(value)))
                  .ifPresent(batch ->
                      byEpoch.merge(batch.lineage().epoch(), batch.to().pos(), Math::max)));
    }
    return byEpoch.isEmpty() ? 0 : byEpoch.lastEntry().getValue();
  }

  @Override
  public List<Slice> schemas(int shard) {
    List<Slice> values = new ArrayList<>();
    if (topics.exists(topics.names().of(Topic.SCHEMAS))) {
      reads.committed(
          topics.names().partition(Topic.SCHEMAS, shard),
          0,
          record -> !ForeignRecords.isOwn(record) || values.add(Slice.of(record.value())));
    }
    return values;
  }

  @Override
  public void read(String topic, int partition, Consumer<TopicReader.Stored> records) {
    if (topics.exists(topic)) {
      reads
          .skippingDeleted()
          .committed(
              new TopicPartition(topic, partition),
              0,
              record -> {
                if (record.key() != null) {
                  records.accept(KafkaTopicReader.stored(record));
                }
                return true;
              });
    }
  }

  @Override
  public boolean hasHadBlobs() {
    return topics.exists(topics.names().blobs());
  }

  @Override
  public boolean hasExpired(String topic, int partition) {
    return topics.exists(topic) && topics.extent(new TopicPartition(topic, partition)).start() > 0;
  }

  @Override
  public void close() {
    clients.close();
  }
}
